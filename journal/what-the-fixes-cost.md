# What the fixes since ad4b8b0 cost at Harborline's load

`tideline bench` ran ad4b8b0 and 9b41a9c in turn, three times each, on one 32-thread virtual machine that ran nothing else. About forty later commits are not measured.
All twelve runs acknowledged every append, broke no promise and lost no live lease.

| failover.json | ad4b8b0 | 9b41a9c |
| --- | --- | --- |
| longest append wait, ms: a silent node | 289, 151, 206 | 157, 163, 157 |
| the leader frozen | 273, 191, 166 | 175, 176, 206 |
| SIGKILL | 174, 161, 156 | 197, 154, 198 |
| SIGTERM | 97, 123, 118 | 95, 102, 105 |
| calm p99, ms | 44, 40, 32 | 35, 31, 30 |
| server cores | 10.05, 9.93, 10.01 | **10.27, 10.10, 10.21** |
| server memory, MB | 4,618, 4,623, 4,842 | 4,325, 4,524, 4,099 |
| latest expiry when calm, ms after the TTL | 155, 146, 146 | 142, 137, 235 |
| latest expiry at any time, s | 10.3, 10.2, 10.2 | **22.2, 22.1, 22.2** |
| waiting for the host's CPU, s | 210, 107, 6 | 38, 8, 4 |

| harborline.json | ad4b8b0 | 9b41a9c |
| --- | --- | --- |
| longest append wait, ms | 287, 226, 225 | 349, 308, 155 |
| p99, ms | 125, 54, 61 | 101, 82, 44 |
| server cores | 9.12, 9.08, 9.21 | 8.59, 8.88, 9.45 |
| server memory, MB | 2,755, 2,848, 2,873 | 2,852, 2,875, 2,893 |
| latest expiry, ms after the TTL | 212, 193, 166 | 284, 239, 165 |
| waiting for the host's CPU, s | 489, 416, 390 | 570, 503, 291 |

The host withheld CPU, most of all from harborline.json. The waits follow that, so they show neither a gain nor a loss.
Two costs showed in every run of failover.json: 2% more CPU, and dead leases that stay through a 12 s fault and a TTL more, with `expiry_held`. The second is the price of [holding the leases that fall silent with a node](bug-holders-cut-off-together.md).

Status lists such a hold as a problem. In a check from outside, `tideline status --check` therefore passed about 10 s after most single faults, 33 to 40 s after a storm of them, and up to 76 s after the nodes were starved. At ad4b8b0 that took at most 11 s.

Each bug's own entry has its other costs.
