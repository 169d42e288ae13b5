package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim/memdisk"
)

// maxNodes bounds the machines of a simulation.
const maxNodes = 24

// A Node is one machine: an address and a disk, and at times a process.
type Node struct {
	Addr string
	// Disk may be damaged at any time, and swapped while the node is down: for
	// an earlier Disk.Clone(), or for new(memdisk.Image), which is empty.
	Disk *memdisk.Image
	// Volume is the room that Disk has. It may be changed at any time.
	Volume memdisk.Volume
	// SyncTime is added to every operation of the disk that has something to sync.
	SyncTime time.Duration
	// Busy is the time that its processes have spent working, if its CPU is finite.
	Busy time.Duration
	// Packets counts those that it has been sent, if they are rationed.
	Packets int
	// RanOut counts the times that a write had to wait for room.
	RanOut int
	// ReadTime is added to each read of its disk.
	ReadTime time.Duration
	// HandshakeLag and TenantLags are how far it takes itself to be behind on TLS handshakes, and on each tenant's renewals.
	HandshakeLag time.Duration
	TenantLags   map[access.Tenant]time.Duration
	// SlowSkims makes a search take a read of its disk for each epoch, as it may if they are large.
	SlowSkims bool
	// ClockError is how far its time of day is ahead. It may be changed at any time.
	ClockError time.Duration
	// Searches counts the reads of its disk that had a filter.
	Searches int
	// Bucket is the archive for the next Start, or nil, and Local is that flag.
	Bucket *Bucket
	Local  time.Duration
	// Join is the flag for the next Start.
	Join []string
	// Err is why the last process stopped by itself, if it did.
	Err error

	cluster    *Cluster
	index      int
	zone       string
	speed      float64 // Of a finite CPU, where 1 is the average.
	size       float64 // The part of speed that ScaleCPU has set.
	process    *process
	identities []shardmap.NodeID
	// powered machines refuse connections while no process runs. Others are silent.
	powered        bool
	stoppedCleanly bool
	// stopInDoubt is set if some running node may have missed its farewell, or the refusals since.
	stopInDoubt bool

	lastArrival [maxNodes][peer.Lanes]time.Duration // Of what it has sent to each node.
	outflows    [maxNodes]peer.Outflow
	held        [maxNodes][peer.Lanes]bool // Whether the last envelope on each connection was.
	// in and out are its link, and lanes its connections to each node, if the rate is limited.
	in, out wire
	lanes   [maxNodes][peer.Lanes]path
	ration  ration

	diskStalled bool
	diskDelay   time.Duration
}

func (c *Cluster) newNode() *Node {
	address := func(index int) string { return fmt.Sprintf("n%d:7400", index+1) }
	n := &Node{Addr: address(len(c.Nodes)), Disk: new(memdisk.Image), cluster: c, index: len(c.Nodes)}
	n.SetLinkRate(c.config.LinkRate)
	n.Bucket, n.Local = c.Bucket, c.config.Local
	n.Volume = memdisk.Volume{Capacity: c.config.Capacity, MaxBytes: c.config.MaxBytes, PackRecords: c.config.PackRecords}
	for i := range c.config.Nodes {
		n.Join = append(n.Join, address(i))
	}
	if c.config.Zones > 0 {
		n.zone = fmt.Sprint("zone", n.index%c.config.Zones)
	}
	if c.config.FiniteCPU {
		n.varySpeed()
	}
	c.Nodes = append(c.Nodes, n)
	return n
}

func (n *Node) String() string { return fmt.Sprint("n", n.index+1) }

// Zone returns the node's zone, or "".
func (n *Node) Zone() string { return n.zone }

// SetZone changes the flag for the next Start.
func (n *Node) SetZone(zone string) { n.zone = zone }

// MoveDiskTo crashes both machines, and gives this one's disk to the other. This one gets an empty disk, and stays down.
func (n *Node) MoveDiskTo(to *Node) {
	to.Crash()
	to.Disk, to.zone, to.identities, n.identities = n.Disk, n.zone, append(to.identities, n.identities...), nil
	n.Wipe()
}

// ID returns the identity on the node's disk, or 0.
func (n *Node) ID() shardmap.NodeID { return shardmap.NodeID(n.Disk.Identity().Node) }

// Running reports whether the node has a process, paused or not.
func (n *Node) Running() bool { return n.process != nil }

// Paused reports whether the node has a process that is paused.
func (n *Node) Paused() bool { return n.process != nil && n.process.paused }

// Status returns what a running node would tell an operator.
func (n *Node) Status() *api.NodeStatus { return n.process.node.Status() }

// GroupStreams returns how many streams the node keeps in memory for consumer groups.
func (n *Node) GroupStreams() int { return n.process.node.GroupStreams() }

// Spacing returns the time that a running node has its clients leave between their packets.
func (n *Node) Spacing() time.Duration { return n.process.node.Spacing() }

// InTouch reports whether the node's pipelines would keep callers that have no work.
func (n *Node) InTouch() bool { return n.Reach().InTouch() }

// Reach returns what the node can do for callers that send it all their work.
func (n *Node) Reach() node.Reach { return n.process.node.Reach() }

// Vouching returns what `tideline vouch` would send to a running node now.
func (n *Node) Vouching() *api.Admin { return &api.Admin{VouchForBoot: n.Status().Boot} }

// Map returns a running node's map, or nil if it has none.
func (n *Node) Map() *shardmap.Map { return n.process.node.Map() }

// Applied returns the offset that the running node's state of a shard is at.
func (n *Node) Applied(shard record.ShardID) record.Offset { return n.process.node.Applied(shard) }

// Start starts a process, unless one runs.
func (n *Node) Start() {
	if n.Running() {
		return
	}
	if n.Disk.Superseded != nil {
		n.Err = n.Disk.Superseded
		return
	}
	if !n.stoppedCleanly && len(n.identities) > 0 {
		n.cluster.disturb()
	}
	for _, other := range n.cluster.Nodes {
		other.stopInDoubt = other != n && !other.Running()
	}
	n.powered, n.stoppedCleanly, n.Err = true, false, nil
	n.process = newProcess(n)
	if !slices.Contains(n.identities, n.ID()) {
		n.identities = append(n.identities, n.ID())
	}
	n.cluster.Tracef("%v starts with disk %x", n, n.ID())
	n.cluster.pumpLinks()
}

// Crash cuts the node's power. Unsynced writes are lost, and nobody is told.
func (n *Node) Crash() {
	n.cluster.disturb()
	n.powered = false
	n.end("crashes")
	n.Disk.LoseNote()
}

// Kill is like Crash, but the machine closes the process's connections, and keeps the disk's note.
func (n *Node) Kill() {
	n.cluster.disturb()
	n.end("is killed")
	if n.cluster.config.NoProofs {
		n.Disk.LoseNote()
	}
}

// FailSync stops the node as a failed sync does.
func (n *Node) FailSync() {
	n.Kill()
	n.Disk.LoseNote()
}

// Restart kills the node and starts it again at once.
func (n *Node) Restart() {
	n.Kill()
	n.Start()
}

// Reboot is Restart for a machine that loses its memory too, so the node can't prove its disk.
func (n *Node) Reboot() {
	n.Kill()
	n.Disk.LoseNote()
	n.Start()
}

// Wipe crashes the node and gives it an empty disk.
func (n *Node) Wipe() {
	n.Crash()
	n.Disk = new(memdisk.Image)
}

// Terminate is SIGTERM: the node hands over and then exits. It doesn't wait.
func (n *Node) Terminate() {
	p := n.process
	if p == nil {
		return
	}
	n.cluster.Tracef("%v is told to stop", n)
	p.input(func() {
		p.leaving = true
		p.node.Leave()
	})
	n.cluster.After(timing.LeaveLimit, func() {
		if n.process == p {
			n.Kill()
		}
	})
}

// Stop terminates the node and waits until it has exited.
func (n *Node) Stop() {
	n.Terminate()
	n.cluster.RunUntil(Patience, func() bool { return !n.Running() })
}

func (n *Node) end(how string) {
	p, c := n.process, n.cluster
	if p == nil {
		return
	}
	c.Tracef("%v %s", n, how)
	n.process = nil
	if c.Weather.Torn {
		p.disk.Tear(c.Rand)
	}
	if n.powered {
		for _, other := range c.Others(n) {
			c.refuse(n, other)
		}
	}
	c.pumpLinks()
}

// Pause freezes the process. Its clock and its disk go on, and its inputs wait.
func (n *Node) Pause() {
	if n.Running() {
		n.cluster.Tracef("%v is paused", n)
		n.cluster.disturb()
		n.process.pause()
	}
}

// Resume ends a Pause.
func (n *Node) Resume() {
	if n.Paused() {
		n.cluster.Tracef("%v resumes", n)
		n.process.resume()
		n.cluster.pumpLinks()
	}
}

// Overload makes the process fall behind on reading its clients: their requests wait
// until CatchUp. It still hears other nodes, whose links a real node reads first.
func (n *Node) Overload() {
	if n.Running() && !n.Overloaded() {
		n.cluster.Tracef("%v stops reading its clients", n)
		n.cluster.disturb()
		n.process.overloadedAt = n.cluster.Now()
	}
}

// Overloaded reports whether the node has a process that is behind on reading its clients.
func (n *Node) Overloaded() bool { return n.Running() && n.process.overloadedAt != 0 }

// CatchUp ends an Overload.
func (n *Node) CatchUp() {
	if n.Overloaded() {
		n.cluster.Tracef("%v reads its clients again", n)
		n.process.overloadedAt = 0
		n.cluster.pumpLinks()
	}
}

// StallDisk makes every disk operation wait for ResumeDisk, in later boots too.
func (n *Node) StallDisk() {
	n.cluster.Tracef("%v's disk stalls", n)
	n.cluster.disturb()
	n.diskStalled = true
}

// SlowDisk adds up to d to every disk operation.
func (n *Node) SlowDisk(d time.Duration) {
	n.cluster.Tracef("%v's disk slows by %v", n, d)
	n.diskDelay = d
}

// FillDisk has another program take the disk's free room, and half of its reserve.
func (n *Node) FillDisk() { n.TakeRoom(n.Volume.Reserve() / 2) }

// TakeRoom has another program take all but so many bytes of the disk's free room.
func (n *Node) TakeRoom(leave uint64) {
	n.cluster.Tracef("%v's disk fills, but for %d bytes", n, leave)
	n.cluster.disturb()
	free := n.Volume.Free(n.Disk)
	n.Volume.Foreign += free - min(free, leave)
}

// ResumeDisk ends StallDisk, SlowDisk, FillDisk and TakeRoom.
func (n *Node) ResumeDisk() {
	n.cluster.Tracef("%v's disk is well", n)
	n.diskStalled, n.diskDelay, n.Volume.Foreign = false, 0, 0
	if p := n.process; p != nil {
		p.unstall()
	}
}
