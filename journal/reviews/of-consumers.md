# Review of the fixes for backups, consumers and locks

An independent review, with the code open, of backup and restore, restored cursors, staleness, the lock's supervisor, `watch`, `read` and `register`, HTTP queries, stalled shards and `internal/knownbug`.
Thirteen reproductions of the original bugs were run again, and all passed.

## Found

| what | state |
| --- | --- |
| A backup that retention overtook succeeded with nothing to restore in that shard. The rounds had made this easier. | [fixed](../bugs/restore-emptied-shards.md) |
| A restore succeeded if the nodes stood still for its last 3 s, and the limit then emptied a shard. | [fixed](../bugs/restore-emptied-shards.md) |
| A stopped watch skipped the event that its consumer was seen to be busy with. | [fixed](../bugs/cursor-ahead-of-its-consumer.md) |
| A slow shard's watches and renewals cost its one read its room beside a dead shard. | [fixed](../bugs/slow-shard-beside-a-dead-one.md) |
| A consumer that reads ahead can skip events. | [open](../bugs/consumer-that-reads-ahead.md) |
| Hundreds of workers can starve a lock's supervisor. | [fixed later](../bugs/starved-supervisor.md) |

## Held, by reading

- Restored cursors, through a second restore and a prefix that is resumed between its resyncs.
- Every route refuses a query that it would ignore, and a form's `POST` doesn't fall back to a `GET`.
- Promise 25 counts from the call, as the check of it does. An answer meets `max_staleness` then, and what it states also counts the time since.
- A restore at the old cluster's limit may drop the oldest events. It says so, and they are still in the file.

## Left

- After an unknown outcome, `register` waits a TTL and 10 s for its own instance to expire. A hold on expiry can be longer, and it then takes that instance for a successor. This was not reproduced, and the branch has no test.
- `knownbug.Expect` looks for its reason anywhere in the output, so a second failure in a marked test is hidden.
- A read of a whole shard ends only between batches, so it can exceed its `Limit`.

## Changed tests

| test | verdict |
| --- | --- |
| `TestRestoreHidesNoGap` | It demanded the bug. The new one is stricter: watches, and a second restore. |
| `TestBackupUnderLoadAndRestore` | As strict. The stream's cursor must give exactly the next event. Its client's timeout is longer, which it never judged. |
| `TestRetentionOvertakesACursor` | It demanded the bug. The new one also tries the cursor that is named. |
| `TestHTTP`, `client/cursor_test.go` | Only more cases, and a new field. |
| `subscribe` in `budgets_test.go` | As strict. Only `RETRY` is asked again, for a bounded time, and the counts are still exact. |
| `stories/busy_test.go` | Stricter. Seed 0 has each old limit, and the other nineteen add one. They now run only in `make test-slow`. |
