# A writer expired leases without proof that it could have heard their holders

**How it showed.** A lease of 1 s expired with its renewal unread in the writer's socket. With a raised `--suspicion`, a rack of a large cluster that was unplugged evicted live holders. After `--away-after`, a minority or an overloaded writer expired all 30 live leases of a story.

**Cause.** Expiry was the default, and only a doubt that had already been noticed stopped it. A lag under 500 ms was none, and far nodes were missed only after twenty times `--suspicion`. And `--away-after` ended doubts that were still true.

**Fix.** A lease is expired only if it ran out before the time up to which the writer has read its clients, and after which it has heard most members (`Evidence.ProvenAt`). While any lease has missed a renewal, the writer asks the members that it has not just heard (`node/rollcall.go`), and one that doesn't answer in 500 ms is out of reach. `minority` and `overloaded` last as long as they are true. Members that are marked away count, since a rack that has two of the voters can mark the majority so.

**Tests.** `TestALeaseDoesNotExpireWithItsRenewalUnread`, `TestARackThatIsCutOffEvictsNobodyWhateverTheSuspicion`, `TestADoubtThatIsStillTrueOutlastsAwayAfter`.

Tests that demanded expiry in a doubt that was still true were replaced. `TestNodesThatAreGoneForGoodDelayExpiryOnlyForAwayAfter` is now `TestHalfOfTheNodesDelayExpiryUntilOneIsRemoved`. The story of handovers and the limits, and three rows of `TestHowLongASilentLeaseLives`, now use a hold, which still has those limits. `TestInMinority` lost its rows for members that were gone for long.

Holds beside an absent node hid the mutants of rules 15a and 15b from their stories, so those have `TestEvenALeaseThatIsNearlyOutSurvivesADoubt`.

**Cost.** Two frozen promises conflict here. Promise 36 says that no partition or overload costs a live lease, and counts the old limit of `--away-after` as a breach. Promise 40 says that a silent lease goes within the limits on doubt, of which that was one. A writer in a minority, or with its clients unread, gets the same input whether a holder lives or not, so it can't keep both. It keeps 36: for `minority` and `overloaded`, promise 40 now holds only once the doubt has ended, and answers warn until then.

With half of the nodes gone for good, nothing expires until an operator removes one. Answers and status say so. Beyond seven nodes, an expiry may come one sweep (100 ms) later, and a writer with a silent lease exchanges up to ten messages a second with each far node. The protocol between nodes has a roll call.
