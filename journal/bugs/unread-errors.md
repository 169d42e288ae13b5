# A caller with no token could fill a node's memory with gRPC errors that it never read.

**How it showed.** In an independent review, one connection of health checks for a long name took a node to 2 GiB. Twelve connections that sent a long, wrong content type, 144 KiB each, took it to 1.5 GiB.

**Cause.** Errors travel in headers, outside flow control, and nobody was charged for them. gRPC queues 10,000 for each connection. It makes some before the guard sees the call, and quotes the caller's headers in them.

**Fix.** A handler's error is cut to 1 KiB. And the guard reads each connection's frames just ahead of gRPC (`guard/frames.go`). Each call and each control frame counts as an unread answer, by the size of the error that it could bring, until gRPC's writer has caught up. That holds for tokens too.
gRPC doesn't say when it has caught up. The guard takes a write of less than a full buffer for that.

**Tests.** `TestUnreadErrorsAreCharged` and `TestAnErrorQuotesLittleOfItsRequest`, in `guard`.

**Cost.** Each gRPC call's headers are decoded twice. Headers that come in over 64 KiB of frames close the connection.
