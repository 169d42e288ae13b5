# Disks that fill, and runs that last

An independent review found that one dead node could fill the other disks, that a new disk under `--max-bytes` deleted most of the history, and that a flapping node grew the map without limit. The simulator had missed all three, each for a plain reason.
A full disk was a flag that only the script could set. With a limit on retained bytes the checkers allowed any trim. And no run lasted more than about a minute.

## Room

A simulated disk now has a capacity. With the repair of that time, two short stories showed the first two faults. The dead node's zone-mate was left with 257 bytes free, and 405 retained events became 68.

A trim within the retention must now be demanded by some disk: it must have synced more than the limit in records that are at least as new. The checker takes a repaired record's age from its own ledger, and not from the protocol.

The first 2,000 seeds had one failure of that check, and it was a fault that the review had not found. A deposed writer held records past its epoch's closed end. When they became its oldest, it reported their offsets as excess, and the newer records that the next epoch had put at those offsets were trimmed. Excess now names the epoch too.

The check was also too strict for the new repair, which dates a page by the record after it. In seed 32 that cost one record at the edge of a page. Real disks know ages only to within a file, so we let one page of each shard pass for new. Then 5,000 seeds passed.

A later sweep of 10,000 seeds had one failure, which no disk took part in. In a rolling restart a close waited 325 ms just after a node had exited, the lease clock stopped meanwhile, and a silent 2 s lease was still live after 3.2 s.

## Growth

We measure memory in two ways, because each misses something. Walking a node's objects by reflection names the field that grows, and needs no list of counters, but can't see into closures. The live heap sees everything, the checkers included, but names nothing, and a tenth of it is 500 KB.
Each has a planted leak in `make sim-mutants`. The one in a chain of callbacks showed only in the heap.

Three things went wrong on the way:

- With a threshold of 512 bytes, a six-minute run called Raft's snapshots a leak: 4, 7 and then 13 KB. They are bounded by a map for each node. The threshold is now 8 KiB, so a longer run finds a slower leak.
- We gave the disks 1 MiB, meaning it as one more check. It hid the planted leak of disk space instead, since full disks stop growing. The run failed only for its refused appends. The disks are now ample.
- The heap rose from 4.6 to 5.6 MB in two hours, which looked like a slow leak. In a run of six hours its quarters were 5.14, 5.21, 5.26 and 5.29 MB, and the nodes' own state stayed at 1.31 MB.

So the steady runs found no leak. The flapping run showed the review's fault at once: a node that died every ten seconds caused 2,655 epoch changes in 32 shards in ten minutes, and a map of 272 KB.

## Real processes

`make race` found no race, and `make fuzz` no failing input. The first fuzz run did almost nothing, though: one fuzzer tried 30 inputs in 15 s, because Go spends up to a minute shrinking each interesting one. That is now limited.
The bench's own tests are left out of `make race`. One of them failed there with no race reported, on a check of how long watchers took to catch up.
