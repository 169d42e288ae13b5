package request

import (
	"errors"
	"fmt"
	"strings"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
)

// This file reads a node's answer to a write.

// A Conflict is what a refused write found.
type Conflict struct {
	// Revision is that of the instance or the value, and Incarnation the instance's live one.
	Revision, Incarnation uint64
	// Instance and Value are what is there now, if the token has the right to read it.
	Instance *api.Instance
	Value    []byte
	// FencingToken is set alone, if the write was fenced.
	FencingToken uint64
	// Seen is how far the shard had got.
	Seen uint64
}

// ConflictIn reads an answer whose code is CONFLICT or FENCED.
func ConflictIn(answer *api.Response) Conflict {
	if answer.Code == api.Code_FENCED {
		return Conflict{FencingToken: answer.Incarnation}
	}
	found := Conflict{Revision: answer.Revision, Incarnation: answer.Incarnation, Value: answer.Cursor, Seen: answer.Next}
	if in := new(api.Instance); len(answer.Instance) > 0 && in.UnmarshalVT(answer.Instance) == nil {
		found.Instance = in
	}
	return found
}

// AddSeenAdvice has a relayed write's conflict say how to try again. It leaves any other result as it is.
func AddSeenAdvice(r clientcore.Result) {
	if failure, ok := errors.AsType[*clientcore.Error](r.Err); ok && r.Response.GetCode() == api.Code_CONFLICT {
		advice := fmt.Sprintf("the name may have been written since: if you still want this, give seen as %d", r.Response.Next)
		failure.Detail = strings.TrimPrefix(failure.Detail+"; "+advice, "; ")
	}
}
