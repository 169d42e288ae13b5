package cli

import (
	"maps"
	"slices"

	"github.com/harborline/tideline/client"
)

// listed has, for each shard, the names of the instances or values that a watch's reader takes to be live.
type listed map[uint32]map[string]bool

// apply follows an event. It returns the names that a snapshot takes off the list by leaving them out.
func (l listed) apply(e client.Event) (removed []string) {
	if l == nil || e.Type == client.Progress {
		return nil
	}
	names := namesIn(e)
	if l[e.Shard] == nil {
		l[e.Shard] = map[string]bool{}
	}
	switch known := l[e.Shard]; e.Type {
	case client.Snapshot, client.Resync:
		l[e.Shard] = names
		return slices.DeleteFunc(slices.Sorted(maps.Keys(known)), func(name string) bool { return names[name] })
	case client.Deregistered, client.Expired, client.ValueDeleted:
		for name := range names {
			delete(known, name)
		}
	default:
		maps.Copy(known, names)
	}
	return nil
}

func namesIn(e client.Event) map[string]bool {
	names, instances := map[string]bool{}, e.Instances
	if e.Instance != nil {
		instances = []client.Instance{*e.Instance}
	}
	for _, in := range instances {
		names[in.Service+" "+in.Name] = true
	}
	for _, v := range e.Values {
		names[v.Key] = true
	}
	return names
}

// printRemovals prints a resync of instances or values as text. Unlike one of
// events it is part of the result, since no line of such a watch is a bare payload.
func printRemovals(out *output, shard uint32, removed []string) error {
	if err := out.result(nil, "resync shard %d", shard); err != nil {
		return err
	}
	for _, name := range removed {
		if err := out.result(nil, "removed %s", printable(name)); err != nil {
			return err
		}
	}
	return nil
}
