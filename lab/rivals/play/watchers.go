package play

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/harborline/tideline/lab/bench/draw"
	"github.com/harborline/tideline/lab/bench/history"
	"github.com/harborline/tideline/lab/bench/workload"
	"github.com/harborline/tideline/lab/rivals/system"
)

// Every payload and all metadata begin with a stamp, the time when they were due,
// so that a watcher can time them. It is in hexadecimal because metadata is text.
const stampBytes = 12

func stamp(payload []byte, due time.Duration) []byte {
	copy(payload, fmt.Sprintf("%0*x", stampBytes, due.Microseconds()))
	return payload
}

func readStamp(payload []byte) time.Duration {
	micros, _ := strconv.ParseInt(string(payload[:stampBytes]), 16, 64)
	return time.Duration(micros) * time.Microsecond
}

// startWatchers returns when all the watchers are attached.
func (r *run) startWatchers(ctx context.Context) error {
	topics := r.drawTopics()
	watchers := map[system.Topic]int64{}
	for _, t := range topics {
		watchers[t]++
	}
	for rank := range r.workload.Appends.Streams {
		name := streamName(rank)
		stream := system.Topic{Kind: workload.WatchStream, Stream: name}
		shard := system.Topic{Kind: workload.WatchShard, Shard: r.cluster.ShardOf(name)}
		r.audience = append(r.audience, watchers[stream]+watchers[shard])
	}

	return inParallel(len(topics), func(i int) error {
		m, kind := r.machines[i%len(r.machines)], history.Registered
		if topics[i].Kind == workload.WatchStream || topics[i].Kind == workload.WatchShard {
			kind = history.Event
		}
		return m.Watch(ctx, topics[i], r.noteDelivery(m, kind))
	})
}

func (r *run) drawTopics() (topics []system.Topic) {
	w, shardWatchers := r.workload, 0
	for i, set := range w.Watchers {
		random, ranks := r.random(drawsOfWatchers, i), draw.NewZipf(w.Appends.Streams, set.Zipf)
		if set.Kind == workload.WatchService {
			ranks = draw.NewZipf(w.Registrations[w.GroupIndex(set.Group)].Services, set.Zipf)
		}
		for range set.Count {
			t := system.Topic{Kind: set.Kind}
			switch set.Kind {
			case workload.WatchStream:
				t.Stream = streamName(ranks.Draw(random))
			case workload.WatchShard:
				t.Shard = uint32(shardWatchers % w.Shards)
				shardWatchers++
			case workload.WatchService:
				t.Service = system.Service{Group: set.Group, Index: ranks.Draw(random)}
			case workload.WatchGroup:
				t.Service.Group = set.Group
			}
			topics = append(topics, t)
		}
	}
	return topics
}
