# Bounding a shard's state

An independent review found that nothing limited a shard's registrations and saved cursors, while three things limited its checkpoint.
The decoder took 131,072 cursors, an envelope took 256 MiB, and a fetch waited one second. Past any of them a shard could be written and never loaded, and every node said that it was ready.
Long before that, encoding the checkpoint inside a turn set off failovers: 34 in 65 s, with 270 MB of state.

## The size

We kept the checkpoint as one message, made in one turn, and limited the state to what that allows.
Sending it in pieces would have lifted the limit on size and left the stall. Encoding outside the turn needs a table that can be copied cheaply. We built neither.

Time goes with the number of entries more than with their bytes, so each entry is charged a fixed amount beside its size.
These are for a full shard of 32 MiB (`BenchmarkTheCheckpointOfAFullShard`, on a shared machine, where later runs took up to twice as long):

| charge for each entry | smallest services: encode, decode | smallest cursors | cursors of 64 KiB |
| --- | --- | --- | --- |
| 256 bytes | 64 ms, 68 ms | 37 ms, 27 ms | 16 ms, 6 ms |
| 512 bytes | 28 ms, 30 ms | 18 ms, 10 ms | 9 ms, 4 ms |

We began with 256. But one turn can save a checkpoint and make two for peers, and a node is suspected after 150 ms, so we went to 512.
One token then has room for 18,000 instances of 400 bytes in each shard. Harborline's largest service has 3,800.

One checkpoint that fits was not enough. A node with a new disk asks for all its shards at once, and the answers of a turn shared one envelope. They are now paced, and large ones travel alone.
A checkpoint that took over a second to arrive was thrown away and asked for again, for ever. Now a late one is taken.

## Who is charged

We weighed charging by the prefix of a name, which needs no change to records and survives the rotation of a token. But tokens' prefixes nest and overlap, and we found no rule for choosing among them that neither joined two tenants nor let one split itself.
So a record names the token that wrote it, and a gateway names its caller's.

With a fixed quota of half a shard, two tokens would fill it. Instead a token may hold no more than it leaves free (`protocol/fairshare`). About fifteen tokens that each take all they can still fill a shard.
The bound is for each shard, so one token can still put 16 MiB in every one of them.

## How it is refused

A full disk refuses an attempt without writing anything. We didn't copy that, for two reasons. A client that had lost an earlier attempt could only say "unknown".
And the writes queued behind a refused one must all be sent again, which in a gateway are other tenants'. So this refusal is a record, like a failed condition.

The writer judges by what the table will hold once its pending records are applied. An incarnation, a TTL and the draining flag are left out of an entry's size, since otherwise registering again could need one byte more and be refused.

## Producer ids

An id is hashed with the serial of its token, with SHA-256, once for each session. Records don't grow, and no one can work out an id that meets another token's.
The price is that a retry under another token is a new write. The Go client keeps one token for life, and `session.proto` tells other clients what to do.

## Ending subscriptions

The review's patch moved the last subscription into the gap. But a session ends its subscriptions in the order of a Go map, which would then have decided the order of deliveries, and the simulator could not have replayed a run.
We leave gaps and close them when they are the majority. Ending 40,000 took 17 ms, against 6.5 s of CPU before.

## A test that proved nothing

Our first test of many checkpoints in one envelope passed before the fix. The simulated disk finished its loads one at a time, so the requests never met in one turn. It now holds them back and releases them together.
