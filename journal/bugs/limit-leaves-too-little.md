# `--max-bytes` could leave less than three quarters of the limit, when another node trimmed some of the same files

**How it showed.** [Promise 18](../../docs/contributing/promises.md) says that the limit leaves three quarters of itself. Another node keeps trimming a busy shard, whose files here also hold a quiet one. With a limit of 256 KiB and 150 kB of history in all, the quiet shard lost 79 of its 100 records.
On four real nodes, one with a limit of 4 MiB and the others of 16, a quiet shard lost 333 of its 400 small events. Now it loses none, and those three logs stay within their limit, in 17 files each.

**Cause.** The log drops whole files. So a file could always go if a quarter of it was trimmed, or [the log grew to 441% of its limit](../repair-and-room.md).

**Fix.** That exception is gone. While the log is over its limit, and trimmed records take an eighth of that, the oldest file of which a quarter is trimmed is written again without them (`storage/compact.go`).
A first try left a small file for each that was ever written: 625 where there should be 16. So a small file just before it goes into the same new file. The janitor goes on to the next after its rest, and doesn't wait for its tick.

**Tests.** `TestTheLimitLeavesMostOfItselfThoughAnotherNodeTrims`, `TestAQuietShardsRecordsAreGatheredIntoFewFiles` and `TestAQuietShardsRecordsAreGatheredThroughAnyPowerCut`, in `storage`.

**Changed test.** `TestAQuietShardDoesNotKeepTheLogOverItsLimit` plays the janitor's part, and left out the rewriting, so only the bug could meet its bound. It now rewrites too. Its assertions are the same.

**Cost.** Such a node reads its files once more, and writes what is retained in them again, at up to half of the disk's time. Its log is over the limit while that [lags behind the appends](rewriting-fell-behind.md).
A rewrite needs free room of twice its largest file. Without that, as when another program has taken the reserve, they stay until the retention or the limit has trimmed the rest.
