package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
)

// FinishUpgrade moves the cluster to the newest version that its members or this library know, which
// switches on that version's formats for good. It returns the cluster's version, and changes nothing
// if that is the newest already. While any member doesn't answer or runs an older binary, it fails with
// ErrConflict and names them. After ErrOutcomeUnknown it is safe to repeat.
func (c *Client) FinishUpgrade(ctx context.Context) (api.ClusterVersion, error) {
	deadline, err := c.begin(ctx)
	if err != nil {
		return 0, err
	}
	ctx, cancel := c.until(ctx, deadline)
	defer cancel()
	patientUntil := min(c.now()+conflictPatience, deadline-adminTimeout)
	finish := &api.Admin{FinishUpgrade: uint32(api.NewestClusterVersion)}
	for ctx.Err() == nil {
		results, err := c.ask(ctx, deadline, c.nodesAndSeeds(), finish)
		if errors.Is(err, ErrClosed) {
			return 0, err
		}
		var refusal, unknown error
		understood := false
		for _, r := range results {
			switch {
			case r.Err == nil:
				return api.ClusterVersion(r.Response.GetStatus().GetClusterVersion()), nil
			case errors.Is(r.Err, ErrDenied):
				return 0, r.Err
			case errors.Is(r.Err, ErrInvalid): // The node doesn't know the request, or is another cluster's.
				unknown = r.Err
			case errors.Is(r.Err, ErrConflict):
				refusal, understood = cmp.Or(refusal, r.Err), true
			case r.Response != nil:
				understood = true
			}
		}
		if unknown != nil && !understood {
			return 0, fmt.Errorf("%w. If the nodes run a release from before there were cluster versions, stop them all, and start them with the new binary", unknown)
		}
		if refusal != nil && c.now() >= patientUntil {
			return 0, refusal
		}
		select {
		case <-time.After(adminInterval):
		case <-ctx.Done():
		}
	}
	return 0, &clientcore.Error{Outcome: ErrOutcomeUnknown, Cause: ctx.Err(), Detail: "the cluster has not agreed to the new version; see its status"}
}

// checkReleases refuses to restore, recover or accept a loss through nodes from before api.OldestClusterVersion.
// They would obey only part of the order, and then serve state that has gone back as sure.
func checkReleases(s Status) error {
	for _, n := range s.Nodes {
		if n.NewestClusterVersion < uint32(api.OldestClusterVersion) {
			return invalid("%s runs Tideline 0.3.0 or earlier, so nothing was changed: start it with this release", n.Address)
		}
	}
	return nil
}
