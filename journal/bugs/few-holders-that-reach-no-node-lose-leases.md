# Fewer than ten holders that reach no node for a TTL lose their leases, unless they have a linger

**No fix.** Rank 421: A few clients that reach no node for one TTL lose their leases that have no linger.

[An independent review](../reviews/of-what-no-system-can-do.md) agreed: a whole TTL has passed without a renewal, and nothing tells these holders from dead ones. [The guarantees](../../docs/guarantees.md#leases-without-a-linger) state it.

**The limit.** Fewer than ten holders that reach no node for a TTL lose their leases, unless they have a linger.

**How it showed.** An independent check of every promise showed it on real nodes, with what is now [this script](../../test/open/testdata/record/stated_holders_that_reach_no_node.py).

**Cause.** [No fix is possible](few-clients-that-reach-no-node.md): they look just like dead ones.

**Test.** `make test-open BUGS=stated_holders` wants the nine to register again, and nine with a linger, or twelve without, to keep their leases.
