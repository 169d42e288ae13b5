package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
)

// A gateway is a member on behalf of its caller, and another gateway can take that member over. Each takeover raises the
// term in the member's registration, and the nodes then heed only the latest. Like NewLocal, this is of no use to other programs.

// lastTerm is that of a member which can't be resumed any more.
const lastTerm = math.MaxUint64

var errResumed = fmt.Errorf("%w: the member has ended, or a later call has resumed it", ErrNoLease)

// A Resumption describes a member that is to be taken over.
type Resumption struct {
	Group, Streams, Name string
	// Term must be higher than that of any earlier resumption.
	Generation, Term uint64
	// InHand has the batches that are not done. Of those in Done, the first Handled events were.
	InHand []*api.Receipt
	Done   []DoneBatch
}

// A DoneBatch is one whose acknowledgement may have been lost.
type DoneBatch struct {
	Receipt *api.Receipt
	Handled int
	// Failure is that of the next event, or nil.
	Failure error
}

// Resumable returns options whose member keeps some items in its registration, for whoever resumes it.
func Resumable(o ConsumeOptions, meta map[string]string) ConsumeOptions {
	o.meta = map[string]string{api.TermKey: termText(0)}
	maps.Copy(o.meta, meta)
	return o
}

// termText is as long for each term that a gateway gives, so that a resumption needs no room in a full shard.
func termText(term uint64) string { return fmt.Sprintf("%08d", term) }

// ResumeMember takes a member over, and returns a Batch without events for each of r.InHand. It
// fails with ErrNoLease if the member has ended. options is given its registration, whose TTL it keeps.
func ResumeMember(ctx context.Context, c *Client, r Resumption, options func(Instance) ConsumeOptions) (*Member, []*Batch, error) {
	if r.Term == 0 || r.Term == lastTerm || r.Generation == 0 {
		return nil, nil, invalid("to resume a member takes its generation, and a term from 1")
	}
	if err := cmp.Or(checkGroupName(r.Group), checkPrefix(r.Streams)); err != nil {
		return nil, nil, err
	}
	in, err := c.raiseTerm(ctx, r.Group, r.Name, r.Term, r.Term)
	if err != nil {
		return nil, nil, err
	}
	lease, err := c.holdAgain(ctx, in)
	if err != nil {
		return nil, nil, err
	}
	if err := c.lock(); err != nil {
		return nil, nil, err
	}
	defer c.unlock()
	lease.keeper.NoteUpdate(in.Revision)
	m := c.newMember(&api.GroupDefinition{Name: r.Group, Streams: r.Streams, Generation: r.Generation}, lease, r.Term, options(in))
	batches, ok := m.adopt(r)
	if !ok {
		lease.keeper.Stop()
		return nil, nil, fmt.Errorf("%w: a receipt is not of this member, or is from before a recovery", ErrNoLease)
	}
	return m, batches, nil
}

// findMember returns a member's registration, provided that its term is below some bound.
func (c *Client) findMember(ctx context.Context, group, name string, below uint64) (Instance, error) {
	listing, err := c.Discover(ctx, api.MembersOf(group), DiscoverOptions{IncludeUnheard: true})
	if err != nil {
		return Instance{}, err
	}
	i := slices.IndexFunc(listing.Instances, func(in Instance) bool { return in.Name == name })
	if i < 0 || api.TermOf(listing.Instances[i].Meta) >= below {
		return Instance{}, errResumed
	}
	return listing.Instances[i], nil
}

// raiseTerm gives a member a term, provided that it has one below some bound.
func (c *Client) raiseTerm(ctx context.Context, group, name string, below, term uint64) (Instance, error) {
	for {
		in, err := c.findMember(ctx, group, name, below)
		if err != nil {
			return in, err
		}
		meta := map[string]string{}
		maps.Copy(meta, in.Meta)
		meta[api.TermKey] = termText(term)
		in.Meta = meta
		ack, err := c.UpdateIf(ctx, in)
		if !errors.Is(err, ErrConflict) {
			in.Revision = ack.Revision
			return in, err
		}
	}
}

// holdAgain returns the lease of a registration, once it has been renewed.
func (c *Client) holdAgain(ctx context.Context, in Instance) (*Lease, error) {
	changed := make(chan struct{}, 1)
	lease, err := c.Resume(ctx, in, LeaseOptions{OnChange: func(LeaseStatus) { signal(changed) }})
	if err != nil {
		return nil, err
	}
	for {
		if status := lease.Status(); status.State != AtRisk {
			return lease, status.Err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			lease.Abandon()
			return nil, ctx.Err()
		}
	}
}

// adopt needs the client's lock, which must not have been let go since the member began.
func (m *Member) adopt(r Resumption) (batches []*Batch, ok bool) {
	for _, done := range r.Done {
		if !m.core.AdoptDone(done.Receipt, done.Handled, done.Failure) {
			return nil, false
		}
	}
	now := time.Now().UnixMilli()
	for _, receipt := range r.InHand {
		core := m.core.Adopt(receipt, time.Duration(max(now-cmp.Or(receipt.TakenUnixMs, now), 0))*time.Millisecond)
		if core == nil {
			return nil, false
		}
		batches = append(batches, &Batch{ctx: m.heldContext(), member: m, core: core})
	}
	m.noteFreeSlots()
	return batches, true
}

// ReceiptOf returns what ResumeMember needs of a batch that Next has just returned.
func ReceiptOf(b *Batch) *api.Receipt {
	c := b.member.client
	c.mu.Lock()
	defer c.unlock()
	receipt := b.member.core.Receipt(b.core)
	receipt.TakenUnixMs = time.Now().UnixMilli()
	return receipt
}

// Relayed says that a gateway has sent a batch on to its caller, so that its events take no more memory here.
func Relayed(b *Batch) {
	c := b.member.client
	c.mu.Lock()
	defer c.unlock()
	b.Events = nil
	if b.core != nil {
		b.member.core.Relayed(b.core)
	}
}

// Dismiss ends a member whose caller has fallen silent, and passes its streams on, unless another gateway has taken it over.
func Dismiss(ctx context.Context, m *Member) error {
	m.Abandon()
	if _, err := m.client.raiseTerm(ctx, m.group(), m.name, m.term+1, lastTerm); err != nil {
		return err
	}
	return m.lease.release(ctx)
}

// LeaveUnlessResumed is Leave. A caller that got no answer may have taken the member to another gateway, which must then save its work.
func LeaveUnlessResumed(ctx context.Context, m *Member) error {
	ctx, cancel := m.client.until(ctx, m.client.deadline(ctx))
	defer cancel()
	err := m.finish(ctx)
	if err == nil {
		_, err = m.client.findMember(ctx, m.group(), m.name, m.term+1)
	}
	if err != nil {
		m.Abandon()
		return err
	}
	return m.lease.release(ctx)
}

func (m *Member) group() string {
	group, _ := api.GroupOfMembers(m.lease.instance.Service)
	return group
}
