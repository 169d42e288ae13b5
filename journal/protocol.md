# Where the protocol departs from the paper design

Tideline began with a design on paper, which is not in this repository. Each section
says what that called for. These changes were also decided before any code ran, by
walking through each rule with a failure in mind. No alternative here was built, so there are no numbers.
What the simulator and the fault tests later found is in [bugs.md](bugs/early-bugs.md).

## A failed condition is a record

The design had the writer refuse a conditional write on the spot. That breaks
"a refused write is never observed": attempt 1 of a register-if-absent is slow
in the network, attempt 2 is refused because the key exists, the key expires,
and attempt 1 arrives and succeeds.

Judging conditions when records are applied would fix it, but then the log holds
void events that no reader can recognise without the state at that offset. So the
writer judges, and appends a record of a few bytes that says "refused". The table
of remembered writes then answers every other attempt the same way, and the
refusal is linearizable for nothing. The price is that offsets seen by clients can skip.

## Seals are not written

The design syncs each seal. But a restart already seals every epoch, because a
replica is named by its boot, so a seal on disk would never be read. A seal is a
number in memory, and its answer waits for the writes queued before it.

## The writer's answer alone is enough

The design waits for all replicas but one. A writer that has not restarted has
every record that it ever sent, and commits nothing once sealed, so its answer
covers everything. This lets a shard go on when both followers die together.

## The map doesn't list who holds a closed segment

It would be wrong whenever it mattered: an old or damaged disk loses records
without telling the map. Each home compares its own disk with what it should
hold, and a reader asks the segment's replicas, then the homes, then everyone.
"Every copy is gone" then has an exact meaning: every member said no. It costs
one question to each member in the worst case.

## The horizon is in the map

If each node trims by its own clock, nodes disagree on what should exist, repair
fetches what was just dropped, and a wall clock that jumps deletes data. The map
has an age that its leader advances by a monotonic clock, and writers leave marks
against it. Retention pauses while the epoch store is down, which is the safe side.

## Three voters, never five

The design lets a restarted voter go on after hearing from a majority. With five
voters that majority can leave out a candidate that holds this node's forgotten
vote for a later term than any of them has seen, and the node could vote in that
term again. With three, a majority of the others is all of them, and the gap closes.

The design also missed that a leader remembers how much of the log a follower
had, and tells a rolled-back follower to commit entries that it no longer has.
So a restarted node moves to a new term, which costs one election per restart.

## Clients tunnel instead of nodes forwarding

Forwarding would need a second path for every kind of request, watches included.
A client that can't reach a node asks another to copy bytes to it, which the
protocol never sees. Clients with no map use the gateway, which is a Go client
inside each node.

## A stream's last position is looked up, not kept

Conditional append needs it, but a table of them grows with every stream ever
seen and would be in every checkpoint. The writer reads it from the log's index
at a stream's first conditional append and caches it. A stream whose events have
all been trimmed counts as empty.
