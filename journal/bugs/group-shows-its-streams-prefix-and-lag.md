# A group showed the prefix and the lag of streams that the token may not read

**How it showed.** A review of groups found it. A reader of `app/` got the prefix `secret/` and a count of its events from the status of the group `app/auditors`.

**Cause.** Finding, listing, watching and measuring a group needed a right only over its name. Such a request doesn't say which streams it is about.

**Fix.** The node checks a definition's streams against the token before it answers. A list with such a group is refused, since none may be silently short. A request for the lag names the streams, and they must be the group's. Watching a definition, which only nodes do, takes the right to read everything.

**Cost.** A token that only looks at a group now needs the right to read its streams too. A monitor still sees the groups in the status.

**Test.** `TestAGroupShowsNothingOfStreamsThatTheTokenMayNotRead`.
