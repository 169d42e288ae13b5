# A Python member doesn't leave if its own handler closes the client

**Open.** Rank 166: If a Python handler calls `close` itself, its member doesn't leave. Its streams wait for its TTL, and events that it had just handled are repeated. Nothing is lost. Have the handler tell another task to call `close`.

**How it shows.** It was left over from the fix for [members of a closed client](closed-package-member-does-not-leave.md). A handler closes its client at the third event of a batch. The group still lists the member, and all three events are unacknowledged, against promise 78. If another task closes the client, the member has gone and only the third is left.

**Cause.** `close` ends the member, which cancels its handlers, and so the caller of `close`. A cancelled `close` cuts the connections at once, before the member can leave.

**What could be done.** Let closing go on in the background when it is the member's end that cancels it. It can't wait for the leave in that handler, since a member leaves only once its handlers have returned.

**What was tried.** Nothing yet.

**Test.** `make test-open BUGS=python-handler-that-closes` is expected to fail.
