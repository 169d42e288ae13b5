package api

// What NodeSummary.RepairLimitedBy may be.
const (
	// RepairLimitPeers is the other nodes' disks, and the links to them.
	RepairLimitPeers = "peers"
	// RepairLimitDisk is the node's own disk, and the CPU that checks what it is given.
	RepairLimitDisk = "disk"
	// RepairLimitAppends means that repair gives way, so that appends don't wait for a link or a CPU.
	RepairLimitAppends = "appends"
	// RepairLimitRate is the operator's --repair-rate.
	RepairLimitRate = "repair_rate"
	// RepairLimitRoom means that repair waits for room on the node's disk.
	RepairLimitRoom = "room"
)

// RepairLimits lists them all.
var RepairLimits = [...]string{RepairLimitPeers, RepairLimitDisk, RepairLimitAppends, RepairLimitRate, RepairLimitRoom}
