package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/harborline/tideline/api"
)

// A group's members are in one shard, and its definition is in another. So that no generation ends under a member:
//
//	a member:               registers,                  overtakes resets and deletions,  checks the generation
//	a reset or a deletion:  sees the definition's shard, finds no members,               writes unless overtaken since
//
// A member that was not found either overtakes the write, or learns of it before it takes an event.

var errGroupReplaced = errors.New("has been reset or deleted")

// seeGeneration is seeGroup for one that is known. It fails with ErrConflict and errGroupReplaced if that has ended.
func (c *Client) seeGeneration(ctx context.Context, g *api.GroupDefinition) (seen uint64, _ error) {
	now, seen, err := c.seeGroup(ctx, g.Name)
	if errors.Is(err, ErrNoGroup) || err == nil && (now.Generation != g.Generation || now.Streams != g.Streams) {
		err = fmt.Errorf("%w: the group %q %w", ErrConflict, g.Name, errGroupReplaced)
	}
	return seen, err
}

// holdGeneration is for a member that has just registered.
func (c *Client) holdGeneration(ctx context.Context, g *api.GroupDefinition) error {
	_, err := c.Command(ctx, api.OpUpdateGroup, g.Name, marshal(&api.GroupDefinition{Streams: g.Streams, Generation: api.JoinedGeneration}))
	if errors.Is(err, ErrConflict) {
		_, err = c.seeGeneration(ctx, g)
	}
	return err
}

// endGeneration resets or deletes a group, unless it has members.
func (c *Client) endGeneration(ctx context.Context, operation string, g *api.GroupDefinition) (Ack, error) {
	relayed := c.origin.Relays() // Then the gateway's caller has seen the shard, and tries again.
	for attempt := c; ; {
		seen, err := c.seeGeneration(ctx, g)
		if err != nil {
			return Ack{}, err
		}
		if members, err := c.members(ctx, g); err != nil {
			return Ack{}, err
		} else if len(members) > 0 {
			return Ack{}, fmt.Errorf("%w: the group %q has %d members: stop them first, and wait out the TTL of any that died", ErrConflict, g.Name, len(members))
		}
		if !relayed {
			attempt = c.havingSeen(&seen)
		}
		if ack, err := attempt.Command(ctx, operation, g.Name, marshal(g)); relayed || !errors.Is(err, ErrConflict) {
			return ack, err
		}
	}
}
