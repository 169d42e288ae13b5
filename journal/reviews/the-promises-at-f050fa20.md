# The promises at f050fa20, checked from outside

An independent tester recorded what clients sent and got back. The outside checker ran 11 times, for 39 minutes, with 148 faults and 1.1 million acknowledged appends. The tester's own checker ran for 15 minutes, with about 320 faults.

| promises | verdict |
| --- | --- |
| 1, 2, 4 to 32, 34 to 36, 39 to 42, 45 to 48, 50, 75 to 77, 80 to 82, 84, 86, 87, 90, 95 to 114, 116 to 120, 124, 125, 127 to 131, 145 | Held. |
| 3 | Held for events, values and leases. [Broken for a group's setting](../bugs/group-reset-undoes-park-after.md). |
| 44 | [Broken under packet loss](../bugs/second-lossy-node-keeps-its-shards.md), by waits of up to 9.3 s. One run on crowded cores also waited 50 s after a wipe, and its seed then passed. |
| 78 | [Broken](../bugs/leave-beside-a-retry-repeats-events.md). |
| 85 | [Broken](../bugs/since-gives-earlier-events-of-a-slow-clock.md) on busy streams. |
| 126 | Failed twice, untraced: the eighth retry came after 0.12 s, where 12.8 s was due. It held in a cluster with nothing else going on. |
| The rest | Not checked, or only in passing. |
