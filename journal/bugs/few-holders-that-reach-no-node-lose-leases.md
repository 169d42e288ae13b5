# Fewer than ten holders that reach no node for a TTL lose their leases, unless they have a linger

**Open.** Rank 209: Fewer than ten holders that reach no node for a TTL lose their leases, unless they have a linger.

**How it showed.** An independent check of every promise showed it on real nodes, with [this script](../../test/open/testdata/record/few-holders-that-reach-no-node-lose-leases.py).

**Cause.** [No fix is possible](few-clients-that-reach-no-node.md): they look just like dead ones.

**Test.** `make test-open BUGS=few-holders-that-reach-no-node-lose-leases` expects the script to fail.
