# Before `upgrade finish`, a second recovery ended the first one's doubt

**Fixed.** A recovery takes over the doubts that the last pin stood for.

**How it showed.** An independent test of recoveries recovered twice at cluster version 2, and confirmed nothing. Up to 21 of 30 keys gave an old value as sure.

**Cause.** The doubt was read from a fork after the latest rebuild, and a shard that stays in service has none.

**Fix.** The rebuilt map names the pin in each such shard. No command changes, so it needs no cluster version.

**Cost.** One field in the map.

**Test.** `TestASecondRecoveryKeepsTheDoubtOfOneInMidUpgrade`. A recovery [has since come to raise the version](downgrade-after-recover-ends-the-doubt.md), which replaced this fix.
