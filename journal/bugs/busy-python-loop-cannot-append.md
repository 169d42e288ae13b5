# A Python client couldn't append while its event loop was busy for over about 30 ms a turn

**Fixed.** The package calls through gRPC's blocking API, and a thread reads each stream ahead. A turn of the loop takes all the outcomes that have come.

**How it showed.** An independent test of the three clients kept a loop busy through a rolling restart. Its appends then timed out as unknown.

**Cause.** grpc.aio yields one message in about 2.5 turns, and an idle node sends 13 pulses a second, so outcomes queued behind pulses.

| other way | why not |
| --- | --- |
| Count the watchdog's late ticks as a quarter | Tried. It didn't help. |
| grpc.aio on a second event loop | Tried beside another loop that uses grpc.aio, as a service's own server would. grpcio 1.78 logged 275 to 775 tracebacks in 2,000 calls. |
| Have the node wait until its pulses are acknowledged | Reasoned. Acknowledgements wait behind a large append on a slow link, so a healthy node would seem silent. |
| Ask for slower pulses while the loop is busy | Reasoned. It guesses at the load, and the pulses from before the request remain. |

**Cost.** Three threads for a client, and one for each of its first 32 watches. Further ones use grpc.aio, on another connection. In one run of each on three shared cores, appends fell from 47,700 to 39,300 a second, and a watch from 11,100 to 6,700 events a second. Fifty concurrent `get`s took twice as long. A lone call took as long as before. An idle client takes 0.46% of a core, where it took 0.22%.

**Test.** `test_appends_succeed_while_each_turn_of_the_loop_is_long`, in the package's own tests.
