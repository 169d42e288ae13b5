# Of 2,000 watches that caught up together on one core, none got an event

**How it showed.** A review had one Python client start 2,000 watches from the oldest of events of 100 KB, on one crowded core with three nodes. None had an event after 25 s, and none an error.

**Wrong guess.** The review blamed the watches' silence of 5 s, and reads that were refused and thrown away. We gave waiting watches a pulse, and had the search for a start leave out the event's data. Still none had an event.

**Cause.** Counting the client's calls showed it. The client made 2,000 calls in one go of its event loop, which took 2 s of CPU, and the node as long to take them. The node was found slow and said `cut_off`, or the client missed its pulse. So the client left, ended all 2,000 calls and began again, every 5 to 7 s. Twice it got worse: the watches kept trying the closed connection, 12,000 times a second, and starved the task that should have replaced it.

| | watches with an event after 25 s |
| --- | --- |
| before | 0 |
| the pulse, and no data in a search | 0 |
| and no call on a closed connection | 0 |
| and 32 watches of a token start at a time in the gateway | 0. The calls had been made by then |
| **the client lets 64 wait for a first answer at a time (kept)** | 1,031, rising evenly, and the client never left its node |
| that, and the gateway's line too | 1,038, so that line was dropped |

Each row is one run.

**Fix.** Both packages have a `StartingLine`. A turn ends with the watch's first event, or after 1 s, so watches of a shard that is down can slow the others to 64 a second, and no further.

**Cost.** A client 100 ms from its node starts at most 640 watches a second. A watch without a cursor keeps back appends to its streams while it is in line.

**Tests.** `checkCrowdOfWatches`, in `test/tools`, runs on both packages.
