# Switches that are off for what they cost, and were never measured

Most switches that are off by default have an entry with figures. These have none, since what they trade is not speed. In each case the default is the choice that can't surprise somebody who has never heard of the switch.

| switch | what it would do as the default |
| --- | --- |
| `Config.Cluster` | Nobody could connect without first learning the cluster's id. |
| `AllowPartial` | An instance in a dead shard would look dead. [DNS and Prometheus](ways-in.md) never use it. |
| `MaxStaleness` | A read could lack the caller's own write. See also [how staleness is counted](bugs/staleness-left-out-the-wait.md). |
| `append --batch`, `--raw` | A pipe that never ends would store nothing, and a large file would be refused. |
| `serve --insecure` | Whoever can connect would have every right. |
| `serve --pprof` | The process's memory would be exposed, and a caller could spend its CPU. |
| `serve --repair-rate` | Records would have two copies for longer. Repair [already gives way](flow-control.md) to replication. |
| `bench --secure` | The figures would differ from those of a node with default flags. |
| `bench --verify-copies` | Every run would end by reading every disk. |
| The build tags `slow` and `tools` | `make test` would need root, outside programs and far more time. |
| `SHOW_KNOWN_BUGS` | CI would fail while any bug is open. |
| The faults of `sim.Config` | A story would fail for reasons that it is not about. |
