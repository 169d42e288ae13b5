# After a change of node, an append to a namespace at its quota or rate can stop that producer's appends to others for 30 s, with an error that blames the disks

**Open.** Rank 305: After a change of node, an append to a namespace at its quota or rate can stop that producer's appends to others for 30 s, with an error that blames the disks.

**How it showed.** An independent test of the clients and connectors showed it on real nodes, with [this script](../../test/open/testdata/connectors/full-namespace-stops-a-producers-other-streams.py).

**Cause.** A resent append waits for room at the head of its queue, whatever the limit was (`clientcore/write.go`).

**Test.** `make test-open BUGS=full-namespace-stops-a-producers-other-streams` expects the script to fail.
