# The saved cursors of an admin over all names can take the other tokens' room in a shard

**Fixed.** A restore now marks its writes, and only those are charged to no tenant. An admin's other cursors and fences have its own share.

**How it shows.** Promise 68 says that one token can't take another's share of a shard's state. Such an admin can fill all 32 MiB with saved cursors. Other tokens' new registrations and cursors in that shard are then refused.

**Cause.** [An earlier fix](tenants-cursors-spoiled-a-restore.md) chose this. A restore saves all the tenants' cursors with one token, and they can be more than one share.

**What was tried.** ad4b8b0 gave the admin half, like any token, and such a restore failed every time. Any smaller bound than the whole would fail some restore, and saved data comes first. Room of its own for these cursors would raise the bound on a shard's state and on its checkpoint. That has not been tried.

**Test.** `TestAnAdminsCursorsLeaveRoomForAnotherToken`, a story, failed before.
