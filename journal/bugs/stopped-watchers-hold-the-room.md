# gRPC or HTTP watchers that stop reading can hold up their token's other watches for seconds

**Open.** Rank 362: gRPC or HTTP watchers that stop reading, and together fill their token's memory for deliveries, hold up its other watches for seconds, unless those have events of at most an eighth of the size. Raise `--max-token-memory`, or give them a token of their own.

**How it showed.** An independent tester of the clients found it. With `--max-token-memory 64MiB`, 40 HTTP watchers of a stream of 1 MB events stopped reading. A prompt watcher of another stream, whose events had 50 KB, then waited up to 5.9 s, and a read 3.1 s, in 3 of 3 runs. With the default limit, which 40 don't reach, the longest wait was 0.26 s. Nothing is lost.

**Cause.** An answer of over 32 KiB waits in one line for its token's room. A watcher that has stopped gives its room back only once it has been still for 3 to 4 s, and the next in line may be another such.

**What is fixed.** Calls with many answers have their own share and line, so they hold up no read. Nor do they fill the room for the outcomes of `RenewMany` and pipelines, which then failed with `UNAVAILABLE`. A token's answers may now have three quarters of its memory, where they had half. A first version still counted the buffers of watches that had been ended as answers, and renewals failed in 2 runs of 31. With those moved too, none of 60 did.

A delivery now passes the line, and may use the room beyond half, if the oldest hold is at least eight times its size. So the case above waits for nothing. It can't starve the large ones: once those have been read or ended, the oldest hold is a small one, and all wait in order again.

**What is left.** A watcher whose events are over an eighth of the stopped ones' still waits. Nothing tells it from a stopped watcher that has yet to be given its event.

**What was tried for watches.** Answers of up to 256 KiB passed the line. That only moved the size at which it shows, and a flow of small answers could have starved the large ones. It was not kept.
A shorter patience would end watchers that only wait for TCP to resend. Room for callers that are known to read was not built: one that has just stopped looks the same as those until a write to it blocks, and by then it has the room.

**Tests.** `TestWatchersThatStopReadingHoldUpNoReadOfTheirToken` failed before, and `TestWatchersThatStopReadingFailNoRenewalOfTheirToken` in one run of two. `TestWatchersThatStopReadingHoldUpNoOtherWatchOfTheirToken` failed before the rule for smaller events. `TestWatchersThatStopReadingHoldUpNoWatchOfEventsAsLarge`, in `internal/server/guard`, is expected to fail. On real nodes it [did not always](../reviews/rare-failures-with-processes.md#a-third-loop).
