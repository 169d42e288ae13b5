# Why a node's resident memory rose in a soak

An independent soak of 31 minutes saw the node that never restarted grow from 160 to 231 MiB, and took no profile. The rise came back in a like run. **No leak was found.** The live heap levels off at about 35 MiB within a quarter of an hour. What goes on rising is garbage, since the node makes it faster as the history grows.

## The run

The same checker and schedule, at aedd9477, for 31 minutes: five nodes and 32 shards, with TLS, tokens, quotas, trims, groups, locks and backups. It had `--pack-after 10s`, an archive in a directory, `--local 5s` and a retention of a day. About 120 faults were aimed at the other four nodes. The load was lighter than before: 200 appends a second, 150 leases and eight Go clients. All shared four cores with other work, at a load average of 90 to 270 on the machine's 32.

Resident memory was read every 15 s. About once a minute came a heap profile after a forced collection, and the runtime's figures. Memory is in MiB.

| seconds | resident, median (most) | live heap, mean | of that, downloaded packs | allocated a second | goroutines | descriptors | objects in the archive |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 to 310 | 143 (170) | 22.8 | 1.0 | 12 | 199 | 150 | 3,074 |
| to 620 | 171 (214) | 29.1 | 3.6 | 16 | 205 | 158 | 5,950 |
| to 930 | 212 (272) | 34.6 | 6.2 | 22 | 192 | 172 | 8,579 |
| to 1,240 | 214 (294) | 35.6 | 5.4 | 21 | 183 | 168 | 11,460 |
| to 1,550 | 297 (405) | 35.9 | 6.9 | 31 | 212 | 167 | 14,468 |
| to 1,860, with a pause | 263 (295) | 32.1 | 2.6 | 20 | 196 | 148 | 16,696 |

At 1,593 s all the clients were frozen for 100 s. Resident memory fell from 248 to 185 MiB in 20 s, and then to 173. It was back at 277 two minutes after they went on.

## What it is made of

| part | size | bound |
| --- | --- | --- |
| Mapped files, such as the program | 40 throughout | Flat. |
| The live heap | 18 to 42 | Level from about 900 s. Its largest part is the archive's cache of packs, which drops what nobody has read for 15 to 30 s, and holds at most 512 MiB. Next are buffers that keep their largest size, such as each socket thread's, of at most 4 MiB. |
| Spans in use, less the live heap | about 20 at first, and 60 to 70 later | About level from 600 s. It includes the garbage of the moment between two requests for figures. |
| Garbage, and freed pages that Go has yet to return | most of the rest | [By design](../../docs/sizing.md#memory) a node collects every three to five seconds, or at 320 MiB of garbage. So each MiB a second costs 3 to 5 MiB, and a burst costs more. |

The node allocated 12 MiB a second at first and 31 at the most, which explains 60 to 95 MiB of a rise of 154. The live heap and its spans explain about 55 more. The rate rose for two reasons that the profiles show, and by many small sums beside them:

- **Reads of the archive** rose from about 60 a second to about 200. The checker reads streams from their start and takes backups, and the disks keep only 5 s. Reading packs from the archive allocated 0.4 MiB a second at first, and 4.1 at the end.
- **Collecting the archive** lists a shard's objects, and rose from 0.25 to 1.9 MiB a second. With `--pack-after 10s` it runs every 20 s, and the run added 550 objects a minute. With the default it runs every 20 minutes.

Both follow the retained history, so they should level off once that is a day old. The limit on garbage begins to bind at 65 to 100 MiB a second, which this run would have reached after one or two hours, if its trend had held.

## The checker's verdict

The run did not pass. Four repeats of a bare idempotency key were taken as new, and one stored its two events again (P1b). The freeze caused that: all four were due within 90 s of the first call, and were sent as the clients woke, after 160 to 183 s, when a key's two minutes were over. Every other check of P1 to P5 held.

Of 86,179 checks that calls were served in time, 878 failed, and one dead holder was marked late, at 783 s. Those were not traced. The nodes waited for a core for up to 0.7 s of a second.

## What this doesn't show

- **Neither bound was reached**, so the level at which resident memory stops is from the code, and was not measured. A run with a retention of a few minutes would settle it.
- A profile samples every 512 KiB, and neighbouring ones differed by up to 16 MiB. A leak of under about 10 MiB an hour could hide in that.
- The forced collections added one to about fourteen a minute.
- Two guesses were wrong. The cache of packs was not filling towards its limit. And backups that took minutes were not stuck: each makes about 1,000 reads in turn, which took some 45 ms each on these cores.
