# At a node that is short of room, `DiscoverPages` with `allow_partial` can give part of a list, and then all of it again

**Open.** Rank 170: At a node that is short of room, `DiscoverPages` with `allow_partial` can give part of a list, and then all of it again.

**How it showed.** An independent test of the registry showed it on real nodes, with [this script](../../test/open/testdata/registry/pages-give-two-lists.py).

**Cause.** The call is started again after it has sent pages.

**Test.** `make test-open BUGS=pages-give-two-lists` expects the script to fail.
