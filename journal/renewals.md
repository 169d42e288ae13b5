# Renewals: confirmed in memory, or written to the log

A renewal may be acknowledged only if the writer has not been deposed. Either a follower
says so (`shardlog/probe.go`), or the renewal is a record and its commit proves it. The
[paper design](protocol.md) assumed that the first is cheaper, since it writes nothing. That is only half true.

## The other side

Commit `12c3425` has it, and the next one takes it out. A renewal resets the timer as
before, appends the service's name and the incarnation, and is answered when that commits.
Watchers don't see the record. It changes no state, so checkpoints fold it away, though its
bytes stay in the log until retention drops them. Refusals and linearizable reads still
probe. The simulator passed 500 seeds on it, once its ledger knew the new kind of record.

## Measured

`9ff3ff3` against `12c3425`, in turn, three runs each. Five nodes and all the clients shared
one 32-core virtual machine, where a bare fsync's p99 was 0.3 to 0.8 ms. There were 30,000
leases, and about 9,700 renewals a second.

```
jq '.warmup="8s" | .duration="12s" | .seed=1' workloads/harborline.json > all.json
jq 'del(.appends) | .watchers |= map(select(.kind != "stream"))' all.json > registry.json
tideline bench all.json --scale 0.5
tideline bench registry.json --scale 0.5
```

Each cell has the runs in order. None had a violation, a failed request or a lost lease.

| with 75,000 appends/s | in memory | in the log |
| --- | --- | --- |
| server cores | 11.3, 11.1, 11.0 | **10.4, 10.2, 10.5** |
| renewal p99, ms | 9.1, 8.8, 12.4 | 10.6, 9.3, 11.4 |
| append p50, ms | 5.5, 5.4, 6.2 | 5.3, 4.9, 5.7 |
| append p99, ms | 12.2, 10.7, 16.6 | 10.9, 9.4, 11.6 |
| look-up p99, ms | 9.9, 9.4, 13.0 | 8.7, 8.1, 9.6 |
| MB written | **2,162, 2,184, 2,162** | 2,367, 2,388, 2,333 |

| the registry alone | in memory | in the log |
| --- | --- | --- |
| server cores | **4.6, 4.6, 4.8** | 6.8, 6.5, 6.7 |
| renewal p99, ms | 3.8, 3.9, 4.1 | 3.8, 3.5, 3.6 |
| look-up p99, ms | 4.0, 4.0, 4.3 | 3.9, 3.7, 3.8 |
| MB written | **316, 304, 303** | 899, 961, 922 |

"MB written" is the kernel's count for the whole bench, from start-up to the end. The third
runs were the most disturbed: the machine's CPUs waited 13 and 14 s in all for their host,
against 1 to 4 s in the others.

## What it says

**Under Harborline's traffic the log wins on CPU**, by about 6%, and appends were quicker
in each pair of runs. It writes 9% more. We had expected it to lose. The likely reason is that a
record joins an envelope and a sync that the appends have already paid for, while probes
are messages of their own, on another connection, as often as every 2 ms. That was not
profiled.

**On the registry alone, memory wins.** The log takes 47% more CPU and writes three times
as much, and answers no later on a disk this fast.

Memory remains the default. It is much cheaper where it wins and a little dearer where it
loses, and two more reasons come from the design and were not measured here: a probe waits
for no disk, so a slow sync doesn't delay a renewal, and a healthy lease adds nothing to
what is retained, repaired and replayed.

Not tried: a longer `probeGap`, or probes that travel with the records when there are any.
Either might win back the 6%.
