package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"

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
	Term uint64
	// InHand has the batches that are not done. Of those in Done, the first Handled events were.
	InHand []*api.Receipt
	Done   []DoneBatch
}

// A DoneBatch is one whose acknowledgement may have been lost.
type DoneBatch struct {
	Receipt *api.Receipt
	Handled int
}

// ResumeMember takes a member over, and returns a Batch without events for each of r.InHand. It
// fails with ErrNoLease if the member has ended. o needs its Generation, and its TTL is ignored.
func ResumeMember(ctx context.Context, c *Client, r Resumption, o ConsumeOptions) (*Member, []*Batch, error) {
	if r.Term == 0 || r.Term == lastTerm || o.Generation == 0 {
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
	m := c.newMember(&api.GroupDefinition{Name: r.Group, Streams: r.Streams, Generation: o.Generation}, lease, r.Term, o)
	batches, ok := m.adopt(r)
	if !ok {
		lease.keeper.Stop()
		return nil, nil, fmt.Errorf("%w: a receipt is not of this member, or is from before a recovery", ErrNoLease)
	}
	return m, batches, nil
}

// raiseTerm gives a member a term, provided that it has one below some bound.
func (c *Client) raiseTerm(ctx context.Context, group, name string, below, term uint64) (Instance, error) {
	for {
		listing, err := c.Discover(ctx, api.MembersOf(group), DiscoverOptions{IncludeUnheard: true})
		if err != nil {
			return Instance{}, err
		}
		i := slices.IndexFunc(listing.Instances, func(in Instance) bool { return in.Name == name })
		if i < 0 || api.TermOf(listing.Instances[i].Meta) >= below {
			return Instance{}, errResumed
		}
		in := listing.Instances[i]
		meta := map[string]string{}
		maps.Copy(meta, in.Meta)
		meta[api.TermKey] = strconv.FormatUint(term, 10)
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
		core := m.core.Adopt(done.Receipt)
		if core == nil {
			return nil, false
		}
		m.core.Done(core, min(done.Handled, len(core.Entries)), nil)
	}
	for _, receipt := range r.InHand {
		core := m.core.Adopt(receipt)
		if core == nil {
			return nil, false
		}
		batches = append(batches, &Batch{ctx: m.heldContext(), member: m, core: core})
	}
	m.noteFreeSlots()
	return batches, true
}

// ReceiptOf returns what ResumeMember needs of a batch that Next has just returned.
func ReceiptOf(b *Batch) *api.Receipt { return b.core.Receipt() }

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
	group, _ := api.GroupOfMembers(m.lease.instance.Service)
	if _, err := m.client.raiseTerm(ctx, group, m.name, m.term+1, lastTerm); err != nil {
		return err
	}
	return m.lease.release(ctx)
}
