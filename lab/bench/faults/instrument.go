package faults

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"

	"github.com/harborline/tideline/internal/server"
	"github.com/harborline/tideline/lab/bench/faults/baddisk"
	"github.com/harborline/tideline/lab/bench/faults/firewall"
)

// NodeCommand is the hidden subcommand that is `serve` and a call to Instrument.
const NodeCommand = "bench-node"

// The injector's word to its nodes.
const (
	rendezvousVariable = "TIDELINE_BENCH_RENDEZVOUS"
	diskVariable       = "TIDELINE_BENCH_DISK" // A diskMode.
)

// diskMode says how much of a node's use of its disk must be watched.
//
// Any mode but the plain one lets a fault reach the node's files. It is off because it adds to the
// work that is timed, and the injector sets it when the events need it. The gain wasn't measured
// (journal/faults-without-root.md).
type diskMode string

const (
	diskPlain  diskMode = ""
	diskFaulty diskMode = "faulty"
	diskNoted  diskMode = "noted" // Faulty, and ready for a power cut.
)

func undoDir(rendezvous string, host netip.Addr) string {
	return filepath.Join(rendezvous, host.String())
}

// Instrument puts a node's sockets and files at the mercy of the injector that
// started it, for as long as the process lives.
func Instrument(c *server.Config) error {
	rendezvous := os.Getenv(rendezvousVariable)
	listen, err := netip.ParseAddrPort(c.Listen)
	if rendezvous == "" || err != nil {
		return fmt.Errorf("%s is only for the bench to start: use serve", NodeCommand)
	}
	host, mode := listen.Addr(), diskMode(os.Getenv(diskVariable))

	undo := ""
	if mode == diskNoted {
		undo = undoDir(rendezvous, host)
	}
	fs, err := baddisk.New(undo)
	if err != nil {
		return err
	}
	if mode != diskPlain {
		c.FS = fs
	}
	wall := &firewall.Firewall{WholeProcess: true}
	c.Control = wall.Control
	c.LocalAddr = &net.TCPAddr{IP: host.AsSlice()}

	_, err = startAgent(rendezvous, host, func(c conditions) error {
		fs.Set(c.Disk)
		return wall.Drop(c.Drop)
	})
	return err
}
