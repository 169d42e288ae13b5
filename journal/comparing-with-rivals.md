# Comparing with etcd and NATS

The method is in docs/comparison.md. The trials below ran at a tiny scale on a busy machine, so only their
directions are recorded.

## One generator for all three

`tideline bench` could have measured Tideline, with a second generator for the rivals. But its generator records
shards, epochs and offsets for the checker, and adds watchers of its own, so the two sides would not have had the same
requests. The comparison has a small generator that drives all three through one interface, and shares the bench's
draws and arithmetic. Unlike the bench, it registers and attaches everything before the clock starts: in a run of seconds,
a ramp would be a burst that the workload doesn't have.

## How many JetStream streams

Tried 1, 5, 16 and 64 at the same load. The servers' cores rose with every step, and the p99s differed by less than
the noise. One stream was the cheapest, but it puts every append through one leader, and all of them stop when that freezes.
We took 5, one for each node. They have not been compared near JetStream's limit; `--nats-partitions` is there for that.

## etcd lost most of its leases, and the driver was the suspect

A run that froze, killed and stopped etcd's leader lost most live leases, though the first freeze test had lost none.
With one kind of fault to a run, only freezes did it, and only now and then.

The first look at `etcd_debugging_server_lease_expired_total` showed zero on the frozen member in a run that lost leases,
which pointed at the driver. In a later run that member had expired about as many leases as the holders lost, and every member
had revoked them. Its log showed the revocations more than a second after it woke, so the first look had probably come too early.

The likely cause, from reading `ensureLeadership` in etcd 3.7.4: a member that has ticked recently skips the check that
it still leads. One that has just woken can tick before it hears of the new term, and by its clock every lease is overdue.
The driver was left as it was, and the comparison says that this figure varies from run to run.
