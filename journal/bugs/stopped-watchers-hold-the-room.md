# gRPC or HTTP watchers that stop reading can hold up their token's other watches and reads for seconds

**Open.** Rank 362: gRPC or HTTP watchers that stop reading, and together fill their token's memory for answers, hold up its other large reads and watches for seconds. Raise `--max-token-memory`, or give them a token of their own.

**How it showed.** An independent tester of the clients found it. With `--max-token-memory 64MiB`, 40 HTTP watchers of a stream of 1 MB events stopped reading. A prompt watcher of another stream, whose events had 50 KB, then waited up to 5.9 s, and a read 3.1 s, in 3 of 3 runs. With the default limit, which 40 don't reach, the longest wait was 0.26 s. Nothing is lost.

**Cause.** An answer of over 32 KiB waits in one line for its token's room. A watcher that has stopped gives its room back only once it has been still for 3 to 4 s, and the next in line may be another such.

**What was tried.** Answers of up to 256 KiB passed the line, and could use an eighth of the limit more than the others. The test then passed, in 2 runs of 2. But the read still waited 2.8 s if the watchers' events had 200 KB, and 2.3 s if its own answer had 300 KB.
That only moved the size at which it shows. By reading, a flow of small answers could also have starved the large ones, which the line is there to prevent. It was not kept.
A shorter patience would end watchers that only wait for TCP to resend. Keeping room for callers that are known to read has not been tried.

**Test.** `TestWatchersThatStopReadingHoldUpNoReadOfTheirToken`, which is expected to fail.
