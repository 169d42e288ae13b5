# The baseline

The baseline is commit **8525fb3**: the first in which the whole job ran, with sessions on gRPC streams and
nothing tuned. At full scale it falls behind ([sessions-over-framed-tcp.md](../sessions-over-framed-tcp.md)), so these
are at `--scale 0.25`, one run each, with five nodes and the generator on a 32-thread virtual machine (AMD EPYC)
whose host was taking CPU away. Scales between 0.25 and 1 were not tried.

| workload | violations | live leases lost | appends acked | append p50 / p99 | delivery p99 | server / client cores |
| --- | --- | --- | --- | --- | --- | --- |
| harborline | 0 | 0 | all 2,247,816 | 5.7 / 42 ms | 44 ms | 15.7 / 6.3 |
| failover | 0 | 0 | all 5,254,118 | 4.8 / 38 ms | 39 ms | 16.4 / 6.8 |
| herd | 0 | 0 | all 5,248,628 | 5.8 / 33 ms | 34 ms | 15.9 / 6.2 |

The longest append waits in failover were 321 ms (silent), 380 ms (leader frozen), 251 ms (SIGKILL) and
204 ms (SIGTERM). The herd of 5,000 was current in 0.7 s inside the horizon, and 2.3 s beyond it.
