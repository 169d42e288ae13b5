# A stop waited for a backup, and for a half-open connection

**Found by** an independent check of clients' records.

**How it showed.** A node exited 5.6 s after SIGTERM while it served a backup over gRPC, and after 10 s if a caller had sent HTTP/2's preface and no SETTINGS. The promise is 5 s.

**Cause.** gRPC's stop waits for every handler and every handshake. The backup's handler tried for 5 s to release its hold, through the node that had stopped. A handshake has 10 s.

**Fix.** Half a second after the node has stopped, the port closes the gateway's clients and every connection that has shown no token (`server/port.go`). Both stops now take 0.7 s.

**Cost.** None. The hold of such a backup lapses after 30 s, as it did.

**Tests.** `TestANodeStopsOnTimeWhileItServesABackup`, `TestANodeStopsOnTimeBesideAHalfOpenGRPCCaller`.
