package load

import (
	"errors"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/lab/bench/history"
)

// names turns topics into the names that the cluster sees, and back. Streams are
// "stream-7", and services "gateway/7", after the namespace.
type names struct {
	streams string   // The prefix of all streams.
	groups  []string // The prefix of each group.
}

func newNames(p *Plan) *names {
	n := &names{streams: p.Namespace + "stream-"}
	for _, g := range p.Workload.Registrations {
		n.groups = append(n.groups, p.Namespace+g.Name+"/")
	}
	return n
}

// of returns the name of a stream or a service, or the prefix of a group.
func (n *names) of(t history.Topic) string {
	switch {
	case t.IsStream():
		return n.streams + strconv.Itoa(t.Index())
	case t.IsService():
		return n.groups[t.GroupIndex()] + strconv.Itoa(t.Index())
	}
	return n.groups[t.GroupIndex()]
}

func (n *names) stream(name string) history.Topic {
	if index, ok := indexAfter(name, n.streams); ok {
		return history.Stream(index)
	}
	return history.Foreign
}

func (n *names) service(name string) history.Topic {
	for group, prefix := range n.groups {
		if index, ok := indexAfter(name, prefix); ok {
			return history.Service(group, index)
		}
	}
	return history.Foreign
}

func indexAfter(name, prefix string) (int, bool) {
	digits, ok := strings.CutPrefix(name, prefix)
	if !ok {
		return 0, false
	}
	index, err := strconv.Atoi(digits)
	return index, err == nil
}

// describe fills in the record of an entry that a reader got.
func (n *names) describe(r *history.Record, e *client.Event) {
	r.Op, r.Shard, r.Epoch, r.Offset = history.Entry, e.Shard, e.Epoch, e.Offset
	if e.Type == client.Appended {
		r.Kind, r.Topic, r.Hash = history.Event, n.stream(e.Name), xxhash.Sum64(e.Data)
		return
	}
	r.Topic, r.Incarnation, r.Hash = n.service(e.Name), e.Instance.Incarnation, e.Instance.Incarnation
	switch e.Type {
	case client.Registered:
		r.Kind, r.Hash = history.Registered, hashInstance(e.Instance)
	case client.Updated:
		if r.Kind = history.Revived; e.Instance.Unheard {
			r.Kind = history.Marked
		}
	case client.Deregistered:
		r.Kind = history.Deregistered
	case client.Expired:
		r.Kind = history.Expired
	}
}

// describeListing fills in the record of a look-up or a snapshot.
func describeListing(r *history.Record, instances []client.Instance) {
	r.Members = make([]uint64, len(instances))
	for i := range instances {
		if instances[i].Unheard {
			r.Unheard++
			r.Members[len(instances)-r.Unheard] = instances[i].Incarnation
		} else {
			r.Members[i-r.Unheard] = instances[i].Incarnation
		}
		r.Hash += hashInstance(&instances[i])
	}
}

// hashInstance covers all of a registration but its incarnation, which its sender doesn't know.
func hashInstance(in *client.Instance) uint64 {
	hash := uint64(in.TTL.Milliseconds())<<8 | uint64(len(in.Meta))<<1
	if in.Draining {
		hash++
	}
	for _, field := range [...]string{in.Service, in.Name, in.Endpoint, in.Meta[metaKey]} {
		hash = hash*31 + xxhash.Sum64String(field)
	}
	return hash
}

// describeAck fills in how a write ended.
func describeAck(r *history.Record, ack client.Ack, err error) {
	if r.Outcome = outcomeOf(err); err != nil {
		r.Text = err.Error()
		return
	}
	r.Shard, r.Epoch, r.Offset = ack.Shard, ack.Epoch, ack.Offset
	r.Node, r.Boot = history.NodeID(ack.Writer), ack.WriterBoot
}

func outcomeOf(err error) history.Outcome {
	switch {
	case err == nil:
		return history.Acked
	case errors.Is(err, client.ErrOutcomeUnknown):
		return history.Unknown
	case errors.Is(err, client.ErrNoLease), errors.Is(err, client.ErrReplaced):
		return history.NoLease
	case errors.Is(err, client.ErrRefused):
		return history.Refused
	}
	return history.Unknown
}
