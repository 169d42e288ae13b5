# A Python client can't append while its event loop is busy

**Open.** Rank 321: A Python client can't append while its event loop is busy.

**How it showed.** An independent test of the three clients showed it on real nodes, with [this script](../../test/open/testdata/clients/busy-python-loop-cannot-append.py).

**Cause.** It is not confirmed.

**Test.** `make test-open BUGS=busy-python-loop-cannot-append` expects the script to fail.
