# The reproductions that first showed the bugs, run again

An independent review ran them all at 272d62b, unchanged, on a machine with a load average of 200 to 400. They all still compile.
Of 150 runs of tests and scripts, 144 passed and 6 failed. Three of the passes play nothing without a flag, and two of those are below. Another 13 runs need a flag too: the sweep of links, which is below, and stress tests that had found nothing, which were left out.

| area | runs | passed |
| --- | --- | --- |
| the log, repair and restores | 12 | 11 |
| the epoch store | 20 | 18 |
| real disks | 18 | 18 |
| security | 16 | 16 |
| losses and cursors | 12 | 12 |
| clients and gateways | 18 | 18 |
| leases | 23 | 23 |
| broken links | 15 | 14 |
| what the journal knew of | 11 | 11 |
| the project's fault tests | 4 | 2 |
| an idle node | 1 | 1 |

| what failed | why |
| --- | --- |
| Two zones lose their link, with real processes | **A bug that was left**, and [is now fixed](../bugs/broken-link-cut-timeouts-short.md): on starved nodes, writers still changed without end. The script also wants instances gone that died at the moment of the cut. In seven runs of seven, some were still listed after a minute, with the warning, [held for the absent nodes](../bugs/holders-cut-off-together.md). |
| [A crowd of TLS callers](../bugs/crowd-of-tls-callers.md) | Only 47 of 3,000 were back after 45 s, at a load average of about 300. At about 200, all were within 15 s. These callers don't back off, as the rules now ask. |
| [A wiped zone](../bugs/wiped-founders.md), with real processes | One node never came up, before any fault, and the script keeps no logs. On other ports it passed, and so did the story. It had drawn its ports unchecked, from the range that other tests were using, but a clash is unproven. Sixty later foundings of five nodes, on ports of their own, all came up. |
| [A drained voter's address](../bugs/removed-unbeknown.md), as a story | Its drain now rightly never ends, and the removal is refused. If the disk is wiped all the same, that is a second bad disk, and the map forks. With real processes it passes. |
| [An overloaded forwarder](../bugs/callers-stay-where-they-cannot-be-served.md) | It wants the node to keep its callers, which was the bug. A holder that stays in spite of `cut_off` does lose its lease. The story in which it leaves passes. |
| [A join gives other nodes new homes](../bugs/every-byte-was-history.md) | It does in a cluster that has never had a limit, which deletes nothing. With a limit in the map, it passes. |

With their flags, these passed too: three one-way cuts among four nodes, 64 patterns of dead replication lanes, and gateways through lasting cuts on 300 seeds.
Of 200 seeds of accepted losses, one missed an acknowledged event after two disks were wiped. Its offset is among the [unsure](../bugs/unsure-tail-after-a-rebuild.md) ones just before the reported loss. The test excuses those only before a wider gap than a rebuild now leaves.

A pass covers the first case, and not what an open bug says is left of it. These had no reproduction that could be run again, and rest on the tests that their entries name:
[one tenant's erasing of history](../bugs/one-tenant-erases-history.md), [the unit's restart](../bugs/unit-kills-nodes.md), [overloaded callers](../bugs/overloaded-callers-collapse.md), [a full table of keys](../bugs/full-table-of-keys.md),
[certificates](../bugs/certificates-end-unannounced.md), [the Service](../bugs/service-without-pods.md), [subscriptions](../bugs/crowd-of-subscriptions.md), [abandoned registrations](../bugs/abandoned-registration.md),
[a paused caller](../bugs/paused-caller-blames-the-node.md), [false statements](../bugs/false-statements.md), and what only the check from outside had found.
