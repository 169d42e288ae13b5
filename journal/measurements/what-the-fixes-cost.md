# What the fixes since ad4b8b0 cost at Harborline's load

`tideline bench` ran ad4b8b0 and a later commit in turn, three times each, on one 32-thread virtual machine that ran nothing else.
In each series, all twelve runs acknowledged every append, broke no promise and lost no live lease.

## The last series

The program has changed since only in which leases it holds after a clean stop.

| failover.json | ad4b8b0 | 5cd3d0b |
| --- | --- | --- |
| longest append wait, ms: a silent node | 328, 156, 194 | 257, 187, 178 |
| the leader frozen | 410, 170, 167 | 192, 187, 173 |
| SIGKILL | 161, 139, 150 | 173, 140, 128 |
| SIGTERM | 113, 82, 89 | **129, 108, 121** |
| calm p99, ms | 66, 30, 33 | 36, 38, 29 |
| server cores | 10.13, 10.00, 10.16 | **10.29, 10.30, 10.30** |
| server memory, MB | 4,249, 4,901, 5,078 | 4,243, 4,229, 4,405 |
| latest expiry when calm, ms after the TTL | 344, 231, 183 | 163, 298, 141 |
| latest expiry at any time, s | 10.4, 10.3, 10.3 | **22.2, 22.1, 22.1** |
| waiting for the host's CPU, s | 236, 5, 10 | 63, 4, 9 |

That is 2% more CPU, about 25 ms more at a clean stop, and dead leases that go 12 s later beside a fault. The host withheld CPU in the first pair.

| harborline.json | ad4b8b0 | d396ded |
| --- | --- | --- |
| longest append wait, ms | 151, 138, 142 | 130, 125, 156 |
| p99, ms | 34, 38, 33 | 26, 28, 30 |
| server cores | 10.35, 9.96, 10.19 | 10.04, 10.13, 10.25 |
| server memory, MB | 2,880, 2,874, 2,884 | **2,945, 2,944, 2,948** |
| latest expiry, ms after the TTL | 240, 150, 144 | 140, 142, 150 |
| waiting for the host's CPU, s | 28, 55, 20 | 4, 22, 5 |

That is 2% more memory. The long waits of the next series did not come back. This time the host withheld more CPU from ad4b8b0.

## The series at e55a62a

| failover.json | ad4b8b0 | e55a62a |
| --- | --- | --- |
| longest append wait, ms: a silent node | 205, 184, 150 | 177, **304**, 227 |
| the leader frozen | 181, 153, 159 | 163, 184, 177 |
| SIGKILL | 132, 217, 139 | 189, 181, 161 |
| SIGTERM | 95, 91, 118 | 98, 113, 121 |
| calm p99, ms | 28, 28, 26 | **31, 31, 30** |
| server cores | 10.19, 9.98, 9.82 | **10.39, 10.40, 10.43** |
| server memory, MB | 4,524, 4,774, 4,864 | 4,668, 4,863, 4,274 |
| latest expiry when calm, ms after the TTL | 168, 136, 141 | 154, 153, 160 |
| latest expiry at any time, s | 10.3, 10.2, 10.2 | **21.6, 22.2, 22.2** |
| waiting for the host's CPU, s | 19, 5, 3 | 12, 10, 7 |

That is 4% more CPU, and 3 ms more at the calm p99. In the run with 304 ms, the p99 settled at 110 ms while the node was cut off, against 23 to 31 in the other five. That was not traced.

| harborline.json | ad4b8b0 | ef7e67e |
| --- | --- | --- |
| longest append wait, ms | 113, 144, 115 | **159, 329, 374** |
| p99, ms | 36, 34, 34 | 35, **45, 47** |
| server cores | 10.10, 9.99, 9.96 | 10.11, 10.03, 9.93 |
| server memory, MB | 2,869, 2,890, 2,872 | **2,929, 2,931, 2,941** |
| latest expiry, ms after the TTL | 173, 158, 182 | 149, 180, 430 |
| waiting for the host's CPU, s | 58, 26, 30 | 41, 105, 37 |

That is 2% more memory. The longest wait was longer in all three runs, and the host's withheld CPU may explain only one. That was not traced either.

## The series before it

| failover.json | ad4b8b0 | f5bec60 |
| --- | --- | --- |
| longest append wait, ms: a silent node | 524, 146, 237 | 199, 156, 185 |
| the leader frozen | 176, 184, 148 | 184, **231**, 178 |
| SIGKILL | 148, 189, 170 | 196, 174, 146 |
| SIGTERM | 159, 81, 81 | 144, 106, 92 |
| calm p99, ms | 106, 33, 27 | 37, 44, 28 |
| server cores | 9.73, 9.89, 9.80 | **10.16, 10.25, 10.21** |
| server memory, MB | 4,295, 4,777, 4,669 | 4,382, 4,397, 4,070 |
| latest expiry when calm, ms after the TTL | 223, 151, 141 | 242, 244, 146 |
| latest expiry at any time, s | 10.3, 10.3, 10.2 | **22.1, 22.3, 22.2** |
| waiting for the host's CPU, s | 267, 36, 5 | 63, 14, 4 |

| harborline.json | ad4b8b0 | 199813f |
| --- | --- | --- |
| longest append wait, ms | 301, 131, 130 | 173, 184, 200 |
| p99, ms | 77, 40, 29 | 37, 33, 39 |
| server cores | 10.04, 9.88, 9.92 | **10.22, 10.33, 10.07** |
| server memory, MB | 2,841, 2,873, 2,880 | **2,921, 2,923, 2,924** |
| latest expiry, ms after the TTL | 172, 156, 137 | 151, 147, 149 |
| waiting for the host's CPU, s | 196, 59, 15 | 31, 25, 49 |

The fixes cost 4% more CPU in failover.json, and about 3% more CPU and 2% more memory in harborline.json. Dead leases stay through a 12 s fault and a TTL more. The ranges of the waits overlap.

## An earlier series

| failover.json | ad4b8b0 | 07a3f62 |
| --- | --- | --- |
| longest append wait, ms: a silent node | 292, 146, 170 | 175, **383**, 189 |
| the leader frozen | 178, 163, 192 | 179, 182, 196 |
| SIGKILL | 147, 142, 153 | 173, 135, 170 |
| SIGTERM | 88, 91, 90 | **93, 185, 107** |
| calm p99, ms | 44, 37, 34 | 30, 51, 39 |
| server cores | 10.04, 9.95, 10.00 | **10.41, 10.26, 10.39** |
| server memory, MB | 4,689, 4,715, 4,662 | 4,689, 4,505, 4,352 |
| latest expiry when calm, ms after the TTL | 165, 147, 138 | 148, 280, 148 |
| latest expiry at any time, s | 10.3, 10.2, 10.2 | **22.2, 22.1, 22.1** |
| waiting for the host's CPU, s | 104, 3, 31 | 2, 43, 20 |

| harborline.json | ad4b8b0 | e8066e7 |
| --- | --- | --- |
| longest append wait, ms | 425, 161, 214 | 230, 115, 251 |
| p99, ms | 70, 52, 49 | 73, 36, 65 |
| server cores | 10.07, 9.85, 9.87 | 9.60, 10.28, 10.01 |
| server memory, MB | 2,843, 2,869, 2,849 | **2,908, 2,935, 2,888** |
| latest expiry, ms after the TTL | 188, 152, 168 | 183, 151, 188 |
| waiting for the host's CPU, s | 143, 133, 129 | 274, 49, 172 |

The host withheld CPU, and each commit's longest failover came in the run that had least. So the waits show no clear gain or loss, though SIGTERM was slower in all three runs.
Three costs showed in every run: 3 to 4% more CPU in failover.json, 2% more memory in harborline.json, and dead leases that stay through a 12 s fault and a TTL more, with `expiry_held`. The last is the price of [holding the leases that fall silent with a node](../bugs/holders-cut-off-together.md).
An earlier series, at 9b41a9c, had 157 to 163 ms for a silent node, 95 to 105 ms for SIGTERM, and 2% more CPU.

Status lists such a hold as a problem. In a check from outside, `tideline status --check` therefore passed about 10 s after most single faults, 33 to 40 s after a storm of them, and up to 76 s after the nodes were starved. At ad4b8b0 that took at most 11 s.

## What gives way

An independent review held the documents to [the frozen promises](../../docs/promises.md). These costs were deliberate. Some keep a promise's letter, and only give less than ad4b8b0 did.

| promise | what gives way | to avoid |
| --- | --- | --- |
| 40, 58 | Holders that die with a node or [within 20 s](../bugs/holders-that-follow-a-node.md), or [all of a tenant's together](../bugs/holders-cut-off-together.md), are held for up to `--away-after`. Status lists that. | Lost live leases |
| 36, 47 | Callers must [take a late renewal elsewhere](../../docs/api.md#rules-for-callers), and [back off](../bugs/overloaded-callers-collapse.md). | Lost live leases, and a collapse |
| 7, 23 | [A keyed call ends after 30 s](../bugs/keyed-write-outlasted-its-key.md), before its deadline. | A second copy |
| 23 | [An HTTP call ends after 170 s](../bugs/long-http-call-got-no-answer.md). | No answer at all |
| 46 | A node that thaws turns away [keyed calls](../bugs/keyed-call-waited-out-a-freeze.md) and [overwrites](../bugs/abandoned-update.md). Writes to one name take turns. | A second copy, or an undone write |
| 43 | A lock's command [needs a fuse](../bugs/fuse-that-relies-on-the-ttl.md), and may run [at nice 19](../bugs/unprivileged-supervisor-outweighed.md). | Two holders of a lock |
| 66 | [A named watch refuses a network socket](../bugs/named-watch-skipped-over-tcp.md). | Skipped events |
| 65 | [An ambiguous or long name is SERVFAIL](../bugs/dns-read-every-dot-as-a-slash.md). | A wrong list |
| 46, 73 | [A lone node shows a token no records](../bugs/revoked-token-at-nodes-that-are-cut-off.md), and a revocation [waits](../bugs/revoked-token-at-a-stranded-writer.md) or is [unconfirmed](../bugs/revocation-confirmed-right-after-a-split.md). | Serving a revoked token |
| 64 | [An overtaken backup fails](../bugs/backup-overtaken-in-silence.md). | A backup that lacks events |
| 48, 53 | [A node that can read nothing stops](../bugs/passing-read-error.md), [repair waits for room](../bugs/every-byte-was-history.md), and [two damaged disks need `accept-loss`](../bugs/damaged-tail-on-two-disks.md). | Lost data |
| 48 | [A voter whose farewell shows an old disk](../bugs/old-copy-forgot-its-farewell.md) counts as blank, so a second bad disk needs `accept-loss`, even if nothing was committed. | Lost data |
| 64 | [A backup is refused beside a node of another cluster](../bugs/backup-of-the-other-side.md). | A backup of the wrong one |
| 40, 53 | [Time without a quorum doesn't count towards `--away-after`](../bugs/own-absence-taken-for-anothers.md), so holds and the copying of history can last longer. | Lost live leases |
| 63 | [A voter isn't retired while another is absent](../bugs/removed-unbeknown.md). | A forked map |
| 58 | Status fails [during a start's check](../bugs/clean-status-before-a-check.md), and [before a certificate ends](../bugs/certificates-end-unannounced.md). | Lost data, and an outage |
| 50 | [Format 1 is refused](../bugs/old-log-under-new-rules.md). | Nodes with different maps |

Each bug's own entry has its other costs.
