# Compressed calls exhausted a node, and cost a live lease

**Found by** an independent test of the registry and of rights.

**How it showed.** A caller with no token sent gzip-compressed health checks, and gave each up after 0.2 s. The node held 2.4 GiB after it had gone, and a holder that compressed its renewals lost its lease.

**Cause.** gRPC inflates a unary call's request before any interceptor runs, through a hook that has no context. That hook waited in one queue for all callers. A cancelled call gave back its charges and stayed in the queue, and was then inflated to 8 MiB, though a health check may have 1 KiB.
The same mistake had a second form: gRPC kept the inflated request of a unary call, uncharged, until its caller ended its side. Twenty calls of 3 KB held 60 MiB.

**Fix.** The guard reads unary requests itself, as it did those of streams (`guard/server.go`, `receive.go`). It inflates only once the caller has ended its side, and only as far as that kind of request may go. A message of up to 32 KiB, which its call has paid for, waits for nothing. A larger one waits with its call's context, and one account has at most two of the four turns.

| option | why not |
| --- | --- |
| Refuse compression without a token | Any token could still do the same to other tenants. |
| Have the hook pass the bytes on, and inflate in the interceptor | The codec would have to guess from the bytes whether they were compressed. |

**Cost.** One token, or all callers of a cluster without tokens, inflate two large messages at once, where it was four. A unary request that can't be decoded, or is missing, now gets `INVALID_ARGUMENT`, as on a stream, where gRPC gave `INTERNAL`.

**Tests.** `guard/gzip_test.go`.
