# A restore from the archive could be wrong without saying so

**Fixed.** An independent review found three ways.

| what a user saw | cause | fix |
| --- | --- | --- |
| A quiet shard's values, cursors and groups were gone. | Its records had expired before any upload, and only an upload led to a snapshot. | Every shard that has had records saves one. A disk without a checkpoint saves none. |
| A deleted stream came back. | Replaying the packs forgot the deletion, by floors that were newer than the snapshot's. | The restore obeys those floors too. |
| The newest packs were missing, and the restore succeeded. | It took a shard's end from a snapshot that was up to an hour old. | The indexes' names count too. |

**Tests.** `lab/sim/stories/archive_restore_test.go`.
