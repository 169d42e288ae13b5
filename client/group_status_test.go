package client_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/clientcore"
)

// A resettingNode has a group whose generations before the third end as soon as they have been looked up.
type resettingNode struct {
	distantNode
	// generations are what the look-ups find in turn, and the last from then on. 0 is no group.
	generations []uint64
}

func (n *resettingNode) Send(r *api.Request) {
	switch command := r.Lookup.GetCommand(); command.GetOperation() {
	case api.OpGetGroup:
		n.group = nil
		if generation := n.generations[0]; generation != 0 {
			n.group = must((&api.GroupDefinition{Name: "g", Generation: generation}).MarshalVT())
		}
		if len(n.generations) > 1 {
			n.generations = n.generations[1:]
		}
	case api.OpGroupLag:
		ref := new(api.GroupRef)
		if must(0, ref.UnmarshalVT(command.Args)); ref.Generation < 3 {
			n.answer(&api.Response{Id: r.Id, Code: api.Code_CONFLICT})
			return
		}
	}
	n.distantNode.Send(r)
}

func TestGroupsAreListedThoughOneIsResetOrDeletedMeanwhile(t *testing.T) {
	for name, test := range map[string]struct {
		generations []uint64
		listed      int
		err         error
	}{
		"reset twice":           {generations: []uint64{1, 2, 3}, listed: 10},
		"deleted":               {generations: []uint64{1, 0, 3}, listed: 9},
		"a conflict that stays": {generations: []uint64{1}, err: client.ErrConflict},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := must(client.NewLocal(client.Config{Addrs: []string{"node:1"}, Timeout: time.Minute}, func() clientcore.LocalConn {
					return &resettingNode{distantNode{answers: make(chan *api.Response), closed: make(chan struct{})}, test.generations}
				}))
				defer c.Close()
				if all, err := c.GroupStatuses(t.Context(), ""); len(all) != test.listed || !errors.Is(err, test.err) {
					t.Errorf("it listed %d groups, with the error %v", len(all), err)
				}
			})
		})
	}
}
