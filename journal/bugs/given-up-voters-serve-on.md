# Nodes that `recover` gave up go on acknowledging writes if they were only cut off, even once they hear of the recovery

**Open.** Rank 101: Nodes that `recover` gave up go on acknowledging writes if they were only cut off, even once they hear of the recovery. The new history never gets those writes. Stop them before you recover.

**How it showed.** An independent check of every promise showed it on real nodes, with [this script](../../test/open/testdata/record/given-up-voters-serve-on.py).

**Cause.** A node whose epoch store still works serves on when it learns of a descendant (`epochstore/history.go`). No fix is possible until it hears.

**Test.** `make test-open BUGS=given-up-voters-serve-on` expects the script to fail.
