# `recover` on an old disk begins a second history beside a sound cluster that it can't reach, though `--join` names that cluster's nodes

**Open.** Rank 105: `recover` on an old disk begins a second history beside a sound cluster that it can't reach, though `--join` names that cluster's nodes.

**How it showed.** An independent check of every promise showed it on real nodes, with [this script](../../test/open/testdata/record/recover-beside-a-sound-cluster.py).

**Cause.** A silent `--join` address doesn't stop it (`epochstore/recover.go`).

**Test.** `make test-open BUGS=recover-beside-a-sound-cluster` expects the script to fail.
