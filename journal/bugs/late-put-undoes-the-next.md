# Over gRPC and HTTP, a call that states no `seen` or revision takes effect whenever it arrives

**Open.** Rank 120: Over gRPC and HTTP, a call that states no `seen` or revision takes effect whenever it arrives. So a put or a stream's deletion that was given up can undo later writes.

**How it showed.** An independent check of every promise showed it on real nodes, with [this script](../../test/open/testdata/record/late-put-undoes-the-next.py).

**Cause.** A node can't tell such a call from a new one, which must succeed. The script shows the put.

**Test.** `make test-open BUGS=late-put-undoes-the-next` expects the script to fail.
