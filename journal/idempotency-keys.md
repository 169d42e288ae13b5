# Idempotency keys

An independent review showed that "stored once, however often it was retried" held only in Go. A gRPC caller that gave up on a frozen node and tried the next stored 9, 1 and 16 duplicates in three freezes.
An HTTP caller that registered again on another node lost its lease in 6 of 40 tries, when the first node thawed and committed the abandoned request.
Each gateway is a producer of its own, so the shard saw two writes.

## Why not the table of producers

That table forgets when it is full, which is safe only because the Go client sends `known`: the shard can then answer that it no longer knows. A bare key has nothing like it, so a forgotten key looks new.
Keys therefore have their own table, which never drops one early and refuses new ones when it is full.

## A repeat is a record

We considered answering a repeat straight from the table, and did not build it. It needs a list of waiters for a first write that is still pending, the gateway's next write would wait for a sequence that was never numbered, and a refusal that is not in the log can't stop a slower attempt.
Instead a repeat is numbered as a small refusal, as a failed condition already was. It commits after the first write or not at all, and is then answered from the table.

A failed condition is stored under its key, so it binds every other call. A full table, a full shard, a full disk or a timeout is not stored under the key, and another gateway's attempt may still succeed. With a key these are reported as unknown, never as refused.

A key belongs to its stream or service as well as to its token. A shard can't see another shard's keys, so with a wider scope the reuse of a key on a second stream would be an error for one pair of streams in 256, and fine for the rest.

## A repeated registration is a renewal

At first a repeat got the first answer and touched no timer, and the documents told callers to count the TTL from their first call. A caller behind a proxy that retries can't know which call that was: an independent review saw a lease of 3 s end 632 ms after an acknowledged call was sent.
Now the writer renews the first incarnation once the repeat is committed, and answers as it does a renewal, after a follower has confirmed the epoch. The commit alone would not do, since a writer also answers a resent repeat from memory.

A client's own retries, by producer and sequence, renew nothing. They are attempts within one call, whose TTL the client counts from the first attempt. Refusing one whose lease has ended would also tell the only caller that a stored write was refused.

## Expiry

All replicas must drop a key at the same offset, and none may trust a wall clock. While a shard has keys, its writer appends a tick 15 s after it applied the previous one. A tick ends a generation of keys, and drops the one that ended eight ticks ago.
Followers note when they apply a tick, so a failover doesn't start the two minutes again. A restart loses at most one interval, and time without a writer counts for at most one.

An attempt that is held up for longer than the lifetime is a new write. We found no way round that without a clock shared with the caller.

## Size

We sized it for half of Harborline's appends: 75,000 a second, and 5,250 on the hottest shard, which then has 709,000 keys. One token may have half of a table, so the limit is 1,600,000. Five minutes instead of two would have more than doubled each figure below.

An entry has 32 bytes: 96 bits of SHA-256 for the key and its owner, 32 bits for the contents, and the outcome. So one in four billion reuses of a key with other contents passes for a repeat. The contents [later got 64 bits](bugs/other-contents-passed-for-a-repeat.md).
The figures below are for 28 bytes: the epoch had 4 at first, until we saw that a rebuilt epoch store numbers its epochs beyond that.
A generation is one byte slice, which a checkpoint only copies. Only look-ups build the index, so followers have none.

| the hottest shard (`BenchmarkKeys`, on a busy machine) | |
| --- | --- |
| memory for each key: follower, writer | 35 bytes, 48 bytes |
| its part of the checkpoint | 20 MB |
| encoding, decoding | 2.8 ms each |
| looking up a new key | 0.75 µs |
| a new writer's first look-up, which builds the index | 7 ms |

By arithmetic, the whole load keeps 1.2 GB live across the cluster, and adds about 28 MB/s of checkpoints. We did not run it.
We ran the hottest shard alone for 166 s, on three nodes that shared four cores with the client and with other work, and killed its writer at 152 s. None of 871,494 appends failed, and the slowest took 49 ms. A key that we repeated each second expired between 135 and 136 s, and one from before the kill still gave its first position.
The three nodes grew from 0.3 GB to 0.9 GB, far more than the 84 MB of keys. We had no run without keys to say how much of that was checkpoints' garbage.

A write without a key has the same record as before, and costs a few more tests of a flag.

## What we got wrong

The mutant that drops keys one tick early survived 400 seeds. Ticks wait for a sweep, which stretched the simulator's short lifetimes by more than one tick, and few retries came near the end of a lifetime. With lifetimes that fit the sweep and retries aimed at the expiry, seed 25 catches it.
