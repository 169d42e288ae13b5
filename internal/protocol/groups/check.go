package groups

import (
	"errors"
	"fmt"

	"github.com/harborline/tideline/api"
)

// CheckDefinition says what is wrong with a request to create, reset or delete a group.
func CheckDefinition(r *api.Request) error {
	var g api.GroupDefinition
	switch err := g.UnmarshalVT(r.Write.Command.Args); {
	case err != nil:
		return err
	case (g.Generation == 0) != (r.Write.Command.Operation == api.OpCreateGroup):
		return errors.New("a creation names no generation of the group, and any other change names one")
	}
	if err := api.CheckPrefix(g.Streams); err != nil {
		return err
	}
	return api.CheckGroupName(r.Write.Name)
}

// CheckStart refuses a start that isn't one offset for each shard. With more, no backup of the cluster could be made.
func CheckStart(r *api.Request, shards int) error {
	var g api.GroupDefinition
	_ = g.UnmarshalVT(r.Write.Command.Args) // CheckDefinition refuses what can't be decoded.
	if len(g.Start) != 0 && len(g.Start) != shards {
		return fmt.Errorf("the group's start has %d offsets, and this cluster %d shards", len(g.Start), shards)
	}
	return nil
}

// StreamsDefined returns the prefix of the streams that such a request names.
func StreamsDefined(r *api.Request) string {
	var g api.GroupDefinition
	_ = g.UnmarshalVT(r.Write.Command.Args) // CheckDefinition refuses what can't be decoded.
	return g.Streams
}

// refOf returns the api.GroupRef of any other request about a group.
func refOf(r *api.Request) (*api.GroupRef, error) {
	if r.Subscribe != nil {
		return r.Subscribe.Group, nil
	}
	if r.Write != nil {
		return decodeRef(r.Write.GetCommand())
	}
	return decodeRef(r.Lookup.GetCommand())
}

func decodeRef(c *api.Command) (*api.GroupRef, error) {
	ref := new(api.GroupRef)
	return ref, ref.UnmarshalVT(c.GetArgs())
}

// CheckRef says what is wrong with a request that has an api.GroupRef.
func CheckRef(r *api.Request) error {
	switch ref, err := refOf(r); {
	case err != nil:
		return err
	case ref.GetGeneration() == 0:
		return errors.New("the request names no generation of the group")
	}
	return api.CheckGroupName(r.Write.GetName() + r.Lookup.GetFilter().GetName() + r.Subscribe.GetFilter().GetName())
}

// StreamsReferred returns the prefix of the streams that such a request names. It is refused later if they aren't the group's.
func StreamsReferred(r *api.Request) string {
	ref, _ := refOf(r) // CheckRef refuses what can't be decoded.
	return ref.GetStreams()
}

// StreamsFound returns the prefix of the group that a look-up has found, if any.
func StreamsFound(answer *api.Response) []string {
	if len(answer.Result) == 0 {
		return nil
	}
	return []string{definition(answer.Result).decode().Streams}
}

// StreamsListed returns the prefix of each group in a list.
func StreamsListed(answer *api.Response) (prefixes []string) {
	var list api.GroupDefinitions
	_ = list.UnmarshalVT(answer.Result) // This node has just encoded it.
	for _, g := range list.Groups {
		prefixes = append(prefixes, g.Streams)
	}
	return prefixes
}
