# A keyed append without a mark that arrives over two minutes late is stored twice

**Open.** Rank 150: A keyed append without a mark that arrives over two minutes late is stored twice. A late registration that states no `replaces` or `seen` ends its successor's lease.

**How it showed.** An independent check of every promise showed it on real nodes, with [this script](../../test/open/testdata/record/late-bare-key-is-a-second-copy.py).

**Cause.** Keys are remembered for a limited time, and such a call says nothing of its age.

**Test.** `make test-open BUGS=late-bare-key-is-a-second-copy` expects the script to fail.
