# Checking every record of a run, as it happens

**The problem.** At Harborline's peak the clients see 150,000 acks and several hundred thousand deliveries a
second, from several processes, and `soak.json` goes on for an hour. Each observation has to be held to
P1 to P5 with no false alarm, in bounded memory, without taking the cores that are being measured.

## Options

Only the last was built. The others were given up on paper, so their figures are estimates.

- **Write it all down and check at the end.** About 70 bytes a record is some 30 MB/s, on the disk whose speed
  is under test. It remains as the way to merge runs from several machines (`--part`, `bench merge`).
- **Hold each delivery until every write before it has its outcome,** then compare with a finished log. One
  hung request holds everything for its 30 s deadline: about 12 million deliveries.
- **A rolling hash for each watcher.** Small, but a mismatch doesn't say which entry was skipped, and an append
  of unknown outcome that only one watcher saw would never join the known log.
- **Checks that don't depend on order** (chosen). The log is the union of all observations. For each stream,
  service, group and shard, the checker keeps the offsets that match and the ranges that some reader has passed.
  A reader that skips a known entry is caught as it passes. An entry that turns up later inside a passed range is
  caught as it lands. A lease is a few minima and maxima. So nothing is sorted, and only reads wait (3 s, for the
  records of the writes around them). The tests tell each broken story in 50 random orders.

Payloads carry no id or due time, since a workload may ask for events of 0 bytes. An entry is matched with its
write by position, or, without an ack, by a count of the unknown writes with the same stream and hash. Delivery
waits come from the same match, in the checker, so the generator has no histograms to merge.

## What it costs

`go test ./internal/bench/check -bench Append`: one append and two deliveries, 256 shards, 10,000 streams, 60 s of
retention, on a busy machine.

| appends | ns for each | memory held |
| --- | --- | --- |
| 10 million, all inside the window | 779 | 680 MB |
| 45 million, about half of them settled | 1,117 | 1,620 MB |

That is under a fifth of a core at 150,000 a second, not counting decoding, histograms and look-ups.

## What we had to add

- **Auditors.** With `--scale 0.25` only 64 of 256 shards have a watcher, and `herd.json` cuts all of them off for
  longer than the retention. Entries there would be trimmed unread, and expiries never timed. The bench watches
  those shards itself, for just those times. In `harborline.json` at full scale that is none.
- **A precise timer.** A wait counts from when the request was due, so the pacer's lateness is in every figure.
  Asked for 200 µs, 2,000 times in an idle process, `time.Sleep` took 1,128 µs at the median and 2,190 at p99.
  A timerfd read through Go's poller took 254 and 426. The median append was about 2 ms then.

## Does it bite?

The first real runs found nothing, which a broken recorder would also find. So we planted three bugs in the
nodes, one at a time, and ran 6 s of load with a 1 s cut of the watchers:

| the bug | what the bench said |
| --- | --- |
| a renewal extends a lease by 80% of its TTL | 131 of P5a |
| catch-up drops the first 2% of a page | 9 of P3a, naming the skipped offset |
| a watcher that is catching up is told that it is current | 15 of P4b |

## Mistakes

- The generator's lag first included the time that an append waited behind back-pressure. A run with 1 MB events
  and a 3 s partition reported a lag of 2.07 s at p99, though the generator was idle. That time is now `Held`: it
  stays in the wait, and is left out of the lag.
- The first overloaded run lost half its appends and 12,789 leases, and the summary said PASS, since no promise
  was broken. It now says that not all was served. The exit code still follows the promises.
- A lease could be forgotten while its entries were still in the window, and a later reader would then have
  brought it back without its registration: a false P1f. Found by reading; no run had hit it.

## What it can't see

- An entry that left the window (the retention plus 90 s, or less beyond 32 million entries) is compared only with
  the read-back, by a digest of 256 offsets. Other late observations are counted as `observations_too_old`.
- Order (P1e, P2a, P2c) and most of P5 are tested when an entry leaves the window, so those violations are reported
  late, often only at the end.
- P4d covers one writer, or all nodes, with no link at all. A one-way cut counts as a link.
