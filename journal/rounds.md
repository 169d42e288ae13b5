# Rounds without wake-ups

**Superseded** in part by [socket threads](socket-threads.md): clients and peers no longer share a round.

At efe5c02, Harborline on one 32-thread machine had an append p50 of 34 ms and a p99 of 121 ms, on 11.7 server and 15.0
client cores. [The first attempt](measurements/calm-waits.md) had ended at "the waits are queueing for a CPU". This is the second.

Unless it says otherwise, a figure is **one run** of harborline.json cut to 14 to 26 s, on an Intel virtual machine where
builds and tests had four cores at low priority. The same build's server cores varied by a tenth from run to run, so only
large steps mean anything. Most of these runs also carried the stamps described below. The alternating runs are in [final-checks.md](measurements/final-checks.md).

## Where the waits were

We stamped one append in fifty, and timed it at each stage. The median was 2.5 ms late leaving the generator, took 4 ms
more to be handled, 13 ms to commit, 3 ms to be written and 7 ms to be read. The sync inside that commit took 1 ms, and the
node's thread was about half busy. So no stage was slow. Each hand-over between threads was.

Three experiments said why.

- A trace of the kernel's scheduler showed threads waiting for milliseconds **while six or seven CPUs were idle**. Above
  about 80% busy, Linux looks at only a few CPUs for an idle one. A test program with the same number of threads at 70 to
  75% had a p99 of 0.6 ms. So there is a cliff, and we were standing on it.
- With real-time priority for everything, an append was handled 1.8 ms after it was sent, not 6. (Syncs then starved.)
- At 40% of the load, the nodes still took 10.6 cores, with 420,000 context switches a second on the machine. Much of our
  CPU was wake-ups, which grow to fill whatever is free.

The profile was flat, and nearly every line of it was a first touch of some struct. A miss costs 340 to 400 ns on that
machine, and 170 to 200 ns in huge pages.

## What we changed

| change | commit | p50 / p99, ms | server / client cores |
| --- | --- | --- | --- |
| before | efe5c02 | 34 / 121 | 11.7 / 15.0 |
| The generator in 8 processes of 2 threads, not 4 of 8 | | 22 / 85 | 11.8 / 11.5 |
| The heap in huge pages | | 25 / 108 | 11.9 / 11.2 |
| **One goroutine carries a round** from reading to writing, peers' links included; no CBOR for an open epoch's messages | 0cabec3 | 15 / 97 | 10.4 / 12.5 |
| A client writes a lone request at once, shares read buffers, and has fewer maps | 3dc5d12 | 15 / 79 | 11.8 / 12.3 |
| **A busy watch's batches are as far apart as a commit takes**; 5 processes of 4 threads | 2729451 | 9.3 / 31 | 9.8 / 11.6 |

Part of the gain is the generator's own, and no user's: fewer threads, its heap set up like a node's, and a pacer that
sleeps at least 250 µs. Its lateness is still counted in every wait.

Huge pages and the client's changes showed no gain that we could tell from noise. They stayed on the strength of the
miss's cost and of the profile, which is weak evidence. Huge pages also did harm, below.

A node used to have a reader, a loop, writers, and two goroutines for each link. Now the goroutine that reads a round
takes the node's turn and writes the results, and a busy poller begins rounds by the clock, so nobody wakes it. Five nodes
held to five cores now take over 210,000 appends a second (workloads/limits/overload.json). They had taken 125,000, on a busier machine.

## What didn't help

To get past the noise we switched settings every 2.5 s within one run, three or four times each.

| setting | p50 / p99, ms | server / client cores | kept |
| --- | --- | --- | --- |
| none | 12.9 / 55 | 10.5 / 11.3 | |
| rounds 1 ms apart, not 0.5 | 12.3 / 44 | 9.7 / 11.2 | yes, when crowded |
| and syncs 2 ms apart | 13.2 / 37 | 9.8 / 11.2 | no |
| delayed TCP acknowledgements in the client | 11.2 / 48 | 10.2 / 11.0 | no: worse in a second trial |
| the generator at nice 10 | 10.9 / 66 | 10.9 / 10.4 | no |
| the generator in the idle class | 13.7 / 170 | 12.2 / 10.2 | no |
| three CPUs for each node | 10.0 / 67 | 10.5 / 10.9 | no |
| nodes and generator on separate CPUs | 9.3 / 38 | 10.6 / 10.7 | no |

The last is a real gain, but it would be the bench's and not Tideline's, so the bench doesn't do it. Short scheduler slices
and the batch class did nothing in whole runs.

## The tail

A time series of the p99 then showed three more causes.

- **Go's collector.** In a generator process, 60 to 80 ms of each collection's 130 was done by the goroutines that
  allocate, so it ran 45 to 70 ms late. We guessed that the collection began too late, and package `memory` now starts it
  far from the limit. For the generator that was wrong: the help stayed at 70 to 88 ms, probably because each of thousands
  of goroutines owes a minimum. It now just collects less often. We did not measure the effect on a node by itself.
- **Fresh huge pages** took this virtual machine milliseconds each, and a node that had just restarted spent 1.4 cores on
  them inside its turns. A goroutine now touches them ahead of the heap. Its first version touched 32 MiB in one call, which
  kept the heap from growing meanwhile, and the next run had a false failover. It does one page a call.
- **Retention.** Removing a 64 MiB file stalled every sync on the file system for 20 to 45 ms. Shrunk 4 MiB at a time,
  the longest sync in a test program went from 22 and 31 ms to 3 and 5 ms.

## What went wrong

The overload run had 32 epoch changes. We reasoned that with peers read in the same round as clients, a flood of clients
could hide the heartbeats. A round now reads clients for about 2 ms at most, and always reads peers. The next run had none,
though single nodes still suspected another seven times.

A fixed 320 MiB of garbage made even a lightly loaded node grow that large, and on two cores, finding the pages seems to have
put whole runs behind (a median of 0.7 to 5.9 s at scale 0.05, against 28 to 40 ms with `GOGC=200`; another run was fine). A node
now also collects after two seconds. At scale 0.25 five nodes take 1.2 GB and not 2.4, and the p99 was 12 and 16 ms against 12.

That room was taken whatever a container allowed. It is now at most an eighth of the cgroup's limit (0e249cf). In one run on three machines at scale 0.15, a node limited to 256 MiB peaked at 86 MiB,
where the old code beside it took 200 MiB under the same limit, and an unlimited node 231. None was killed.

## What is left

The p99 is still about six times its aim of 5 ms. Two fifths of all the CPU is the kernel's TCP, at about 8 to 12 µs to
send one message and 4 to read it, 400,000 times a second. The syncs alone have a p99 of 5 to 6 ms when five nodes share
one file system. Datagrams would avoid much of the first, at the price of our own retransmission and encryption. We did not
try them.
