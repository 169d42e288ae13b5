package workload

import (
	"encoding/json"
	"fmt"
	"strconv"
	"time"
)

// An Event is something that happens during the run.
type Event struct {
	At  Duration `json:"at"` // From the end of warm-up.
	Do  Action   `json:"do"`
	For Duration `json:"for,omitempty"` // 0 if the event has no end.

	Node   Node     `json:"node,omitempty"`
	Zone   *int     `json:"zone,omitempty"` // In place of Node, or of the Share of machines.
	Peer   Node     `json:"peer,omitempty"`
	Disk   Disk     `json:"disk,omitempty"` // Parse makes it DiskSame for a kill that has none.
	From   Side     `json:"from,omitempty"` // Parse makes it FromAll for an isolate that has none.
	OneWay bool     `json:"one_way,omitempty"`
	Delay  Duration `json:"delay,omitempty"`
	Period Duration `json:"period,omitempty"`

	Share     float64 `json:"share,omitempty"`
	Factor    float64 `json:"factor,omitempty"`
	OverBytes int     `json:"over_bytes,omitempty"`
}

// End is when the event is over, from the end of warm-up.
func (e Event) End() time.Duration { return e.At.D() + e.For.D() }

// An Action is what an event does.
type Action string

// Actions on nodes.
const (
	Kill        Action = "kill"
	Stop        Action = "stop"
	Pause       Action = "pause"
	Isolate     Action = "isolate"
	CutLink     Action = "cut_link"
	LosePackets Action = "lose_packets"
	SlowDisk    Action = "slow_disk"
	Throttle    Action = "throttle"
	FillDisk    Action = "fill_disk"
	AddNode     Action = "add_node"
	RemoveNode  Action = "remove_node"
)

// Actions on clients.
const (
	CutWatchers Action = "cut_watchers"
	CutMachines Action = "cut_machines"
	CutHolders  Action = "cut_holders"
	Burst       Action = "burst"
	Shift       Action = "shift"
)

// OnClients reports whether the load generator carries out the action itself.
func (a Action) OnClients() bool {
	return a == CutWatchers || a == CutMachines || a == CutHolders || a == Burst || a == Shift
}

// Disk is what a killed node finds when it restarts.
type Disk string

// The states of a disk.
const (
	DiskSame     Disk = "same"
	DiskEmpty    Disk = "empty"
	DiskOld      Disk = "old"
	DiskPowerCut Disk = "power_cut"
	DiskCorrupt  Disk = "corrupt"
)

// Side is whom an isolated node loses.
type Side string

// The sides.
const (
	FromAll     Side = "all"
	FromPeers   Side = "peers"
	FromClients Side = "clients"
)

// Node names the target of an event: a constant below, or an index in decimal.
// It is empty if the event names none.
type Node string

// Targets that are resolved when the event fires.
const (
	Busiest Node = "busiest"
	Leader  Node = "leader"
	All     Node = "all"
)

// NodeAt names the node with this index.
func NodeAt(index int) Node { return Node(strconv.Itoa(index)) }

// Index returns the node's index, if it was named by one.
func (n Node) Index() (index int, ok bool) {
	index, err := strconv.Atoi(string(n))
	return index, err == nil
}

// MarshalJSON implements json.Marshaler.
func (n Node) MarshalJSON() ([]byte, error) {
	if index, ok := n.Index(); ok {
		return json.Marshal(index)
	}
	return json.Marshal(string(n))
}

// UnmarshalJSON implements json.Unmarshaler.
func (n *Node) UnmarshalJSON(data []byte) error {
	if index, err := strconv.Atoi(string(data)); err == nil && index >= 0 {
		*n = NodeAt(index)
		return nil
	}
	for _, name := range []Node{Busiest, Leader, All} {
		if string(data) == strconv.Quote(string(name)) {
			*n = name
			return nil
		}
	}
	return fmt.Errorf(`node %s: use an index from 0, "busiest", "leader" or "all"`, data)
}
