// Package operator has the calls that run a Tideline cluster, as opposed to using it: founding, changes of
// members, upgrades, recovery, and the steps of a backup and a restore. The commands are built on it.
//
//	err := operator.New(c).Drain(ctx, "10.0.0.3:7400")
//
// Deadlines and errors are those of package client, which also has the cluster's status, tokens and namespaces.
package operator

import (
	"context"
	"fmt"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/clientcore"
)

// conflictPatience is how long a refused change is tried again. A node that has just
// stopped may not be missed yet, and the newest map may be on its way to a member.
const conflictPatience = 3 * time.Second

// An Operator makes its calls through a client, with that client's rights. It is safe for concurrent use.
type Operator struct {
	client *client.Client
	calls  plumbing
	// timeOfDay is where new positions go on from, after a loss, a recovery or a restore.
	timeOfDay func() time.Time
}

// New returns an Operator. It is cheap, keeps no state, and lasts as long as c.
func New(c *client.Client) *Operator {
	return &Operator{client: c, calls: client.PlumbingOf(c), timeOfDay: time.Now}
}

// eachShard returns what ask does for every shard, or the first error and nothing else. It adds no deadline.
func eachShard[T any](ctx context.Context, op *Operator, ask func(context.Context, uint32) (T, error)) ([]T, error) {
	answers, err := op.calls.EachShard(ctx, func(ctx context.Context, shard uint32) (any, error) { return ask(ctx, shard) })
	var results []T
	for _, answer := range answers {
		results = append(results, answer.(T))
	}
	return results, err
}

func invalid(format string, args ...any) error {
	return &clientcore.Error{Cause: client.ErrInvalid, Detail: fmt.Sprintf(format, args...)}
}

func marshal(m interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, _ := m.MarshalVT() // It can't fail.
	return encoded
}
