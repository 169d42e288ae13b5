# `init` on wiped nodes that are cut off founds a second cluster, though `--join` names the first one's nodes

**Open.** Rank 106: `init` on wiped nodes that are cut off founds a second cluster, though `--join` names the first one's nodes.

**How it showed.** An independent check of every promise showed it on real nodes, with [this script](../../test/open/testdata/record/init-founds-a-second-cluster.py).

**Cause.** A silent `--join` address doesn't stop it (`client/init.go`).

**Test.** `make test-open BUGS=init-founds-a-second-cluster` expects the script to fail.
