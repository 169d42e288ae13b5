# After `recover`, a put that was refused can be the key's value

**Open.** Rank 141: After `recover`, a put that was refused can be the key's value.

**How it showed.** An independent check of every promise showed it on real nodes, with [this script](../../test/open/testdata/record/recover-serves-a-refused-value.py).

**Cause.** Unsure records are applied to the values like any others.

**Test.** `make test-open BUGS=recover-serves-a-refused-value` expects the script to fail.
