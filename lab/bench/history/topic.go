package history

import (
	"fmt"

	"github.com/cespare/xxhash/v2"
)

// A Topic is a name, or a set of names, in a form that is cheap to store and
// compare: a stream, a service, a group of services, or everything in a shard.
type Topic uint64

const (
	// Foreign is any name that this run did not make.
	Foreign Topic = 0
	// Everything is all the names of a shard.
	Everything Topic = 4
)

// The low three bits say what a topic is. The next 24 hold a group's index, and
// the rest a stream's or a service's.
const (
	tagStream  = 1
	tagService = 2
	tagGroup   = 3
	tagMask    = 7
	groupShift = 3
	indexShift = 27
)

// Stream returns the topic of the stream with this index.
func Stream(index int) Topic { return Topic(index)<<indexShift | tagStream }

// Service returns the topic of one service of a group.
func Service(group, index int) Topic {
	return Topic(index)<<indexShift | Topic(group)<<groupShift | tagService
}

// Group returns the topic of all the services of a group.
func Group(group int) Topic { return Topic(group)<<groupShift | tagGroup }

// IsStream reports whether t is one stream.
func (t Topic) IsStream() bool { return t&tagMask == tagStream }

// IsService reports whether t is one service.
func (t Topic) IsService() bool { return t&tagMask == tagService }

// IsGroup reports whether t is a group of services.
func (t Topic) IsGroup() bool { return t&tagMask == tagGroup }

// Index returns the index of a stream, or of a service within its group.
func (t Topic) Index() int { return int(t >> indexShift) }

// GroupIndex returns the index of a group, or of a service's group.
func (t Topic) GroupIndex() int { return int(t & (1<<indexShift - 1) >> groupShift) }

// Contains reports whether a reader of t should get the entries of name.
func (t Topic) Contains(name Topic) bool {
	return t == name || t == Everything || name.IsService() && t == Group(name.GroupIndex())
}

func (t Topic) String() string {
	switch {
	case t.IsStream():
		return fmt.Sprintf("stream %d", t.Index())
	case t.IsService():
		return fmt.Sprintf("service %d of group %d", t.Index(), t.GroupIndex())
	case t.IsGroup():
		return fmt.Sprintf("group %d", t.GroupIndex())
	case t == Everything:
		return "the whole shard"
	}
	return "a foreign name"
}

// NodeID stands for a node's address in records.
func NodeID(addr string) uint64 { return xxhash.Sum64String(addr) | 1 }
