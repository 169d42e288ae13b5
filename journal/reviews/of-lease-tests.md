# A review of the lease tests that changed with the holds

When holds moved to single leases, several tests were restaged or cut. An independent review ran each story in its old form against the new code, and compared the rest by reading.
All seven old stories failed, because a doubt or a hold now lasts longer [on purpose](../bugs/holders-cut-off-together.md). Their stagings are back beside the new ones, and bound that hold on both sides. They set `--away-after` low, so that they reach its end.

| test or checker | verdict |
| --- | --- |
| The audit's L1 | **Too loose, and tightened.** A hold is excused only if a node was absent, the lease fell silent with it, and a listing gave that reason. Any listing that is late must warn, which [found a bug](../bugs/catching-up-drops-a-warning.md). Four new lies test this. |
| The simulator's L1, for silent clients | **Too loose, and tightened.** It took the node's word. It now counts them itself too (`check/silence.go`). A writer that takes one client for all passed 40 seeds, and now fails 3 of them. 2,000 seeds pass. |
| The simulator's L1, for warnings | It counted from the node's answer or commit. That was [mended with the slow registration](../bugs/slow-registration-hides-a-silence.md). |
| The simulator's wiped member that is down | As strict: it is a node that crashed, which was always a fault. |
| `TestLosingOneZoneOfThreeDoesNotStopExpiry` | Replaced: the old one wanted leases that fell silent with a zone to go. Its staging is `TestLeasesThatFallSilentWithAZoneAreHeldOnlyForAwayAfter`. |
| Nodes that are gone for good | Replaced: the old one wanted expiry in a minority. The case of dead voters had gone, and is `TestHalfOfTheNodesWithTheVotersDelayExpiryUntilOneIsBack`. |
| `TestHandoversDoNotRenewTheLimitsOnHoldsAndGrace` | Replaced: the old one wanted expiry with renewals unread. Its staging is `TestHandoversBetweenOverloadedWritersCostALeaseNoTimeAndGainItNone`. |
| `TestANewWriterDoesNotCountFromAnOldRenewal` | Replaced: the holder may be with the crashed writer. One that stays down is in `TestALeaseThatANewWriterNeverHearsIsHeldOnlyForAwayAfter`. |
| `TestTimersFromTwoEpochsAgoAreNotAdopted` | Restored, as a second case. Both now have an upper bound, and look at the adoption itself, which a hold could hide. |
| `TestTheHoldEndsAfterThreeMoreTTLs`, `TestHandoversDoNotLengthenTheHold` | Replaced: the old ones evicted all of a writer's clients after four TTLs. Both stagings are in `TestTheHoldEndsAfterAwayAfterIfNoClientIsHeard`. |
| `TestHowLongASilentLeaseLives` | Replaced: the old one capped overload and a minority. Doubts that take turns or have breaks are back, with exact lifetimes. The three sweeps more are three graces, and the tolerance is unchanged. |
| `TestWhichSilencesAreHeld` | Restored: ten cases had gone or gained living clients. The limit on long leases is `TestAFleetOfLongLeasesIsHeldOnlyUpToTheLimit`. |
| `TestInMinority` | Restored. Half of the nodes that are long gone now make a minority. |
| `TestAHandoverKeepsWhatIsKnownOfASilence`, the inbox's tests of lag, `registry/leases_test.go` | As strict. |
| `TestAHoldCoversTheGatewayAndShowsEverywhere` | Replaced: [the old one renewed too late](../bugs/hold-test-outlasted-its-leases.md). It now checks each HTTP status, which neither form did, and that all twelve are listed. |
| The bench's lease checks | As strict. A lease whose holder ran late is named so, and still counts as lost. |

The tests that this review wrote need another's check.
