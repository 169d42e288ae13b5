# A group shows the prefix and the lag of streams that the token may not read

**Open.** Rank 188: A token that may read a group's name sees the prefix of its streams and its lag, though it may not read those streams. Name a group under the prefix of its streams.

**How it shows.** A review of groups found it. A reader of `app/` gets the prefix `secret/` and a count of its events from the status of the group `app/auditors`.

**Cause.** In `operation/groups.go`, finding, listing, watching and measuring a group need a right only over its name. The request doesn't say which streams it is about.

**What could be done.** Check the definition's streams against the session's token when the node answers. A list must then be refused or leave the prefix out, since none may be silently short.

**Test.** `TestAGroupShowsNothingOfStreamsThatTheTokenMayNotRead` is expected to fail.
