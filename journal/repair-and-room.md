# Repair and room: files in order of age, and a disk that runs out

An independent review found two ways in which routine repair did harm.

- With three nodes at their `--max-bytes`, replacing one disk cut the readable history from 15,506 events to 1,696, on every node. Repair appended old records to the files that live ones went to, and the limit took the first files for the oldest. Without a limit, the same mixing kept a refilled node at up to 1.62 times its peers' size.
- With six disks about three quarters full, one dead node stopped four more. Repair looked at the free space once for each plan, a write that found no room stopped the node, and `Open` wrote files, so the node could not start again.

## Which records are oldest

A disk frees whole files, so a file should hold records of one age, and the node must know that age. We built only the last of these options. The others were rejected by reasoning, and have no numbers.

| option | why not |
| --- | --- |
| Files of their own for repair, counted as older than every live file | Repair also fills recent gaps, after a restart. Giving up such a file first would move the horizon to that restart. And a file that holds one shard's whole history can't go until all of it has expired. |
| Small files, one shard each | Thousands of files after a refill, and the limit still has no order among them. |
| Guess age from an offset's place between the horizon and the tail | Wrong for a shard whose writes come in bursts: its recent records would go first. |
| Take age from the map's marks | There are 16 for each retention. A limit that keeps an hour of a 24-hour retention sees one. |
| **The peer says how old each page is** | Chosen. |

A file's number is now a time: when a live file was begun, or when a backfilled file's newest records were first written. The format is the same, and files with the old small numbers sort first. A peer sends an age and not a time, so clocks need not agree.

Repair runs newest first, from whichever shard lacks the newest records. Oldest first, it would learn a page's age only after fetching it, too late to know whether it was that page's turn. Backwards, the page before gives a bound. The price is one span in the catalog for each page, since spans only grow forwards. We did not measure that memory.

Our first guard against a peer with a wrong clock capped a page's age at the age of the local record before the gap. On reading it again we saw that this age is only a lower bound, near zero after a restart, so a whole gap would have got one age. The guard now uses the number of the file that holds that record. Two smaller rules have tests that fail without them: files of equal age are numbered downwards, and small repairs share a file.

The review's reproductions, on real processes:

| | before | after |
| --- | --- | --- |
| least history after replacing a disk, of what there was | 11% | 94% (97% with no change at all) |
| the same after adding a node | 64% | 96% |
| a refilled node's peak size against its peers' | 1.62 | 1.01 |

Our own first test of this passed on the old code, twice over. It counted the events of all shards together, and its writes ended before the new disk had become a replica. It now takes the poorest shard and writes throughout the refill, and the old code goes from 224 events to 125.

## The second time: order is a hint, and cost is counted

A second review broke it again. Two small repairs could share a file if they were within a 64th of the time that the log covered. After a quiet day that was 22 minutes, and giving up the file took the history from 14,424 events to 3,200. And a peer whose wall clock had stepped an hour gave ages that put half of the shards first.

This time we began with a property test on the real Store: random appends, absences, repairs, quiet times, restarts and new disks, with true ages or with random ones and shifted file numbers. It wants the records that are left to fill 70% of the limit, which is three quarters less the framing.

| | seeds that fail, of 30 | least history left |
| --- | --- | --- |
| the old choice of files | 21 | 0% |
| the review's fix: repairs share a file only within 100 ms | 18 | 0% |
| **count what a file costs** | 0, and 0 of 600 | 70% or more |

So the slack was not the wrong rule. That was to take a file's number for what it costs. No number can be right for a live file with records from before and after an absence: all that repair fetches for the gap lies between its ends. `excess.go` now tries the files in order, but adds up from offsets what each would take with it. It passes over one that reaches into more than three files while any other will do, and never leaves less than three quarters of the limit. Sidecars have each span's bytes for this. The price is that the log may stay over its limit while records below the horizon share files with newer ones. The test allows a quarter. With 10,000 files of 256 spans, choosing one takes 3 ms and choosing half takes 0.5 s, on the janitor's goroutine.

An independent review found that this price had no bound. Another node's limit can trim a busy shard whose files here also hold a quiet one. The history is then below three quarters of the limit, so nothing could be spared, and the log grew to 441% of its limit in 1,000 appends with no excess at all. A file could then always go if it cost at most three quarters of its own size, and the property test still passed 600 seeds. That broke the promise, so [such files are now rewritten](bugs/limit-leaves-too-little.md).

Offsets say nothing about the order between shards, so that still needs ages on which peers agree. The log no longer reads the wall clock. We rejected two clocks by reasoning. One that only goes on from the newest file loses each node's own time down, so peers differ as they did after a step. One that counts bytes differs between nodes with different loads. The clock that we built goes on from the newest file, and catches up with any peer's that is ahead, from heartbeats.

Repairs now share a file unless another file lies between their ages, which bounds the small files by the number of others. We guessed that counting costs made the rule for equal ages needless, and removed it: its test then gave up 72 records where 30 were too many. It is back, and goes by offsets.

## Room

Repair checks for room before each page, and the Store polls the free space after each. It leaves the reserve plus a tenth of the node's own log. We did not use a share of the whole disk, because a small cluster on a laptop that is 92% full would then never repair.

A temporary home also stops short of `--max-bytes`. Otherwise a six-minute reboot in a zone of two would make the zone-mate copy twice its limit, and halve the history for good.

A write that finds no room now waits, where it used to stop the node. Retrying a write is safe, unlike retrying a sync. A stopped node can't run retention, and a restarted one would have stopped again at its first Raft item. On a full disk `Open` writes nothing: Pebble is opened read-only until the first save, and indexes stay in memory. Records leave the last 4 MiB to the Raft log and the checkpoints, since no horizon moves without them.

On six 400 MB file systems that were 77 to 82% full, a dead node's zone-mate stopped repairing at 81%, and every node stayed up. A node restarted with no free byte, no ballast and `--max-bytes` had room again after 7 s. All six, killed and restarted on filled disks with their ballast, were clear of problems when we looked 25 s later.

## Homes

A node that returned after `--away-after` was dealt 116 to 196 homes that were new to it or to others. The map now keeps each shard's usual homes while a member is away, and covers only that member's places. The temporary homes are a little less even than a full rearrangement made them: they differ by 3 in 192 on five nodes.
