# `DiscoverPages` with `allow_partial` gave part of a list, and then all of it

**Fixed.** An answer that is dropped for want of room fails the attempt, before any page is sent. It no longer counts as a missing shard.

**How it showed.** An independent test of the registry showed it on real nodes. At a node that is short of room, `DiscoverPages` with `allow_partial` can give part of a list, and then all of it again.

**Cause.** The call is started again after it has sent pages.

**Cost.** None.

**Test.** `TestAnAnswerWithoutRoomMakesNoPartialList`.
