# b18acb5's `backup` could take an incomplete backup for complete

**Fixed.** A page that a namespace's retention has overtaken also has `loss_unaccepted`, which that command knows. It then fails and leaves `FILE.incomplete`, though its message blames a loss.

**How it showed.** An independent review saw the old command fail on a cluster that used the new features. A node makes the parts, and the command checks them and writes them out with their unknown fields. We read its code against each new part and field:

| the backup has | the old `backup` |
| --- | --- |
| a group or a fence | Fails with "its parts don't fit together", and leaves no file. |
| a page with `overtaken` | Succeeded, and replaced any earlier file. This was the bug. |
| times, headers, values, namespaces or floors | Writes them all, but calls the file format 1. Today's `restore` reads them. The old one ignores them. |

Today's command also called a file format 1 if its only new field was a stream's floor. The old `restore` would have left a gap in that stream. Such a file now has format 3.

**Not chosen.** Refusing the old command in the last row would stop scheduled backups that are whole. The changelog says to restore them with the new one.

**Tests.** `TestAnOlderCommandFailsABackupThatANamespacesRetentionOvertook` and `TestAnOlderRestoreRefusesAStreamThatWasTrimmedWhileItWasCopied`.
