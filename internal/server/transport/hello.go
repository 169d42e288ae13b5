package transport

import (
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/harborline/tideline/internal/protocol/peer"
)

// PeerPreamble is how a link from another node begins.
const PeerPreamble = "TLPEER "

const (
	welcome      = "OK"
	maxLineBytes = 512
)

// errTurnedAway wraps the reason that a node gave for refusing a link.
var errTurnedAway = errors.New("the peer refused the link")

// A hello is the line that opens a link.
type hello struct {
	lane peer.Lane
	from string
}

func (h hello) String() string {
	return fmt.Sprintf("%s%d-%d %d %s", PeerPreamble, peer.OldestVersion, peer.Version, h.lane, h.from)
}

// parseHello's errors are written for the operator of the dialling node.
func parseHello(line string) (hello, error) {
	rest, ok := strings.CutPrefix(line, PeerPreamble)
	fields := strings.Split(rest, " ")
	// The versions come first, because another release may have other fields.
	if ok && !sharesAVersion(fields[0]) {
		return hello{}, fmt.Errorf("peer protocol version %.16q is unknown to a node that speaks versions %d to %d, so the two releases can't run side by side:"+
			" stop the nodes of the older one, and start them with the newer binary", fields[0], peer.OldestVersion, peer.Version)
	}
	if !ok || len(fields) < 3 || fields[2] == "" { // A later release may add fields.
		return hello{}, errors.New("malformed greeting")
	}
	lane, err := strconv.ParseUint(fields[1], 10, 8)
	if err != nil || peer.Lane(lane) >= peer.Lanes {
		return hello{}, fmt.Errorf("unknown lane %.16q", fields[1])
	}
	return hello{lane: peer.Lane(lane), from: fields[2]}, nil
}

// sharesAVersion reports whether a range such as "13-15" overlaps this release's.
func sharesAVersion(versions string) bool {
	var oldest, newest int
	_, err := fmt.Sscanf(versions, "%d-%d", &oldest, &newest)
	return err == nil && max(oldest, peer.OldestVersion) <= min(newest, peer.Version)
}

// greet is the dialling side of the opening. It returns the address that the other node advertises.
func greet(conn net.Conn, h hello) (reached string, err error) {
	conn.SetDeadline(time.Now().Add(dialTimeout))
	defer conn.SetDeadline(time.Time{})
	if _, err := fmt.Fprintln(conn, h); err != nil {
		return "", err
	}
	answer, err := readLine(conn)
	if err != nil {
		return "", err
	}
	if answer != welcome {
		return "", fmt.Errorf("%w: %s", errTurnedAway, answer)
	}
	return readLine(conn)
}

// readLine reads a byte at a time, so as to take nothing beyond the newline.
func readLine(r io.Reader) (string, error) {
	var line [maxLineBytes]byte
	for n := range line {
		if _, err := io.ReadFull(r, line[n:n+1]); err != nil {
			return "", err
		}
		if line[n] == '\n' {
			return string(line[:n]), nil
		}
	}
	return "", fmt.Errorf("no newline in the first %d bytes", maxLineBytes)
}
