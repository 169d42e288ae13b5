# After clients returned from an outage, the bench's own machines stalled each other

**How it showed.** In `clients-return.json`, no client reaches a node for 13 s. Afterwards 500 watchers of one service are owed some 20 million marks and revivals. Appends still waited 3 to 14 s half a minute later.

**Cause.** It was the bench. In a run at half the size, no append was acknowledged for 7 s while the nodes used 0.7 cores each, and 11.83 s of the p99's 11.85 were spent in the generator. A client in another process had a p99 of 27 ms meanwhile.

1. Hundreds of machines share one process. A watcher with 4 MiB of backlog never blocks, so Go gives it 10 ms at a time, and the goroutine that sends the appends got its turn after all of them.
2. The checker has one thread. Once it was 256 MiB behind, the recorder made everybody wait, appends too. That is read in the code, and fits stalls at full size that the first fix left.

**Fix.** Watchers with a backlog take turns at half of their process's processors, and wait while their part of the recorder is half full. The checker may be 2 GiB or a minute behind. No event is left out, and the watchers' waits count as before.

| one run each | appends' p99 is under 100 ms after | afterwards |
| --- | --- | --- |
| half size, 14 cores, before | never | none acknowledged for 7 s, and a backlog to the end |
| the first fix; both | 5 s; 5 s | under 65 ms |
| full size, 32 threads with 3 withheld, the first fix | 16 s | the backlog was gone after 3 s, but stalls of up to 2.4 s followed |
| full size, without those 500 watchers | 2 s | 9 ms |

**What is left.** The aim of 3 s is not shown with the watchers. At half size, the first 4 s go on the backlog of appends, on a machine that is full. Full size was not run with both fixes. A real program with hundreds of watches of one large service could starve its own goroutines in the same way.
