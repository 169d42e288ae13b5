# A boot was vouched for past a keeper that it could hear, and a later one inherited a stale farewell

**How it showed.** One random seed in about 10,000 ended in a panic in Raft. A voter stopped in good order, and its keeper was then cut off. Late heartbeats made every node seem in touch, so the operator vouched for the next boot, which acknowledged entries. A third boot, on an old disk, got the first one's farewell, and skipped its fence.

**Cause.** The model lets a boot be vouched for only past voters that are stopped, and `beyond/vouched-past-running-keeper` shows why. The node left that to the operator, even when it could hear the voter itself.

**Fix.** A voter in its restart check takes no vouching while a voter that it has heard in the last second has yet to answer it. A keeper that nobody hears is still the operator's to stop.

**Test.** `TestVouchingPassesNoKeeperThatIsStillHeard`.

**Cost.** `vouch` may take a second longer just after a voter has died.
