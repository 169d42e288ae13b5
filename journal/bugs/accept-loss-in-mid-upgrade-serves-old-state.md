# A loss that is accepted before an upgrade can be finished leaves old state served as sure

**Open.** Rank 161: If a loss is accepted before cluster version 3, values, fences and groups that went back are served as sure. Finish the upgrade first, if you can.

**How it shows.** An independent test of recoveries got an old value, and passed an old fence. The command [now refuses](accept-loss-claims-a-doubt-that-it-lacks.md) unless a member is absent or runs an older release. Go's `AcceptLoss` does not.

**What could be done.** Older nodes keep no doubt, and would answer regardless. To refuse always could leave a cluster that has lost a member with no way on. Newer nodes could derive a doubt from a pin, as after `recover`. That has not been tried.

**Test.** `TestALossThatIsAcceptedBesideOlderNodesPutsStateInDoubt` is expected to fail.
