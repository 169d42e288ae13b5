package archive

import (
	"fmt"

	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// A mount point without its mount, or a mistyped prefix, works like any bucket. Records that the disks gave up to
// it would be out of reach once it was put right. Two kinds of empty object, the markers, tell the real archive.

// clustersFolder has each cluster's marker, named CLUSTER-SHARDS-NODE. It is put before any other object of a shard.
const clustersFolder = "clusters/"

// nodesFolder has a marker of each node that has seen this bucket.
func nodesFolder(cluster uint64) string { return fmt.Sprintf("%016x/nodes/", cluster) }

func nodeMarker(id shardmap.NodeID) string { return fmt.Sprintf("%016x", uint64(id)) }

// Clusters returns the number of shards of each cluster in the bucket, by its id.
func (a *Archive) Clusters() (map[uint64]int, error) {
	names, err := a.bucket.List(clustersFolder)
	clusters := map[uint64]int{}
	for name := range names {
		var id uint64
		var shards int
		if _, err := fmt.Sscanf(name, "%x-%d-", &id, &shards); err == nil {
			clusters[id] = shards
		}
	}
	return clusters, err
}

func clusterMarker(p history.Place) string {
	return fmt.Sprintf("%s%016x-%d-%x", clustersFolder, p.Cluster, p.Shards, p.Node)
}

// isMarked reports whether the bucket has the cluster's marker. It fails if that has no marker at all, and should.
func (a *Archive) isMarked(p history.Place) (bool, error) {
	shards, err := a.Clusters()
	if marked := shards[p.Cluster] > 0; marked || err != nil || !p.IsFixed {
		return marked, err
	}
	markers, err := a.bucket.List(nodesFolder(p.Cluster))
	if err == nil && len(markers) == 0 {
		err = fmt.Errorf("--archive doesn't lead to what this cluster has archived: mount the directory, or correct the URL."+
			" If those objects are gone for good, make the empty object %s there", clusterMarker(p))
	}
	return false, err
}

// Enter implements history.Archive.
func (a *Archive) Enter(p history.Place) error {
	if marked, err := a.isMarked(p); marked || err != nil {
		return err
	}
	return a.bucket.Put(clusterMarker(p), nil)
}

// MarkSeen implements history.Archive. It leaves the cluster's marker to the first job, or a
// restore would have to be told apart from a new cluster that has archived nothing.
func (a *Archive) MarkSeen(p history.Place) error {
	if _, err := a.isMarked(p); err != nil {
		return err
	}
	markers, err := a.bucket.List(nodesFolder(p.Cluster))
	if _, found := markers[nodeMarker(p.Node)]; found || err != nil {
		return err
	}
	return a.bucket.Put(nodesFolder(p.Cluster)+nodeMarker(p.Node), nil)
}

// checkWitnesses fails unless all of them have seen this bucket. Two nodes on one machine
// can read back each other's uploads from a directory that the rest don't have.
func (a *Archive) checkWitnesses(cluster uint64, witnesses []shardmap.Member) error {
	markers, err := a.bucket.List(nodesFolder(cluster))
	for _, n := range witnesses {
		if _, found := markers[nodeMarker(n.ID)]; !found && err == nil {
			return fmt.Errorf("%s has never seen this node's archive: --archive must lead every node to the same bucket or shared directory", n.Addr)
		}
	}
	return err
}
