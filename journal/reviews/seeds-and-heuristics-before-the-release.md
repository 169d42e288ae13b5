# New seeds and every heuristic, before the release

## Seeds

**20,000 new seeds ran, and one failed:** 7303617, which showed [a mistake in the checker](../bugs/retry-comes-early-after-a-change-of-writer.md). Only the last range was on the final code.

| first seed | seeds | commit |
| --- | --- | --- |
| 1622693 | 2,000 | d7e2af9a |
| 1624693 | 2,000 | fb24bcf4 |
| 1626693 | 2,000 | 841cde8f |
| 1628693 | 5,500 | 6dad5ac3 |
| 1650000 | 3,250 | 6dad5ac3 |
| 7300001 | 5,250 | 0b0ad39e |

Each of the first three ranges reached every rare branch. The next two ran 250 at a time, too few for that check.

Two seeds had failed in other runs, both on L4. Neither lost anything, and both pass with the mended check, at a commit where they failed.

| seed | what happened | what changed |
| --- | --- | --- |
| 247723656968, at fb24bcf4 | A stand-in copied two unacknowledged records for a close that never committed. After power cuts the epoch ended below them, so its node rightly showed `records_left_out`. The scenario's operator confirmed that only after a `vouch`. | It also confirms a warning that is older than the loss of the two disks. |
| 646166745115, at 10a44c2a | A shard left a slow writer 3.2 s after another fault. Its writer counted a sixth strike, for a probation of 128 s, and the checker only five. | The checker counts the first slow writer however soon it comes, as the nodes do. |

## Heuristics

Six of the 201 were unguarded. Only tests and edits changed.

| heuristic | why | now |
| --- | --- | --- |
| paced-moves | Without it 17 shards were down, and the limit was 18. | The limit is 14. |
| parking | After an agreed takeover the heir was ready already. | The story uses a recovery. |
| help-replace-voter | A stopping voter now waits for its vote to move, except under a leader of 0.4.0. | The story also runs at that version. **The heuristic can go with the upgrade from 0.4.0.** |
| page-ends-above-packs | With a skip between epochs, no simulated pack has records of both. | The story also runs without skips. |
| slow-disks-need-room | The typical p99 of 20 clusters is 191 ms with it and 205 ms without. | The story also counts epochs: 0 against 155. **It saves little waiting, and could go.** |
| short-ttl-extra | Its edit left an import unused. | It compiles. |

A trial costs a build, so the first five were found with one binary that had 192 of the edits, each behind a switch. That can't see an edit which doesn't compile by itself.

`make heuristics` then ran whole at 3e7fccbf, which has those five mended. It caught 200, and failed on short-ttl-extra, which was caught by itself after its fix. At 0b0ad39e it ran whole again, and caught all 201.
