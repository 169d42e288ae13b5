# The herd: 20,000 watchers that return at once

In `herd.json` the watchers took 11 to 17 s to be current inside the horizon, and 30 to 35 s beyond it. One run lost 2,128 live
leases. The aim is 3 s, with an append p99 of 20 ms meanwhile. **It is still missed**, but the herd now gives way to other work.

All runs below are the full load, shortened: 8 s of warm-up, one cut of 15 s, and 11 to 19 s more. Each is a single run with its own
seed, on a 32-thread VM that was shared with other work, while the calm path was being changed too. So compare each row's append p99
with its own calm figure. The seed matters: it gives the busiest stream, of 9,500 events a second, a dozen watchers or two dozen.

| | all current | append p99: herd / calm | longest wait |
| --- | --- | --- | --- |
| before (efe5c02) | 15.5 s | 3.0 s / 4.8 s | 12.6 s |
| 1. an allowance for each turn, at least 32 KB | 29 s | 95 / 127 ms | 0.2 s |
| 2. a rate in time, at least 96 KB a millisecond; no file really mapped | 23.6 s | 741 / 374 ms | 6.7 s |
| 3. files mapped; the poller's new rounds (0cabec3) | 21 s | 56 / 51 ms | 0.2 s |
| 4. shared pages; bulky writes leave the round | 13.1 s | 131 / 152 ms | 0.4 s |
| 5. windows of 4 MiB | 11.1 s | 179 / 87 ms | 0.6 s |
| 6. small buffers | 8.9 s | 109 / 49 ms | 0.3 s |
| 7. the checker's backlog out of the clients; shared pages charged less | 9.6 s | 112 / 48 ms | 0.3 s |
| **8. a busy connection is tried again in 1 ms (48b0dc0)** | **5.4 s** | **53 / 49 ms** | **0.15 s** |

Rows before the last had `perf` running for a few seconds of the herd. In the first run and in row 2, "calm" includes the herd's aftermath.
No run lost a lease, failed an append or changed an epoch, but neither did the shortened run before.

Beyond the horizon there is one run, with a retention of 22 s and a cut of 33 s, while other work had the machine up to 95% busy:
13.1 s, an append p99 of 143 ms, and nothing lost. The whole of `herd.json`, which retains 40 s, was not run again.

## Where the time went

A cut of 15 s leaves about 8 million deliveries, 3 GB. The first profile had 3.2 of the nodes' 14 cores in the disk's readers, and 2.2 of
those in `pread`. The guesses about checksums over whole batches were wrong: each record has its own. One shard's records lie among
150 others', so nearly every record was a system call. Building entries took 0.5 cores more, on the nodes' own threads.

## Reading

`go test ./internal/server/storage -run XXX -bench '^BenchmarkHerd'` reads what one node's watchers missed. CPU for each record, in µs, over
three alternating runs on busy cores:

| | shard watchers | stream watchers | watchers of hot streams |
| --- | --- | --- | --- |
| before | 1.4 to 1.7 | 1.9 to 2.3 | 0.8 to 1.5 |
| one buffer for a page; a search stops when it has enough | 1.0 to 1.4 | 1.2 to 1.9 | 0.6 to 0.9 |
| **and copied out of a mapping (kept)** | 0.5 to 0.8 | 0.5 to 0.8 | 0.4 to 0.6 |
| and touching 16 records before copying them | 0.5 to 0.7 | 0.6 to 0.9 | 0.4 to 0.7 |

Sparing the buffer its zeroing, with `bytes.Join`, showed nothing either.

Two designs were thought through and not built. A cache of large sequential reads must either hold all that was missed (0.5 to 1.6 GB a
node) or keep every watcher in step, which credit doesn't allow. Grouping a closed file by shard would write everything twice.

[storage.md](storage.md) had ruled out mapping. Its dangers are met like this. A file is mapped only after 2,000 reads, only for 4 s,
and only if it is in the page cache, since a thread that faults on the disk holds up the collector. Records are copied out and then
checked as before, and a fault falls back on `pread`. **The price:** mapped pages count as resident, so the bench shows 5.7 GB for
the nodes in a herd, against 2.8. The difference is page cache that they had anyway.

In the benchmark every file was mapped, and in a real node almost none (row 2). `mincore` showed 40 to 90 of a fresh file's 16,000 pages
absent, with no memory pressure. We never learned why. Those few are now read in first.

## Giving way

Catch-up used to start 16 reads in every turn, whatever else was waiting. Now it has a rate (since then part of [one budget](one-budget.md)), which falls when the node's
thread is late.

The first version (row 1) protected the appends and hardly caught up at all. On a full machine the thread is always late, so it read
at its floor, and that was counted in turns, which were long. A watcher must be sent more than its stream gains, or it costs as much
for ever. So the floor is now in time, and high. Row 2 shows the other edge: with reads at their old cost, that floor was enough to tip
a machine that was 88% busy.

The node can't see that a client is short of CPU, except through its credit and its socket. So pages are 192 KB at most, and none is
queued behind another. **Not done:** the kernel's send buffer is not limited, so on a slow link an answer may still wait behind that.

## The one hot node

A log of each node's queue showed four nodes done in 3 to 4 s in row 3, and the fifth in 21. It wrote the busiest stream, and each of
that stream's watchers was reading the same 57 MB for itself, barely faster than it grew. Watchers with the same filter now share
the last few pages, and wait for a read that is under way (`watch/pages.go`).

That left them at about 15 MB/s each. We blamed the window of 1 MiB and raised it, then the rate, and charged less for a shared page.
The cause was our own rule for busy connections: a watcher's next turn came before its last page had been written, and it then waited
for a tick of 10 ms. The sign had been in the log all along, as turns that added up to half of the time.

## Fresh memory

On this VM the first touch of a page is dear. 0.6 cores of the nodes were clearing huge pages during a herd. We blamed large buffers,
and made them small: it stayed at 0.55. `GODEBUG=gctrace=1` showed each heap growing by 70 MB, about twice the pages kept for sharing.
Keeping half as many, and only those that another watcher may want, brought it to 0.28. The small buffers stayed, unproven.

The clients' heaps grew from 0.7 GB to 2. The checker has one thread and falls seconds behind, and its backlog waited in the workers,
whose collectors multiply what is live by eleven. It now waits in the checker's own process. The workers' live heaps in a herd went
from 140–350 MB to 80–205.

## What is left

The calm load takes about three quarters of the machine. In row 8 the nodes together sent 1.5 to 3 million entries a second while all were
catching up, three were done in about 3 s or less, and the hot one needed 5.4. A higher rate would come out of the appends.
Beyond the horizon a stream's watcher goes on from the horizon, so it has three times as much to read, and 3 s is out of reach here.

## A cold stream

A slow search for a rare name used to go back to one file at a time between its batches of 16. It now stays wide, and goes up to 64.
`make measure WHAT=history`, from the disk, at low priority on a shared machine, one run each:

| p50 / p99 | 5 GB | 10 GB |
| --- | --- | --- |
| before | 4.7 / 18.7 ms | 7.5 / 19.4 ms |
| after | 4.1 / 18.1 ms | 6.0 / 16.1 ms |

That is a small gain, near the noise: the cached p99 went from 8 to 29 ms between the two runs at 10 GB. Three copies of 20 GB didn't
fit, and the 36 ms of [limits.md](measurements/limits.md), at 13 GB, was not measured again.
