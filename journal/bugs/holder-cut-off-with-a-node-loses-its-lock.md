# A live holder that is cut off with a node for one TTL loses its lock

**No fix.** Rank 420: A live holder that is cut off with a node for one TTL loses its lock.

**How it showed.** An independent check of every promise showed it on real nodes, with [this script](../../test/open/testdata/record/holder-cut-off-with-a-node-loses-its-lock.py).

**Cause.** The rest can't tell it from a dead holder, whose lock must pass within its TTL and 3 s. Its lease is held, so it doesn't expire. But it is marked, and whoever asks for the name then replaces it.

**Why no system can fix it.** In one run a machine dies, with a node and the holder on it. In another it is only cut off, and the holder goes on renewing at that node. The other nodes, and a rival that asks them for the lock, get the same input in both until the cut heals. So they give the same answer in both.

- If they grant the lock, the live holder loses it.
- If they refuse it for `--away-after`, the loss of one machine stops every lock that was held there for five minutes. That breaks promise 40, and [b18acb5 did so](../unheard-leases.md#the-problem): every workflow of an engine stood still for 296 s.

Refusing would not even let the holder work. Its node has no quorum, and can't tell whether it has been removed and the lock passed on, so it can acknowledge no renewal (rule 12). The holder must therefore stop after one TTL, or there could be two. All that it could keep is its number, while nobody does the work.

**What was considered.** Refusing only if the last renewal came through the absent node fails both ways: a machine that dies with its own node is just that case, and a holder that is cut off may have renewed elsewhere until then. Having the minority tell the rest needs the link that is cut. A holder that prefers its lock to a quick successor can already say so, by a longer TTL.

**Its rank.** [An independent review](../reviews/of-what-no-system-can-do.md) agreed with this argument. Promise 37 says "the same" as 36, which lets another take the name after a whole TTL without a renewal. It stays listed until those who set the promises have decided.

**Test.** `make test-open BUGS=holder-cut-off-with-a-node-loses-its-lock` expects the script to fail.
