# A consumer that starts during an outage gives up after its timeout

**Open.** Rank 323: A consumer that starts during an outage gives up after its timeout.

**How it showed.** An independent test of groups and commands showed it on real nodes, with [this script](../../test/open/testdata/groups/consume-and-lock-give-up-in-an-outage.py).

**Cause.** The wait through any outage exempts the first call.

**Test.** `make test-open BUGS=consume-and-lock-give-up-in-an-outage` expects the script to fail.
