# Renewals in batches that keep their phase

An independent review found that after an outage every lease renewed in the same instant, for ever. The next renewal was due an
interval after the one that got through. The bench had a renewal loop of its own, with the same fault, so it never ran the client's.

## The rule

A client's leases renew in batches of up to 64. A batch has a fixed phase in the interval, which is random for each client, and a lease renews
at its batch's first turn after its last renewal was sent. That is never more than an interval later, and after a late renewal it is sooner.
A batch's renewals to one node leave in one write.

Considered and not built: one phase for all of a client's leases, since a host with 10,000 would send them in one burst; and a list of batches with
their sizes, since a lease's index in the roster gives the same without any state.

## Measured

`tideline bench workloads/shapes/many-leases.json --scale 0.15`, one run each, on eight cores that other work also used. Half of the machines return from a cut at 10 s.

| append p99 in that second, ms | 10 s | 15 s | 20 s | 35 s | 40 s |
| --- | --- | --- | --- | --- | --- |
| before (40711d0) | 676 | 703 | 674 | 632 | 672 |
| after | 37 | 12 | 8 | 14 | 14 |

"Before" is the bench's old loop. The session's tests show the client's rule. We did not count the packets saved.

## The bench uses the client's leases

That needed two things of the client. `Resume` takes over an incarnation, as a machine must that returns from a cut with a new client.
`OnTry` reports every try, whatever became of it. For the checks:

- An acknowledged renewal is recorded with the time that the client gives its holder, that of the attempt that was answered. After a failover
  this is later than the call, so P5a and P4d are stricter. P4e still counts from the start of the try.
- A try lasts one interval, where the old loop's lasted 30 s. One that times out is recorded and checked, and the wait goes to the try that succeeds.
  After 30 s each counts as a failure, as before.
- An answer that comes after its try has timed out, or after the holder has ended the lease, reaches no holder. So the checker no longer sees it.
  In the second case the bench now [sends the renewal again](reviews/changed-tests.md#a-review-of-leases-the-hot-path-and-probation).
- A workload's `renew_every` must now be less than its `ttl`, as the client requires.

Over gRPC the caller renews, so that player keeps a loop, with a fixed phase for each lease.

## One seed fails

Of 1,000 new seeds, `make sim SEED=977071433121` fails L4: after the faults, shard 0 is served, but not by its first home within the simulator's patience.
Its nodes' disks had filled and emptied again and again until 37 s, and the run gave up at 68 s. So the shard's probation had probably doubled beyond that patience.
That is read from the trace and not proved. No lease is involved, but this change alters every seed's course, so the old code can't replay it.
An independent review later confirmed it, and [replaced the check](reviews/changed-tests.md#a-review-of-leases-the-hot-path-and-probation).
