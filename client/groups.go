package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
)

// ErrNoGroup means that there is no consumer group of that name.
var ErrNoGroup = errors.New("no such group")

// A Group shares the streams under a prefix among its members. See [Client.Consume].
//
// To use one, a token needs the rights to read and write the group's name, and to read the prefix.
type Group struct {
	Name string
	// Streams is the prefix, which may be empty.
	Streams string
	// ParkAfter is how often an event may fail before it is parked, and its stream goes on without it.
	//
	// With 0 it is retried for ever. That is the default because parking gives up the stream's order: set it
	// where a stream must not wait for one bad event (journal/consumer-groups.md).
	ParkAfter int
}

func groupOf(g *api.GroupDefinition) Group {
	return Group{Name: g.Name, Streams: g.Streams, ParkAfter: int(g.ParkAfter)}
}

func checkGroupName(name string) error {
	if err := api.CheckGroupName(name); err != nil {
		return invalid("%v", err)
	}
	return nil
}

func checkParkAfter(failures int) error {
	if failures < 0 || failures > math.MaxInt32 {
		return invalid("parking after %d failures: use 1 to %d, or 0 for never", failures, math.MaxInt32)
	}
	return nil
}

// CreateGroup creates a group, unless it exists. It fails with ErrConflict if that one has other
// Streams, or another ParkAfter than a g.ParkAfter above 0. A member that joins does the same.
// It returns once the start is fixed.
func (c *Client) CreateGroup(ctx context.Context, g Group, start Start) error {
	_, err := c.EnsureGroup(ctx, g, start)
	return err
}

// EnsureGroup is CreateGroup, and says whether it made the group. One that exists keeps its place, whatever start is.
func (c *Client) EnsureGroup(ctx context.Context, g Group, start Start) (created bool, _ error) {
	ctx, cancel := c.boundUnless(ctx, start.searches())
	defer cancel()
	c, err := c.prepaid(ctx)
	if err != nil {
		return false, err
	}
	defined, created, err := c.ensureGroup(ctx, g, start, true)
	if err == nil && !created {
		// An earlier call may have failed before the shards began, and they would then miss what retention removes.
		_, err = c.lag(ctx, defined)
	}
	return created, err
}

// ensureGroup creates a group, unless it exists. confirm is for a caller that is not a member. It asks for
// the creation even so, and thus overtakes a deletion that was given up.
func (c *Client) ensureGroup(ctx context.Context, want Group, start Start, confirm bool) (_ *api.GroupDefinition, created bool, _ error) {
	if err := cmp.Or(checkPrefix(want.Streams), checkParkAfter(want.ParkAfter)); err != nil {
		return nil, false, err
	}
	g, err := c.findGroup(ctx, want.Name)
	if errors.Is(err, ErrNoGroup) && start.now && !confirm {
		// A member's caller isn't told when the start is fixed, and its appends until then would be skipped.
		return nil, false, invalid("the group %q doesn't exist, and a member can't start one from now:"+
			" create it first, with CreateGroup or `tideline group create --from now`", want.Name)
	}
	if errors.Is(err, ErrNoGroup) || err == nil && confirm && g.Streams == want.Streams {
		g = &api.GroupDefinition{Name: want.Name, Streams: want.Streams, ParkAfter: uint32(want.ParkAfter)}
		err = c.createGroup(ctx, g, start)
		if created = err == nil; errors.Is(err, ErrConflict) {
			g, err = c.groupInTheWay(ctx, want.Name, err)
		}
	}
	switch {
	case err != nil:
	case g.Streams != want.Streams:
		err = fmt.Errorf("%w: the group %q consumes the streams under %q: use another name, or delete it", ErrConflict, g.Name, g.Streams)
	case want.ParkAfter != 0 && int(g.ParkAfter) != want.ParkAfter:
		err = fmt.Errorf("%w: the group %q exists, and doesn't park after %d failures: change that setting first", ErrConflict, g.Name, want.ParkAfter)
	}
	return g, created, err
}

// groupInTheWay returns the group that a creation has conflicted with. If there is none, a gateway's caller gets the conflict.
func (c *Client) groupInTheWay(ctx context.Context, name string, conflict error) (*api.GroupDefinition, error) {
	g, err := c.findGroup(ctx, name)
	if _, relayed := errors.AsType[*ConflictError](conflict); relayed && errors.Is(err, ErrNoGroup) {
		return nil, conflict
	}
	return g, err
}

func (c *Client) findGroup(ctx context.Context, name string) (*api.GroupDefinition, error) {
	g, _, err := c.seeGroup(ctx, name)
	return g, err
}

// seeGroup is findGroup, and says how far the group's shard had got.
func (c *Client) seeGroup(ctx context.Context, name string) (_ *api.GroupDefinition, seen uint64, _ error) {
	if err := checkGroupName(name); err != nil {
		return nil, 0, err
	}
	deadline, err := c.begin(ctx)
	if err != nil {
		return nil, 0, err
	}
	r := c.lookUp(ctx, deadline, &api.Lookup{Filter: &api.Filter{Name: name}, Command: &api.Command{Operation: api.OpGetGroup}})
	if r.Err == nil && len(r.Response.Result) == 0 {
		r.Err = fmt.Errorf("%w: %q", ErrNoGroup, name)
	}
	g := new(api.GroupDefinition)
	return g, r.Response.GetNext(), cmp.Or(r.Err, g.UnmarshalVT(r.Response.GetResult()))
}

func (c *Client) createGroup(ctx context.Context, g *api.GroupDefinition, start Start) error {
	lag, err := c.startGroup(ctx, g, start, func() (Ack, error) { return c.Command(ctx, api.OpCreateGroup, g.Name, marshal(g)) })
	if err != nil || lag.FullShards == 0 {
		return err
	}
	_, err = c.havingSeen(nil).Command(ctx, api.OpDeleteGroup, g.Name, marshal(g))
	return cmp.Or(err, fmt.Errorf("%w, or for another group: a cluster has %d at most, and a tenant gets half of what others leave", ErrStateFull, api.MaxGroups))
}

// startGroup begins a generation of g by a command that send makes, and sets its number.
func (c *Client) startGroup(ctx context.Context, g *api.GroupDefinition, start Start, send func() (Ack, error)) (_ *api.GroupLag, err error) {
	if g.Start, err = c.offsetsOf(ctx, g.Streams, start); err != nil {
		return nil, err
	}
	g.NewNotBeforeMs = timeToKeep(start.time)
	ack, err := send()
	if err != nil {
		return nil, err
	}
	// This has each shard begin, so that it notices from now on what retention removes.
	g.Generation = ack.Offset + 1
	ref := refTo(g)
	ref.FixesStart = true
	switch lag, err := c.lagOf(ctx, g.Name, ref); {
	case errors.Is(err, ErrConflict): // A later reset or deletion has ended the generation.
		return new(api.GroupLag), nil
	case err != nil: // The command is stored, so this must not pass for a refusal.
		return nil, &clientcore.Error{Outcome: ErrOutcomeUnknown, Cause: err, Detail: "the group is defined, and some shard has yet to begin it"}
	default:
		return lag, nil
	}
}

// ResetGroup has a group start again, and discards its parked events. It fails with ErrConflict while the group has members.
func (c *Client) ResetGroup(ctx context.Context, name string, start Start) error {
	c = c.mending()
	ctx, cancel := c.boundUnless(ctx, start.searches())
	defer cancel()
	g, err := c.findGroup(ctx, name)
	if err == nil {
		c, err = c.prepaid(ctx)
	}
	if err == nil {
		_, err = c.startGroup(ctx, g, start, func() (Ack, error) { return c.endGeneration(ctx, api.OpResetGroup, g) })
	}
	return err
}

// DeleteGroup removes a group and its progress. It fails with ErrConflict while the group has members.
func (c *Client) DeleteGroup(ctx context.Context, name string) error {
	c = c.mending()
	ctx, cancel := c.bound(ctx)
	defer cancel()
	g, err := c.findGroup(ctx, name)
	if err == nil {
		_, err = c.endGeneration(ctx, api.OpDeleteGroup, g)
	}
	return err
}

// SetParkAfter changes a group's ParkAfter, and nothing else. Its members go on.
func (c *Client) SetParkAfter(ctx context.Context, name string, failures int) error {
	c = c.mending()
	ctx, cancel := c.bound(ctx)
	defer cancel()
	g, err := c.findGroup(ctx, name)
	if err = cmp.Or(checkParkAfter(failures), err); err == nil {
		g.ParkAfter = uint32(failures)
		_, err = c.Command(ctx, api.OpUpdateGroup, name, marshal(g))
	}
	return err
}

func (c *Client) members(ctx context.Context, g *api.GroupDefinition) ([]Instance, error) {
	listing, err := c.Discover(ctx, api.MembersOf(g.Name), DiscoverOptions{IncludeUnheard: true})
	return slices.DeleteFunc(listing.Instances, func(in Instance) bool { return api.GenerationOf(in.Meta) != g.Generation }), err
}

// Groups lists the groups whose names start with prefix, in order of name.
func (c *Client) Groups(ctx context.Context, prefix string) (groups []Group, _ error) {
	lists, err := queryEverywhere[api.GroupDefinitions](ctx, c, api.OpListGroups, prefix, nil)
	for _, list := range lists {
		for _, g := range list.Groups {
			groups = append(groups, groupOf(g))
		}
	}
	slices.SortFunc(groups, func(a, b Group) int { return cmp.Compare(a.Name, b.Name) })
	return groups, err
}

// GroupStatus is how a group is doing.
type GroupStatus struct {
	Group
	Members []Instance
	Lag     *api.GroupLag
}

// GroupStatus returns a group's members and its lag.
func (c *Client) GroupStatus(ctx context.Context, name string) (GroupStatus, error) {
	ctx, cancel := c.bound(ctx)
	defer cancel()
	if _, err := c.prepaid(ctx); err != nil {
		return GroupStatus{}, err
	}
	return c.groupStatus(ctx, name)
}

// groupStatus needs the room for its lag to be prepaid.
func (c *Client) groupStatus(ctx context.Context, name string) (status GroupStatus, _ error) {
	for tried := uint64(0); ; {
		g, err := c.findGroup(ctx, name)
		if err != nil {
			return GroupStatus{}, err
		}
		status.Group = groupOf(g)
		if status.Members, err = c.members(ctx, g); err == nil {
			status.Lag, err = c.uncharged().lag(ctx, g)
		}
		// A conflict means that the group has been reset or deleted since it was found.
		if !errors.Is(err, ErrConflict) || g.Generation == tried {
			return status, err
		}
		tried = g.Generation
	}
}

// GroupStatuses returns that of each group whose name starts with prefix, in order of name.
func (c *Client) GroupStatuses(ctx context.Context, prefix string) (all []GroupStatus, _ error) {
	ctx, cancel := c.bound(ctx)
	defer cancel()
	groups, err := c.Groups(ctx, prefix) // Its room serves for each lag too.
	for _, g := range groups {
		switch status, err := c.groupStatus(ctx, g.Name); {
		case err == nil:
			all = append(all, status)
		case !errors.Is(err, ErrNoGroup): // It may have been deleted meanwhile.
			return nil, err
		}
	}
	return all, err
}

func refTo(g *api.GroupDefinition) *api.GroupRef {
	return &api.GroupRef{Generation: g.Generation, Streams: g.Streams}
}

func (c *Client) lag(ctx context.Context, g *api.GroupDefinition) (*api.GroupLag, error) {
	return c.lagOf(ctx, g.Name, refTo(g))
}

func (c *Client) lagOf(ctx context.Context, group string, ref *api.GroupRef) (*api.GroupLag, error) {
	sum := new(api.GroupLag)
	lags, err := queryEverywhere[api.GroupLag](ctx, c, api.OpGroupLag, group, marshal(ref))
	for _, lag := range lags {
		sum.Add(lag)
	}
	return sum, err
}

// A ParkedFilter picks parked events. The zero value picks all.
type ParkedFilter struct {
	Stream string
	// Offset picks one event, and needs Stream.
	Offset *uint64
}

func (c *Client) refToParked(ctx context.Context, group string, f ParkedFilter) ([]byte, error) {
	if f.Offset != nil && f.Stream == "" {
		return nil, invalid("an offset names a parked event only together with its stream")
	}
	g, err := c.findGroup(ctx, group)
	if err != nil {
		return nil, err
	}
	ref := refTo(g)
	ref.Stream, ref.Offset = f.Stream, f.Offset
	return marshal(ref), nil
}

// Parked lists a group's parked events, in order of shard and offset. Their payloads are in the log, for as long as it retains them.
func (c *Client) Parked(ctx context.Context, group string, f ParkedFilter) ([]*api.ParkedEvent, error) {
	ctx, cancel := c.bound(ctx)
	defer cancel()
	ref, err := c.refToParked(ctx, group, f)
	if err != nil {
		return nil, err
	}
	return c.parked(ctx, group, ref)
}

func (c *Client) parked(ctx context.Context, group string, ref []byte) (events []*api.ParkedEvent, _ error) {
	lists, err := queryEverywhere[api.ParkedEvents](ctx, c, api.OpListParked, group, ref)
	for _, list := range lists {
		events = append(events, list.Events...)
	}
	return events, err
}

// RetryParked has parked events delivered again, and returns them. One that fails as often again is parked again.
func (c *Client) RetryParked(ctx context.Context, group string, f ParkedFilter) ([]*api.ParkedEvent, error) {
	return c.unpark(ctx, api.OpRetryParked, group, f)
}

// DiscardParked gives up parked events, and returns them. They stay in their streams.
func (c *Client) DiscardParked(ctx context.Context, group string, f ParkedFilter) ([]*api.ParkedEvent, error) {
	return c.unpark(ctx, api.OpDiscardParked, group, f)
}

func (c *Client) unpark(ctx context.Context, operation, group string, f ParkedFilter) ([]*api.ParkedEvent, error) {
	ctx, cancel := c.bound(ctx)
	defer cancel()
	ref, err := c.refToParked(ctx, group, f)
	if err != nil {
		return nil, err
	}
	events, err := c.parked(ctx, group, ref)
	if err != nil {
		return nil, err
	}
	listed := map[uint32][]uint64{}
	for _, e := range events {
		listed[e.Shard] = append(listed[e.Shard], e.Offset)
	}
	_, err = eachShard(ctx, c, func(ctx context.Context, shard uint32) (_ struct{}, err error) {
		if offsets := listed[shard]; offsets != nil { // Encoded messages merge when they are joined.
			err = c.commandShard(ctx, shard, operation, group, slices.Concat(ref, marshal(&api.GroupRef{Listed: offsets})))
		}
		return struct{}{}, err
	})
	if failure, ok := errors.AsType[*clientcore.Error](err); ok && len(listed) > 1 {
		failure.Outcome = ErrOutcomeUnknown // One shard's refusal says nothing of the others.
	}
	return events, err
}

// shardsAtOnce is within what a node lets its own callers have waiting for shards that are down.
const shardsAtOnce = 16

// eachShard returns what ask does for every shard, or the first error and nothing else.
func eachShard[T any](ctx context.Context, c *Client, ask func(context.Context, uint32) (T, error)) ([]T, error) {
	ctx, cancel := c.bound(ctx)
	defer cancel()
	return eachShardUnbounded(ctx, c, ask)
}

// eachShardUnbounded is eachShard, but adds no deadline for the whole.
func eachShardUnbounded[T any](ctx context.Context, c *Client, ask func(context.Context, uint32) (T, error)) ([]T, error) {
	if err := c.roomForEachShard(ctx); err != nil {
		return nil, err
	}
	results := make([]T, c.cluster.Shards)
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(shardsAtOnce)
	for shard := range results {
		asking.Go(func() (err error) {
			results[shard], err = ask(ctx, uint32(shard))
			return err
		})
	}
	if err := asking.Wait(); err != nil {
		return nil, err
	}
	return results, nil
}

type decodable[T any] interface {
	*T
	UnmarshalVT([]byte) error
}

func queryEverywhere[T any, P decodable[T]](ctx context.Context, c *Client, operation, name string, args []byte) ([]P, error) {
	return eachShard(ctx, c, func(ctx context.Context, shard uint32) (P, error) {
		encoded, err := c.queryShard(ctx, shard, operation, name, args)
		result := P(new(T))
		return result, cmp.Or(err, result.UnmarshalVT(encoded))
	})
}
