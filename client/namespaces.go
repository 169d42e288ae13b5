package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
)

// Forever is the retention of events that never age out.
const Forever = api.Forever

// WhenFull says what happens to a namespace that has reached its quota.
type WhenFull = api.WhenFull

const (
	// RefuseWhenFull fails its appends with ErrOverQuota. So does the zero WhenFull.
	RefuseWhenFull = api.WhenFull_REFUSE
	// TrimWhenFull drops its oldest events before their time.
	TrimWhenFull = api.WhenFull_TRIM
)

// NamespaceOptions changes a namespace. What is left out stays as it is, and a new
// namespace begins with the retention that its streams had, and no limits.
type NamespaceOptions struct {
	// Retention may be Forever.
	Retention time.Duration
	// Quota bounds the bytes of one copy of its retained events, and Rate its events a second. 0 is no limit.
	//
	// They keep one tenant from filling the disks, or taking all the throughput. They are off because they refuse
	// appends: set them where tenants share a cluster (journal/namespaces.md).
	Quota, Rate *uint64
	// WhenFull, as TrimWhenFull, lets appends go on at the quota. It is off because events then go before their time:
	// set it if new events matter more than old ones (journal/namespaces.md).
	WhenFull WhenFull
	// Confirm allows a change that drops events sooner. Without it, that fails with ErrConflict.
	// It is off because they can't be brought back: set it after reading that error (journal/namespaces.md).
	Confirm bool
}

// SetNamespace creates or changes the namespace of the streams whose names start with prefix. The longest
// prefix wins, and the empty one is the default. It takes an admin of all names, and is safe to repeat.
func (c *Client) SetNamespace(ctx context.Context, prefix string, o NamespaceOptions) error {
	r := &api.SetNamespaceRequest{Prefix: prefix, QuotaBytes: o.Quota, Rate: o.Rate, WhenFull: o.WhenFull, Confirm: o.Confirm}
	if o.Retention == Forever {
		r.Retention = &api.SetNamespaceRequest_Forever{Forever: true}
	} else if o.Retention != 0 {
		r.Retention = &api.SetNamespaceRequest_RetentionMs{RetentionMs: uint64(o.Retention.Milliseconds())}
	}
	return c.ChangeNamespace(ctx, r)
}

// RemoveNamespace gives a namespace's streams back to the one that encloses it. confirm is as in NamespaceOptions.
func (c *Client) RemoveNamespace(ctx context.Context, prefix string, confirm bool) error {
	return c.ChangeNamespace(ctx, &api.SetNamespaceRequest{Prefix: prefix, Remove: true, Confirm: confirm})
}

// ChangeNamespace is SetNamespace or RemoveNamespace, with the request of the gRPC service.
func (c *Client) ChangeNamespace(ctx context.Context, r *api.SetNamespaceRequest) error {
	if err := api.CheckNamespace(r); err != nil {
		return invalid("%v", err)
	}
	deadline, err := c.begin(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := c.until(ctx, deadline)
	defer cancel()
	change, why := &api.NamespaceChange{Id: rand.Uint64(), Request: r, Revision: r.Revision}, "no node answered"
	for try := 0; ctx.Err() == nil; try++ {
		nodes := c.nodes()
		result := c.askOne(ctx, deadline, nodes[try%len(nodes)], &api.Admin{SetNamespace: change})
		switch err, answer := result.Err, result.Response; {
		case errors.Is(err, ErrConflict) && !change.Request.Confirm && c.isUnused(ctx, r.Prefix):
			// The revision keeps this consent from covering a namespace that somebody has set meanwhile.
			change = proto.CloneOf(change)
			change.Request.Confirm = true
			continue
		case errors.Is(err, ErrConflict):
			return &ConflictError{Revision: change.GetRevision(), cause: err}
		case err == nil, errors.Is(err, ErrClosed), errors.Is(err, ErrDenied), errors.Is(err, ErrInvalid):
			return err
		case answer.GetCode() == api.Code_OVERTAKEN && r.Revision != nil && answer.Revision > *r.Revision:
			return namespacesChanged(*r.Revision, answer.Revision, try > 0)
		case answer.GetCode() == api.Code_OVERTAKEN && (change.Revision == nil || answer.Revision > *change.Revision):
			change = &api.NamespaceChange{Id: change.Id, Request: r, Revision: &answer.Revision}
			try-- // That node answers.
			continue
		case ctx.Err() == nil:
			why = err.Error()
		}
		select {
		case <-time.After(adminInterval / 4):
		case <-ctx.Done():
		}
	}
	if change.Revision == nil {
		return &clientcore.Error{Outcome: ErrRefused, Cause: ctx.Err(), Detail: why}
	}
	return &clientcore.Error{Outcome: ErrOutcomeUnknown, Cause: ctx.Err(), Detail: why}
}

// namespacesChanged is the error of a change that named one revision, and has met a later one that doesn't have it.
func namespacesChanged(named, found uint64, triedBefore bool) error {
	err := &clientcore.Error{Outcome: ErrRefused, Cause: &ConflictError{Revision: found, cause: ErrConflict}}
	if triedBefore && found-named > api.RememberedNamespaceChanges {
		err.Outcome = ErrOutcomeUnknown
	}
	err.Detail = fmt.Sprintf("the namespaces have changed: look at them again, and name revision %d", found)
	return err
}

// isUnused reports whether a prefix has neither a namespace nor a stream, so that no change there can drop events.
func (c *Client) isUnused(ctx context.Context, prefix string) bool {
	page, err := c.ListStreams(ctx, prefix, "", 1)
	if err != nil || len(page.Streams) > 0 || page.Next != "" {
		return false
	}
	namespaces, err := c.Namespaces(ctx, prefix)
	return err == nil && (len(namespaces) == 0 || namespaces[0].Prefix != prefix)
}

// countPatience is how long Namespaces asks again while a use is partial.
const countPatience = 2 * time.Second

// Namespaces returns those whose prefix starts with this one, in order, with their use. It takes the right to read that prefix.
func (c *Client) Namespaces(ctx context.Context, prefix string) ([]*api.Namespace, error) {
	list, err := c.ListNamespaces(ctx, prefix)
	return list.GetNamespaces(), err
}

// ListNamespaces is Namespaces, with the answer of the gRPC service. That has the revision for ChangeNamespace.
func (c *Client) ListNamespaces(ctx context.Context, prefix string) (*api.NamespacesResponse, error) {
	deadline, err := c.begin(ctx)
	if err != nil {
		return nil, err
	}
	for patientUntil := min(c.now()+countPatience, deadline-adminTimeout); ; {
		asking, giveBack := c.borrowingRoom()
		results, err := asking.ask(ctx, deadline, c.nodes(), &api.Admin{ListNamespaces: &prefix})
		var tables []*api.NamespaceTable
		var revision uint64
		for _, r := range results {
			if table := r.Response.GetNamespaces(); table != nil {
				tables, revision = append(tables, table), max(revision, table.Revision)
			} else if err == nil || errors.Is(r.Err, ErrDenied) || r.Err == errNoRoom {
				err = r.Err
			}
		}
		namespaces, whole := api.SumNamespaces(tables)
		switch {
		case err == errNoRoom:
			return nil, err
		case len(tables) > 0 && (whole || c.now() >= patientUntil):
			return &api.NamespacesResponse{Namespaces: namespaces, Revision: revision}, nil
		case len(tables) == 0 && (ctx.Err() != nil || c.now()+adminInterval >= deadline || errors.Is(err, ErrDenied) || errors.Is(err, ErrClosed) || errors.Is(err, ErrInvalid)):
			return nil, fmt.Errorf("no node told its namespaces: %w", cmp.Or(err, context.DeadlineExceeded))
		}
		giveBack()
		select {
		case <-time.After(adminInterval):
		case <-ctx.Done():
		}
	}
}
