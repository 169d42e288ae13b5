# The long runs, after the third set of fixes

Nothing failed, and nothing was run twice. Other work kept the machine's 32 cores at a load average of about 40 to 180, so these check answers, and not speed.

| run | commit | result |
| --- | --- | --- |
| 50,000 new seeds from 534952000001, in batches of 2,000 | f5bec60 | All passed, and each batch reached every rare branch. |
| `make heuristics` | f5bec60 | All 125 were caught. |
| `make chaos FOR=30m`, from seed 180777099 | f5bec60 | All 23 seeds passed, with 502 faults and no live lease lost. Of 1,742,295 appends, 8,517 were not acknowledged, in 4 seeds where a full disk and a second fault may refuse them. |
| the audit: plain, `-loss`, `-tls`, `-zones`, `-nodes 3` and `-retention 15s`, with seeds 5301 to 5306 | f5bec60 | Every promise was kept, and every planted lie caught. |
| `make model` | 7460fa2 | 43 searches were safe, and the 48 that should find a violation did. `internal/model` has not changed since. |

Later commits had none of these runs. Among them is [a fix to revocations](../bugs/revocation-went-by-old-routes.md).
The sweep, the fuzzers and the simulator's runs of hours are not among these: [the runs before](long-runs-after-the-fixes.md) have them.
