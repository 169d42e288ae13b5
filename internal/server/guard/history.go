package guard

import (
	"fmt"
	"strconv"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Nodes that a recovery gave up may still serve, and the later history never gets what they acknowledge. So answers name
// their history, and a caller sends the latest back: see ONE HISTORY in api/tideline.proto. The name stops no node
// and only refuses the call that has it, so it needs no proof.

var (
	errOtherHistory = status.Error(codes.Unavailable,
		"the node is not in the history that this client has used, nor in a later one: call another, or restart the client if that history has been given up")
	errHistoryChanged = status.Error(codes.Unavailable, "the cluster has been recovered or moved, and goes on as a new history: call again")
)

// AdmitHistory fails unless a call's api.HistoryHeader is empty, or names the node's history or an ancestor.
// It returns that history's id. Its errors have gRPC codes.
func (g *Guard) AdmitHistory(name string) (uint64, error) {
	if name == "" {
		return 0, nil
	}
	_, digits, _ := strings.Cut(strings.TrimSpace(name), "-")
	id, err := strconv.ParseUint(digits, 16, 64)
	if err != nil || len(digits) != 16 {
		return 0, status.Errorf(codes.InvalidArgument, "invalid tideline-history %.64q: send one value as an answer gave it, or none", name)
	}
	if m := g.Map(); m == nil || !m.Includes(id) {
		return 0, errOtherHistory
	}
	return id, nil
}

// LaterHistory returns the api.HistoryHeader of an answer to a call that has named a history, or "" if it needs none.
// Names sort by the number of recoveries and moves that led to them, so that answers may be heeded in any order.
func (g *Guard) LaterHistory(named uint64) string {
	name, _ := g.historyAfter(named)
	return name
}

// historyAfter is LaterHistory that also returns the id of the node's history.
func (g *Guard) historyAfter(named uint64) (name string, id uint64) {
	m := g.Map()
	if m == nil || m.History() == named {
		return "", named
	}
	return fmt.Sprintf("%06d-%016x", len(m.Histories), m.History()), m.History()
}
