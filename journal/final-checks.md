# The last checks

The last change to a node or the client is 39a0db1. The timed runs are of 24333c0, three small fixes earlier.

## Promises

| check | commit | result |
| --- | --- | --- |
| `make sim` | 39a0db1 | 10,000 new seeds pass, and reach every rare branch. |
| `make sim SEEDS=100000` | 39a0db1 | **2 fail**, both on progress. No answer was wrong. |
| `make sim-mutants` | 39a0db1 | All 32 broken rules are caught. |
| `make chaos FOR=12m PARALLEL=5` | 39a0db1 | 54 schedules pass and **1 fails**. |
| `make audit` | 39a0db1 | Passes ([independent-check.md](independent-check.md)). |
| rough.json at full scale | f473fcf | No violation or lost lease, and three good copies of 16.5 million records. |

The two seeds, 787499887512 and 787499938726, have since been mended ([bugs.md](bugs.md)).

The chaos schedule, 108400700, breached P4d in the way that 605381452 had: a `stop` thawed a paused node, and
acknowledgements resumed just as it did ([changed-tests.md](changed-tests.md)). That run had begun before the injector
was mended. Both schedules pass with the mended one.

## Figures

`tideline bench workloads/NAME.json` at full scale, three runs, on a 32-thread virtual machine (AMD EPYC). Its host took
589, 218 and 314 CPU-seconds away in the three rounds, and the waits follow that order. No run broke a promise.

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| harborline: append p50 / p99 / p99.9, ms | 63 / 215 / 291 | 32 / 97 / 137 | 41 / 145 / 239 |
| p99 of delivery / registry delivery, ms | 224 / 173 | 100 / 92 | 147 / 123 |
| p99 of renewal / discovery, ms | 128 / 137 | 73 / 78 | 98 / 109 |
| server / client cores | 11.0 / 13.5 | 11.2 / 14.0 | 10.9 / 14.0 |
| calm epoch changes | 0 | 0 | 0 |
| failover, longest wait: silent / leader frozen, ms | 1,910 / 607 | 475 / 494 | 1,573 / 494 |
| SIGKILL / SIGTERM, ms | 2,027 / 862 | 422 / 415 | 587 / 416 |
| herd: current inside / beyond the horizon, s | 15.8 / 35.1 | 17.5 / 30.1 | 11.3 / 29.5 |
| herd: appends failed; live leases lost | **229**; 0 | 0; **2,128** | 0; 0 |

With TLS and tokens (`--secure`, one run, after run 3), harborline took 12.0 server and 14.5 client cores, with an append p99 of 96 ms.

**The herd is the worst miss, and has not been profiled.** The generator ran 3 to 4 s late, so its own processes were
full, and a renewal shares them with the replay. With all 20,000 watchers and a quarter of the appends
(`workloads/limits/small-herd.json`, one run, on an Intel machine), all were current in 1.7 and 2.4 s and no lease was lost.

**The soak** ran for 26 minutes at scale 0.1 (f473fcf), not for its hour. From minutes 5 to 15 to the last ten, cores went
from 3.7 to 3.1, memory from 1,721 to 1,744 MB and disk from 1,067 to 1,071 MB. The append p99 went from 19 to 37 ms, but other
tests were loading the machine by then, so that shows nothing either way.
