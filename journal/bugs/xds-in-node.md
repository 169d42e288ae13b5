# One wrong name froze all of a Node.js process's xDS

**Found by** an independent test that began from other systems' bug reports.

**How it showed.** A process that dialled one name outside `--xds-prefix` went on calling a deregistered instance of another service. With the documented bootstrap file, it could make no call at all.

**Cause.** A refused listener ended the stream, which assumed a stream for each target. grpc-js has one for its process. It also needs `node.locality`.

**Fix.** A stream ends only if it is for refused names alone, and is not grpc-js's. Otherwise a refused name gets its listener and cluster, which follow from the name, and no endpoints (`xds/stream.go`). The documented file has a locality.

| option | why not |
| --- | --- |
| Leave the refused listener out | That says that it has been deleted, though another node may serve it while the prefixes change. |
| Never end the stream | Go and Python would wait 15 s, and then not say why. |
| Go by the names alone | A process whose first name is wrong would back off for up to two minutes, also for a later good one. |

**Cost.** In Node.js the wrong channel fails only after gRPC's 15 s.

**Test.** `TestARefusedNameEndsNoStreamThatServesOtherTargets`. grpc-js itself was run only by the independent test's scripts.
