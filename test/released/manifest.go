// Package released checks that today's program opens what released versions wrote.
//
// Each zip file in testdata is a cluster's data directories or a backup, with a Manifest
// of what the version that wrote it read back. make-fixtures.sh made them. It compiles
// this file in the old version's tree, so the file may use only what that client has.
package released

import (
	"context"
	"errors"
	"time"

	"github.com/harborline/tideline/client"
)

// Names of files in a fixture. A cluster's directories are beside them, as localcluster names them.
const (
	ManifestFile = "manifest.json"
	BackupFile   = "backup.tlb"
)

// Shards is the number of shards in every fixture.
const Shards = 4

// InFlightPrefix begins the names of the streams that were being written when a cluster was killed.
const InFlightPrefix = "in-flight/"

// Streams are those that the fixtures have events in.
var Streams = []string{"billing/invoices", "billing/odd-payloads/é", "billing/keyed", "orders/1", "orders/2", "orders/3", "orders/4", "logs"}

// A Manifest says what a fixture holds.
type Manifest struct {
	// Port is the first node's. A data directory opens only at the address that it was written at.
	Port int
	// Tokens has the text of each good token by its name, and Revoked that of one that was revoked.
	Tokens  map[string]string
	Revoked string
	State   State
	Cursors []Cursor
	// PrefixCursor is that of a listing of every service, and PrefixChanges what has happened to them since.
	PrefixCursor  client.Cursor
	PrefixChanges []Record
	// LastEvents has the cursor of the last event of some streams, for conditional appends.
	LastEvents map[string]client.Cursor
	// Keyed are appends by the token "billing" whose data was also their idempotency key.
	Keyed []Record
	// InFlight are the appends that were acknowledged between the reading of State and the kill.
	InFlight []Record
}

// State is all that a client can read.
type State struct {
	// Logs has each shard's records, with the unsure ones. Streams leaves those out.
	Logs         [Shards][]Record
	Streams      map[string][]Record
	Instances    []Instance
	SavedCursors map[string]client.Cursor
	Tokens       []Token
}

// A Cursor is one that the old client gave out for a stream.
type Cursor struct {
	Stream string
	Text   client.Cursor
	// SavedAs is its name, if it was saved in the cluster.
	SavedAs string `json:",omitempty"`
	// Rest is what a read from it gave.
	Rest []Record
}

// Gap is the Type of a Record that stands for lost records. Its Offset is where history goes on.
const Gap = "gap"

// A Record is an event, a change to the registry or a Gap. These types repeat the
// client's, so that a new field there doesn't change what the manifests mean.
type Record struct {
	Type          string
	Shard         uint32
	Epoch, Offset uint64
	Name          string   `json:",omitempty"`
	Data          []byte   `json:",omitempty"`
	Instance      Instance `json:",omitzero"`
	Unsure        bool     `json:",omitempty"`
}

// An Instance is a registration.
type Instance struct {
	Service, Name, Endpoint string
	Incarnation             uint64
	Meta                    map[string]string `json:",omitempty"`
	Draining                bool
	TTL                     time.Duration
}

// A Token is one line of the list of tokens.
type Token struct {
	Name               string
	Serial             uint64
	Read, Write, Admin []string `json:",omitempty"`
}

// RecordOf converts what a read or a watch yielded.
func RecordOf(e client.Event) Record {
	r := Record{Type: e.Type.String(), Shard: e.Shard, Epoch: e.Epoch, Offset: e.Offset, Name: e.Name, Data: e.Data, Unsure: e.Unsure}
	if e.Instance != nil {
		r.Instance = instanceOf(*e.Instance)
	}
	return r
}

// Acked returns the record that an acknowledged append of one event has stored.
func Acked(stream string, data []byte, ack client.Ack) Record {
	return Record{Type: client.Appended.String(), Shard: ack.Shard, Epoch: ack.Epoch, Offset: ack.Offset, Name: stream, Data: data}
}

func instanceOf(in client.Instance) Instance {
	return Instance{in.Service, in.Name, in.Endpoint, in.Incarnation, in.Meta, in.Draining, in.TTL}
}

// ReadState reads everything, through a client that has every right.
func ReadState(ctx context.Context, c *client.Client) (s State, err error) {
	for shard := range uint32(Shards) {
		s.Logs[shard], err = readPages("", func(after client.Cursor) (client.Page, error) {
			return c.ReadShard(ctx, shard, client.ReadOptions{After: after, IncludeUnsure: true})
		})
		if err != nil {
			return s, err
		}
	}
	s.Streams = map[string][]Record{}
	for _, stream := range Streams {
		if s.Streams[stream], err = ReadStream(ctx, c, stream, ""); err != nil {
			return s, err
		}
	}
	listing, err := c.DiscoverPrefix(ctx, "", client.DiscoverOptions{})
	if err != nil {
		return s, err
	}
	for _, in := range listing.Instances {
		s.Instances = append(s.Instances, instanceOf(in))
	}
	if s.Tokens, err = ReadTokens(ctx, c); err != nil {
		return s, err
	}
	s.SavedCursors, err = c.SavedCursors(ctx)
	return s, err
}

// ReadTokens lists the tokens.
func ReadTokens(ctx context.Context, c *client.Client) (all []Token, _ error) {
	tokens, err := c.Tokens(ctx)
	for _, t := range tokens {
		all = append(all, Token{t.Name, uint64(t.Serial), t.Read, t.Write, t.Admin})
	}
	return all, err
}

// ReadStream reads a stream from a cursor to its end.
func ReadStream(ctx context.Context, c *client.Client, stream string, after client.Cursor) ([]Record, error) {
	return readPages(after, func(after client.Cursor) (client.Page, error) {
		return c.Read(ctx, stream, client.ReadOptions{After: after})
	})
}

func readPages(after client.Cursor, read func(client.Cursor) (client.Page, error)) (records []Record, err error) {
	for {
		page, err := read(after)
		if gap, ok := errors.AsType[*client.GapError](err); ok && errors.Is(err, client.ErrLost) {
			records, after = append(records, Record{Type: Gap, Shard: gap.Shard, Offset: gap.Next}), gap.Resume
			continue
		}
		if err != nil {
			return nil, err
		}
		for _, e := range page.Events {
			records = append(records, RecordOf(e))
		}
		if !page.More {
			return records, nil
		}
		after = page.Cursor()
	}
}
