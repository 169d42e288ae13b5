# Events stay up to three sixteenths beyond their retention, where an eighth is promised

**Open.** Rank 371: Events stay up to three sixteenths beyond their retention, where an eighth is promised.

**How it showed.** An independent check of every promise showed it on real nodes, with [this script](../../test/open/testdata/record/events-outstay-their-retention.py).

**Cause.** The steps by which the map ages add up.

**Test.** `make test-open BUGS=events-outstay-their-retention` expects the script to fail.
