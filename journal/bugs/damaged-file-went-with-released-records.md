# A file that could not be read might be deleted before it was repaired

An independent review found two ways, both in the fix for [bytes that were no history](every-byte-was-history.md). Such a file may prove readable again, and if the other disks fail too it is the last copy.

- It went together with any newer file, which used to show that it had expired. But a file of released records goes at any age. Now only a newer file with history in it counts.
- A rewrite looked for unrepaired damage when it chose a file, and not once it held the file's lock. A read error in between had it delete the file unread. Now it looks again.

`TestADamagedFileOutlastsReleasedRecordsUntilItIsRepaired` shows both.

**Cost.** A node without a limit that is a home of no shard keeps such a file until it is one again.
