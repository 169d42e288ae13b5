# Fences: the log refuses a lock's former holder

## The problem

`register --if-absent` promised to stop its command before the lock could pass on. Two tests showed processes that outlive it: [one that its starved supervisor never saw](bugs/group-unseen-by-a-starved-supervisor.md), and [one that became another user](bugs/command-that-becomes-another-user.md). Those entries list what was tried.

No supervisor can close this. A machine can freeze between a check and a write, and a packet can outlive its sender. Only what the lock protects can refuse the write, and Tideline's own streams and cursors had no way to.

## The rule

An append or a saved cursor may carry `(lock, token)`. The stream or cursor keeps the highest token of each lock, and refuses a lower one. So once a holder's write or `RaiseFence` is acknowledged, no earlier holder's fenced write follows it.

## Options

| question | chosen | the other way |
| --- | --- | --- |
| Who is asked? | Nobody: the shard compares numbers. | Asking the lock's shard costs a round trip for each write, fails with that shard, and is stale by the time of the commit. |
| What keeps the token? | Each stream and cursor, for each lock. | One for each shard and lock would let a tenant fence another's writes by using its lock's name, and would depend on which streams share a shard. One for each stream would compare tokens of different locks, which are offsets of different shards. |
| Where is it in the log? | In a field of the write's first record, and only when it rises. | A record of its own before the events could be kept by a failover without them, or shift the offset that is acknowledged. |
| How long does it last? | Until `RemoveFence`, which is itself fenced. | Expiry with the retention would let in a holder that slept for longer. Without any removal, one mistyped token would close a stream for good. |
| Whose room? | 16 MiB a shard, shared out among tenants. | In the registry's 32 MiB, many fenced streams would keep their tenant from registering. |
| Is it part of an idempotency key's contents? | No, and `FENCED` leaves the key free. | The next holder could not repeat `invoice-17` to be sure that it is stored once, and a former holder's refusal would use the key up. |

The last choice has a trap. The next holder's repeat stores nothing, yet is acknowledged, so it must raise the fence too. Its refusal record carries the field. Mutant 21d is that mistake.

A backup reads the fences after the events, so that none is below the token of an event that it holds.

## What it doesn't do

A write without a fence is not checked. A former holder can write until the next one has, so a holder that reads before it writes calls `RaiseFence` first, as `watch --fence` does.
