# Status is clean while disks have rot that the scrub hasn't reached, so replacing another disk can lose events

**Open.** Rank 110: Status is clean while disks have rot that the scrub hasn't reached, so replacing another disk can lose events. A shorter `--scrub-period` narrows that.

**How it showed.** An independent check of every promise showed it on real nodes, with [this script](../../test/open/testdata/record/status-clean-beside-rot.py).

**Cause.** Only reading a block shows its rot, so [no fix is possible](rot-unseen-until-the-scrub.md) beyond a shorter period.

**Test.** `make test-open BUGS=status-clean-beside-rot` expects the script to fail.
