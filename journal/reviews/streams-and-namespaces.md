# An independent review of deleting streams, namespaces and health checks

## Found, and fixed

- [A quota trimmed events that fitted it](../bugs/quota-trims-events-that-fit.md), and a trim might not give its room back.
- [A follower with an old map showed a deleted stream again](../bugs/forgotten-trim-shows-events-again.md).
- Removing the last namespace let `--max-bytes` drop events without `--yes`, against promise 18. It now asks, if the node that answers has a limit or another has reached its own. `TestTheLimitIsARingOnlyOnRequestAndWithOneNamespace` has the case.
- Promise 68 said that appends are refused only at a quota or a rate, though a full disk refuses them too. Nor did its bound allow for the time in which a namespace is counted again. The note on promise 18 didn't say where it is weaker.
- A restaged test had taken with it the only check of how the command line and gRPC refuse a forgotten condition. That is now `TestAConditionWhoseHeadMaxBytesHasDroppedIsRefusedAsTrimmed`. The other replaced tests of these parts are as strict as the amended promises allow.

## Tried, with nothing found

| what | how |
| --- | --- |
| Conditions, trims, deletions, listings, reads by time and from old cursors | Four real nodes, 960 streams in four retentions, and namespaces that came and went. Each answer was compared with a model, through kills, pauses, emptied disks and restarts of all nodes. One run had 46,690 appends, 9,396 trims and deletions, and 30 faults. Afterwards no file had a trimmed or deleted event. |
| Watchers of prefixes that lag | The same, after the fixes, with 61,777 appends and 39 faults. Each missed event had a resync, and no retained one was skipped. |
| The upgrade | Listing, deleting and purging the streams of b18acb5's three fixtures. |
| Rights | The new calls by the command line and HTTP, with a tenant's, a monitor's and an expired token. |
| `register --check`, drains and evictions | A check that comes and goes, an unheard holder, and a stop. |
| Memory after 252 namespaces were set | No leak. Resident memory went from 59 MB to between 345 and 413, but the next collection left 17 MB of heap, as before. The rest was garbage, for which the collector allows about 1 GB. |

## Not covered

The archive, consumer groups over deleted streams, real losses of power, gRPC's rights apart from the table that it shares with HTTP, and a node that is wrong about the time. The status page and the alerts were only read. Nobody has timed the count of a namespace with millions of trimmed streams, which now reads part of each.
