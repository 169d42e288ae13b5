# Over gRPC and HTTP, a call that states no `seen` or revision takes effect whenever it arrives

**Open.** Rank 120: Over gRPC and HTTP, a call that states no `seen` or revision takes effect whenever it arrives. So a put or a stream's deletion that was given up can undo later writes.

**How it showed.** An independent check of every promise showed it on real nodes, with [this script](../../test/open/testdata/record/late-put-undoes-the-next.py).

**Cause.** A node can't tell such a call from a new one, which must succeed. The script shows the put.

**Why no fix is possible while a plain put is.** Take two runs. In the first, a caller sends put A, which a proxy holds. It gives up, and its put B is acknowledged. Then the proxy passes A on. In the second, it puts B, and then A, through the same proxy. The nodes get the same bytes, on the same connections, at the same times. The second run must end with A, so the first does too. The same goes for every call that names nothing.

| way out | why not |
| --- | --- |
| Heed `Grpc-Timeout` | The script sends it. It is a duration, which begins when the call arrives. |
| Notice that the caller has closed | [Nodes do](abandoned-registration.md). The script's proxy keeps its own connection open. |
| Date the call by TCP or TLS | That dates the proxy's connection, which is new. |
| Refuse a put soon after another | That refuses the second run, and a longer delay passes it. |
| Demand a date, `seen` or a revision | That works, as the script's control shows. But `curl` could no longer put in one call, and the last release's programs would fail. |
| Redirect to a URL that has `seen` | A caller that has left would not follow. But nor do plain `curl` and gRPC. |

**Test.** `make test-open BUGS=late-put-undoes-the-next` expects the script to fail.
