package released

import (
	"context"
	"errors"

	"github.com/harborline/tideline/client"
)

// This file is for fixtures of the kind "archived", which need cluster version 2. Like
// manifest.go, it is also compiled in the old version's tree.

// ArchiveDir is the archive's folder in such a fixture, and ArchivedFile has its Archived.
const (
	ArchiveDir   = "archive"
	ArchivedFile = "archived.json"
)

// Group is the consumer group that has handled some of GroupStreams, and parked others.
const Group, GroupStreams = "invoicer", "orders/"

// ArchivedStreams are those that such a fixture has written.
var ArchivedStreams = []string{"orders/1", "orders/2", "orders/3", "orders/4", "orders/bad", "audit/trimmed", "audit/deleted", "audit/begun-again", "billing/fenced"}

// Archived adds to the Manifest of a cluster whose oldest records are only in
// its archive. Later ones are in packs too, and the newest only in the logs.
type Archived struct {
	// OnDisks is what the cluster had at the end, and Saved what the backup and the archive have.
	OnDisks, Saved Contents
	// Era is the last in which it uploaded anything.
	Era uint64
}

// Contents is what a cluster of version 2 holds, but for registrations and tokens.
type Contents struct {
	Streams    []Stream
	Listed     []string
	Values     []Value
	Fences     []Fence
	Groups     []GroupState
	Namespaces []Namespace
	// Unhandled has the data of each event that Group has yet to get, sorted. ReadContents leaves it out.
	Unhandled []string
}

// A Stream is what a read of one gives.
type Stream struct {
	Name              string
	Events            []Event
	StartMayBeTrimmed bool
	Last              client.Cursor
}

// An Event is one of a Stream.
type Event struct {
	Offset  uint64
	Data    string
	UnixMs  int64
	Headers map[string]string `json:",omitempty"`
}

// A Value is a key's.
type Value struct {
	Key, Data string
	Revision  uint64
}

// A Fence guards a stream or a key.
type Fence struct {
	Name, Lock string
	OfCursor   bool
	Token      uint64
}

// A GroupState has a group's settings, and the stream and error of each event that it has parked.
type GroupState struct {
	Name, Streams string
	ParkAfter     int
	Parked        []string
}

// A Namespace has the settings of one.
type Namespace struct {
	Prefix, WhenFull              string
	Forever                       bool
	RetentionMs, QuotaBytes, Rate uint64
}

// ReadContents needs a client that has every right.
func ReadContents(ctx context.Context, c *client.Client) (Contents, error) {
	return readContentsBy(ctx, c, readWhole)
}

func readContentsBy(ctx context.Context, c *client.Client, read func(context.Context, *client.Client, string) (Stream, error)) (all Contents, _ error) {
	for _, name := range ArchivedStreams {
		stream, err := read(ctx, c, name)
		if err != nil {
			return all, err
		}
		all.Streams = append(all.Streams, stream)
	}
	listed, listErr := c.ListStreams(ctx, "", "", 0)
	for _, s := range listed.Streams {
		all.Listed = append(all.Listed, s.Name)
	}
	values, valuesErr := c.Values(ctx, "")
	for _, v := range values {
		all.Values = append(all.Values, Value{v.Key, string(v.Data), v.Revision})
	}
	fences, fencesErr := c.Fences(ctx, "")
	for _, f := range fences {
		all.Fences = append(all.Fences, Fence{f.Name, f.Lock, f.OfCursor, f.Token})
	}
	namespaces, namespacesErr := c.Namespaces(ctx, "")
	for _, n := range namespaces {
		all.Namespaces = append(all.Namespaces, Namespace{n.Prefix, n.WhenFull.String(), n.Forever, n.RetentionMs, n.QuotaBytes, n.Rate})
	}
	groups, groupsErr := c.Groups(ctx, "")
	for _, g := range groups {
		parked, err := c.Parked(ctx, g.Name, client.ParkedFilter{})
		if err != nil {
			return all, err
		}
		state := GroupState{Name: g.Name, Streams: g.Streams, ParkAfter: g.ParkAfter}
		for _, p := range parked {
			state.Parked = append(state.Parked, p.Stream+": "+p.Error)
		}
		all.Groups = append(all.Groups, state)
	}
	return all, errors.Join(listErr, valuesErr, fencesErr, namespacesErr, groupsErr)
}

func readWhole(ctx context.Context, c *client.Client, name string) (Stream, error) {
	last, err := c.ReadLast(ctx, name, 1, 0)
	stream := Stream{Name: name, Last: last.Last}
	for after, more := client.Cursor(""), true; more && err == nil; {
		var page client.Page
		page, err = c.Read(ctx, name, client.ReadOptions{After: after})
		for _, e := range page.Events {
			stream.Events = append(stream.Events, Event{e.Offset, string(e.Data), e.UnixMs(), e.Headers})
		}
		stream.StartMayBeTrimmed = stream.StartMayBeTrimmed || page.StartMayBeTrimmed
		after, more = page.Cursor(), page.More
	}
	return stream, err
}
