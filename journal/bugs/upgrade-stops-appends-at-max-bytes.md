# A b18acb5 cluster whose epoch store was once rebuilt refuses appends at `--max-bytes` after its upgrade

**Open.** Rank 307: A b18acb5 cluster whose epoch store was once rebuilt refuses appends at `--max-bytes` after its upgrade. Set `--when-full trim` on the default namespace.

**How it showed.** An independent test of the operator's tools showed it on real nodes, with [this script](../../test/open/testdata/operations/upgrade-stops-appends-at-max-bytes.py).

**Cause.** The rebuild left serials spent, so the cluster passes for one that has had tokens.

**Test.** `make test-open BUGS=upgrade-stops-appends-at-max-bytes` expects the script to fail.
