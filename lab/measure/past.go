package main

import (
	"errors"
	"iter"
	"log"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/server/storage"
)

// A past is what a cluster would have on its disks after running for a long time,
// made up in seconds. Every node gets all of it, so the cluster must have three.
type past struct {
	shards    int
	retention time.Duration
	// epochs is how many closed epochs each shard has.
	epochs int
	// Each of them has recordsEach records, which recordAt makes.
	recordsEach int
	recordAt    func(record.ShardID, record.Offset) record.Record
}

// write fills the data directories of a cluster that has never run. It returns the map that they hold.
func (p past) write(config localcluster.Config) (*shardmap.Map, error) {
	return makeUp(config, func(stores []*storage.Store, members []shardmap.Member) (*shardmap.Map, error) {
		for _, store := range stores {
			for runs := range p.runs() {
				for _, run := range runs {
					store.Append(run)
				}
				await(store.Sync)
			}
		}
		return p.makeMap(members, func(_ record.ShardID, epoch int) record.Offset { return record.Offset(epoch * p.recordsEach) }), nil
	})
}

// makeUp opens the empty data directories of a cluster, lets fill write to them, and makes them members under the map that it returns.
func makeUp(config localcluster.Config, fill func([]*storage.Store, []shardmap.Member) (*shardmap.Map, error)) (_ *shardmap.Map, err error) {
	cluster, err := localcluster.New(config)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()

	var stores []*storage.Store
	var members []shardmap.Member
	for _, n := range cluster.Nodes() {
		store, openErr := storage.Open(storage.Options{Dir: n.Dir, Post: func(done func()) { done() }, Fail: func(err error) { log.Fatal(err) }})
		if openErr != nil {
			return nil, openErr
		}
		defer func() { err = errors.Join(err, store.Close()) }()
		stores = append(stores, store)
		members = append(members, shardmap.Member{ID: shardmap.NodeID(store.Identity().Node), Addr: n.Addr})
	}
	m, err := fill(stores, members)
	if err != nil {
		return nil, err
	}
	item, err := raftItem(m)
	if err != nil {
		return nil, err
	}
	for _, store := range stores {
		await(func(done func()) { store.SaveRaft(item, true, done) })
		await(func(done func()) { store.SaveCluster(m.Cluster, done) })
	}
	return m, nil
}

// makeMap passes each shard's writer round its homes. The open epoch is empty, and
// has the first home as its writer.
func (p past) makeMap(members []shardmap.Member, end func(shard record.ShardID, epoch int) record.Offset) *shardmap.Map {
	m := shardmap.Found(uint64(members[0].ID), members, p.shards, shardmap.Settings{Retention: p.retention, MaxEventBytes: api.DefaultMaxEventBytes})
	for epoch := range p.epochs + 1 {
		var command shardmap.Command
		for id, shard := range m.Shards {
			var replicas []shardmap.Replica
			for i := range shard.Homes {
				home := shard.Homes[(p.epochs-epoch+i)%len(shard.Homes)]
				replicas = append(replicas, shardmap.Replica{Node: home, Boot: shardmap.Boot(home)})
			}
			command.Closes = append(command.Closes, shardmap.Close{
				Shard: record.ShardID(id), Epoch: record.Epoch(epoch), End: end(record.ShardID(id), epoch),
				Replicas: replicas, Reason: shardmap.WriterUnreachable,
			})
		}
		m = m.Apply(m.Version+1, m.Term, command)
	}
	return m
}

// runs yields each closed epoch's records, as one run for each shard.
func (p past) runs() iter.Seq[[]record.Run] {
	return func(yield func([]record.Run) bool) {
		for i := range p.epochs {
			runs := make([]record.Run, p.shards)
			for shard := range runs {
				run := record.Run{Shard: record.ShardID(shard), Epoch: record.Epoch(i + 1), First: record.Offset(i * p.recordsEach)}
				for range p.recordsEach {
					run.Records = append(run.Records, p.recordAt(run.Shard, run.End()))
				}
				runs[shard] = run
			}
			if !yield(runs) {
				return
			}
		}
	}
}

// raftItem returns a Raft log that begins at m, as package epochstore saves one.
func raftItem(m *shardmap.Map) ([]byte, error) {
	voters := &raftpb.ConfState{AutoLeave: new(false)}
	for _, member := range m.Members {
		voters.Voters = append(voters.Voters, uint64(member.ID))
	}
	return proto.Marshal(&raftpb.Message{Term: new(m.Term), Commit: new(m.Version), Snapshot: &raftpb.Snapshot{
		Data:     m.Encode(),
		Metadata: &raftpb.SnapshotMetadata{ConfState: voters, Index: new(m.Version), Term: new(m.Term)},
	}})
}

// await starts a write to a disk, and waits for it.
func await(start func(done func())) {
	finished := make(chan struct{})
	start(func() { close(finished) })
	<-finished
}
