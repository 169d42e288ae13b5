# A Python client couldn't append while its event loop was busy for over about 30 ms a turn

**Fixed.** The pulse has a call of its own. The call for appends is *quiet*: the node sends only outcomes, marks and changes of `cut_off` on it. The package opens the pulse's call anew once it is a second behind, so that old pulses don't hide a node's silence.

**How it showed.** An independent test of the three clients showed it on real nodes. Its appends timed out as unknown.

**Cause.** grpc.aio yields one message of the pipeline in about 2.5 turns, and an idle node sends 13 pulses a second, so outcomes queue behind pulses.

**A fix that was undone.** The package called through gRPC's blocking API, and a daemon thread read each stream ahead. Appends then succeeded at 300 ms a turn. But CI saw the program of `TestPackages/others/python/new_authority` print its answer, and abort as it exited with "double free or corruption (fasttop)". That program then ran with each package in turn, 24 at a time on eight busy cores, against one cluster with TLS (grpcio 1.78.1, Python 3.12):

| package | runs | aborted | segmentation fault | reported a double free, but exited with 0 | hung |
| --- | --- | --- | --- | --- | --- |
| with threads | 814 | 8 | 2 | 1 | 0 |
| with grpc.aio alone | 814 | 0 | 0 | 0 | 0 |

A crash of a plain program that closes its client is worse than a timeout on a busy loop. What is freed twice was not traced. The guess is that daemon threads are still inside gRPC when the process exits, so another attempt should join them all on closing, gRPC's own too, and cope with a client that is never closed.

With threads, the package's tests also hung once in about 100 runs, and 100 clients on overloaded cores lost 1 and 9 locks in two runs, against 1 in one run without. Neither was shown to come from the threads. In one run of each, appends fell from 47,700 to 39,300 a second, and a watch from 11,100 to 6,700 events a second. Fifty concurrent `get`s took twice as long, and an idle client took 0.46% of a core, against 0.22%.

| other way | why not |
| --- | --- |
| Count the watchdog's late ticks as a quarter | Tried. It didn't help. |
| grpc.aio on a second event loop | Tried beside another loop that uses grpc.aio, as a service's own server would. grpcio 1.78 logged 275 to 775 tracebacks in 2,000 calls. |
| Have the node wait until its pulses are acknowledged | Reasoned. Acknowledgements wait behind a large append on a slow link, so a healthy node would seem silent. |
| Ask for slower pulses while the loop is busy | Reasoned. It guesses at the load, and the pulses from before the request remain. |

The first form of this hung in `close` once in 30 runs against a node that refused its handshake: grpc.aio swallows a cancellation while a call is failing to start, so the pulse's task went on. It now also ends with its connection, and a test closes 160 such clients.

**Cost.** One more open call for each Python client. A node of 0.4.0 sends the pulse on both, and a busy loop behind it fares as before.

A loop still took about 2.5 turns for each message of outcomes, until [a later fix](busy-python-client-stops-for-good.md).

**Tests.** `test_a_busy_event_loop_gets_to_an_outcome_in_a_few_turns` and `TestAQuietPipelineSendsOnlyWhatIsNew` failed before. The tester's script, whose loop takes a second a turn through a rolling restart, passes.
