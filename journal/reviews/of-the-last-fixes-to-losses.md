# An independent review of the last fixes to losses

It covered f50279d, d3d67e1, 341a606, 5b97caf and 8ca1e8e.

**Found.**

- Fixed: [retries of `accept-loss` piled up questions](../bugs/accept-loss-piled-up-questions.md) while a member was slow.
- Open, and older than d3d67e1: [a shard whose last checkpoint can't be decoded stays down after `accept-loss`](../bugs/unusable-checkpoint-outlasts-accept-loss.md).

**What held,** in stories on five seeds, which were not kept.

- `accept-loss` finished for adjoining ranges, ranges in several epochs, 99 ranges, and ranges that were partly or wholly trimmed. So it did with a slow member, one that was removed by force, and lost checkpoints beside a stale one or with forgotten epochs. While a member was down nothing was given up, and once it was back the command finished.
- After a rebuild, with three or five nodes and up to 600 ms of delay to the writer, the abandoned epoch ended, and appends and renewals succeeded.

341a606 and 5b97caf were only read, and their tests rerun. A failed status names no node, so an overtaken backup is then incomplete. A node whose map is too old to know of the limit has too low a horizon to count.

**The changed tests.**

| | Verdict |
| --- | --- |
| The checker's excuse for a full writer | It was wrong: [the guarantees](../../docs/guarantees.md) let a TTL start afresh after that change of writer, and the new story fails L1 with the old checker. The excuse is wider by one reason, and still needs a new writer and a disk that said it was full. |
| `TestDamageIsNeverRestored` | As strict. Format 2 is now real, so 3 is the first later one. |
| `TestAnOvertakenBackupFailsAndReplacesNoCompleteOne` | Its assertions are the same, but it now covers only a horizon that a limit moved. The old test was not wrong: the rule was narrowed. A backup that lacks events which aged out while it ran now succeeds with a warning, and replaces the older file. That keeps promise 64 only if "retained" means when the copying ends. |
