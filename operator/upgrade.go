package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/clientcore"
)

// FinishUpgrade moves the cluster to the newest version that its members or this library know, which
// switches on that version's formats for good. It returns the cluster's version, and changes nothing
// if that is the newest already. While any member doesn't answer or runs an older binary, it fails with
// ErrConflict and names them. After ErrOutcomeUnknown it is safe to repeat.
func (op *Operator) FinishUpgrade(ctx context.Context) (api.ClusterVersion, error) {
	deadline, err := op.calls.Begin(ctx)
	if err != nil {
		return 0, err
	}
	ctx, cancel := op.calls.Until(ctx, deadline)
	defer cancel()
	patientUntil := min(op.calls.Now()+conflictPatience, deadline-clientcore.AdminTimeout)
	finish := &api.Admin{FinishUpgrade: uint32(api.NewestClusterVersion)}
	for ctx.Err() == nil {
		results, err := op.calls.Ask(ctx, deadline, op.calls.NodesAndSeeds(), finish)
		if errors.Is(err, client.ErrClosed) {
			return 0, err
		}
		var refusal, unknown error
		understood := false
		for _, r := range results {
			switch {
			case r.Err == nil:
				return api.ClusterVersion(r.Response.GetStatus().GetClusterVersion()), nil
			case errors.Is(r.Err, client.ErrDenied):
				return 0, r.Err
			case errors.Is(r.Err, client.ErrInvalid): // The node doesn't know the request, or is another cluster's.
				unknown = r.Err
			case errors.Is(r.Err, client.ErrConflict):
				refusal, understood = cmp.Or(refusal, r.Err), true
			case r.Response != nil:
				understood = true
			}
		}
		if unknown != nil && !understood {
			return 0, fmt.Errorf("%w. If the nodes run a release from before there were cluster versions, stop them all, and start them with the new binary", unknown)
		}
		if refusal != nil && op.calls.Now() >= patientUntil {
			return 0, refusal
		}
		select {
		case <-time.After(clientcore.AdminInterval):
		case <-ctx.Done():
		}
	}
	return 0, &clientcore.Error{Outcome: client.ErrOutcomeUnknown, Cause: ctx.Err(), Detail: "the cluster has not agreed to the new version; see its status"}
}

// checkReleases refuses to restore, recover or accept a loss through nodes from before api.OldestClusterVersion.
// They would obey only part of the order, and then serve state that has gone back as sure.
func checkReleases(s client.Status) error {
	for _, n := range s.Nodes {
		if n.NewestClusterVersion < uint32(api.OldestClusterVersion) {
			return invalid("%s runs Tideline 0.3.0 or earlier, so nothing was changed: start it with this release", n.Address)
		}
	}
	return nil
}
