# An independent review of shared tails and the append path

It covered the changes to appends, failover, watches and leases that followed 4bcb0d81. It found no lost write and no wrong answer.

## Found

- [A timeout said that a fresh key's mark had expired](../bugs/timeout-says-that-a-key-is-outdated.md). Fixed.
- [A watch with a huge buffer stopped after 1 GiB](../bugs/watch-with-a-huge-buffer-stops.md). Fixed.
- **Shared tails slowed failovers on narrow links.** In six simulated clusters with links of 10 Mbit/s, 60% used, replacing a deaf writer took 572 to 595 ms, against 250 to 256 without sharing. A budget for each peer has removed that. A crash there still takes 28 to 60 ms, against 27 to 33.
- **Sharing had weakened tests.** Its own story passed without it, and the mutant `takeover-keeps-copied` survived. The stories that kill a recovery at each step had been moved off the usual path. Both mutants are now caught. We added 54 second faults on that path, a late tail, and mutants 1e and 4c. Only the new story catches 4c, which survived 300 seeds.
- **The generator collects garbage before an event, and dials every node first.** That keeps both out of a failover's waits. The docs now say so.

## Tried

| what | result |
| --- | --- |
| The outside check at 45d0c161: random faults, storms, narrow links | Every promise held. |
| Random faults at 152c29ad, with applying on several threads enabled | P1 to P5 and L held. D-mark failed once: the first bug above. |
| The same seed at 11a698a8, after that fix | Every promise held. |
| The check's own test, twice | It caught 78 of 78 spoiled records, and then 77. The other failed several checks, but not L1-dead as expected. We didn't find out why. |
| Chaos, five seeds | All passed. |
| 116,000 events with random sizes, headers, keys and batches, direct and forwarded, while nodes were killed and paused | All were read back byte for byte. |
| 217,649 pipelined appends under the race detector, with `GOMAXPROCS=6` on three CPUs | No race or violation. |

By reading, shared tails are safe. They come only from a named boot of the same epoch, whose records have one writer, and a sealed follower counts them only once its disk has them. The model has no step for them, but its `take` already lets an unsealed follower get any written record.
We also read the records made in place, the client's pooled writes and moved watches, the lease list, `sent_ms`, the detector's changes and `skipUnmatched`, and found nothing. The other changed tests that we read are as strict as before.

## Not covered

- Applying on several threads under the race detector together with faults, fences or conditional appends. Nothing counted how often helper threads ran.
- Peak load, the detector's timing on a quiet machine, and the socket threads beyond reading their changes.
