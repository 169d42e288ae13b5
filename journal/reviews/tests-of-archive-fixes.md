# Review of the changed tests of the archive and of salvage

The diffs since a2e46cfa were read. The changed unit tests of `internal/salvage` and the bucket, and the two changed stories, were run and pass. The model, the mutants, the seeds and `test/` were only read.

| change | was the old one wrong? | is the new one as strict? |
| --- | --- | --- |
| `TestADeletionThatMayHaveBeenRefused...` | Yes: it obeyed an unsure deletion, and marked a sure event unsure. | Yes, with four more cases and a count of the spared events. |
| `fillToSalvage` closes the epochs after its trim and deletion | No: it showed that a lone disk's backup keeps an acknowledged deletion. The product has given that up for a warning. | **Weaker**, on purpose: it no longer covers a deletion in the open epoch. |
| `TestAServersFaultIsNotDamage` | "Broken off" needs its new `Content-Range` to reach the same code. | Yes, with three more cases. |
| `TestNothingThatACopyDoesHarmsTheOriginalsArchive` | Yes: it required a claim to delete another history. | Yes: it checks both the claim and the discard. |
| `TestNothingIsEvictedThatTheBucketHasLost` | An empty bucket can't be told from a bare mount point, so it is rightly no longer refilled unasked. | Yes: the same assertions, in two cases. |
| `lab/model/eras` | Yes: it took a claim to destroy the other cluster. | Stricter on claims. It excuses a claimant that sees no upload of the other's, and has one shard, so it can't show the two gaps below. |
| Mutants A2a, A2d, A3b, A4c, A5a and A5c | No: they follow the code. | They break the same rules. |
| The simulator's bucket faults, `CheckSalvage`, and the confirmed recovery in `catastrophe` | No. | Yes: they only add checks, or the operator's new step. |
| Promise 92 | Yes: it required deleting last copies. | It adds a fair exception, but the product keeps less than that says. On real nodes, a claim deleted the other history's snapshots in the shards where it had uploaded nothing, and the last snapshot of a shard whose disks were all lost. |
| The adapted scripts `one-bare-404-halves-a-restore` and `restore-drops-era-with-damaged-snapshot` | Not wrong, but the originals now pass merely because any restore after an unclaimed restart wants `--era`. | **No.** Both adapted scripts also pass on a2e46cfa, where the originals fail: there `--era` is refused, and the bug was in the choice without it. |

Each of those four scripts was run on both releases, and with `CONTROL=1` on the new one. A version that restores without `--era` first, with it after a refusal, and requires the control to succeed, fails on a2e46cfa and passes now. That one should be used.
