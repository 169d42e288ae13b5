package operation

import (
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/groups"
)

// groupRows has the requests of consumer groups. A restore goes by their order: a shard
// drops the progress of a group that has no definition, so the definitions come first.
var groupRows = slices.Concat([]*Operation{
	{Name: "join a group", Is: watch(api.Filter_GROUP), Check: groups.CheckRef,
		About: Prefix, Right: access.Write, Reads: groups.StreamsReferred, Priority: Subscriptions},
	definesGroup("create a group", api.OpCreateGroup),
	definesGroup("reset a group", api.OpResetGroup),
	definesGroup("change a group", api.OpUpdateGroup),
	definesGroup("delete a group", api.OpDeleteGroup),
	{Name: "find a group", Is: Query(api.OpGetGroup), Machine: groups.Definitions, About: "group", Right: access.Read,
		Shows: groups.StreamsFound, Priority: Reads},
	{Name: "list groups", Is: Query(api.OpListGroups), Machine: groups.Definitions, About: Prefix, Right: access.Read,
		Shows: groups.StreamsListed, Priority: Reads},
	{Name: "read streams", Is: scan(api.Filter_STREAMS), About: Prefix, Right: access.Read, Priority: Reads}, // To find where a time is.
	// Only nodes do this. The group may be made again for any streams, so it takes the right to all.
	{Name: "watch a group", Is: WatchState(groups.Definitions, api.Filter_STATE), About: "group", Right: access.Read,
		Reads: func(*api.Request) string { return "" }, Priority: Subscriptions},

	{Name: "measure a group's lag", Is: Query(api.OpGroupLag), Machine: groups.Ledgers, Check: groups.CheckRef,
		About: Prefix, Right: access.Read, Reads: groups.StreamsReferred, Priority: Reads},
	{Name: "list pending streams", Is: Query(api.OpListPending), Machine: groups.Ledgers, Check: groups.CheckRef,
		About: Prefix, Right: access.Read, Reads: groups.StreamsReferred, Priority: Reads, Since: api.ClusterVersion4},
	{Name: "list parked events", Is: Query(api.OpListParked), Machine: groups.Ledgers, Check: groups.CheckRef,
		About: Prefix, Right: access.Read, Reads: groups.StreamsReferred, Priority: Reads},
	unparks("retry parked events", api.OpRetryParked),
	unparks("discard parked events", api.OpDiscardParked),
}, Backup(groups.Definitions, api.OldestClusterVersion), Backup(groups.Ledgers, api.OldestClusterVersion))

func definesGroup(name, command string) *Operation {
	return &Operation{Name: name, Is: Command(command), Machine: groups.Definitions, Check: groups.CheckDefinition, CheckShards: groups.CheckStart,
		About: "group", Right: access.Write, Reads: groups.StreamsDefined, Priority: Changes, MaxArgs: 1 << 20, Unrevised: true}
}

func unparks(name, command string) *Operation {
	return &Operation{Name: name, Is: Command(command), Machine: groups.Ledgers, Check: groups.CheckRef,
		About: Prefix, Right: access.Write, Reads: groups.StreamsReferred, Priority: Changes, Unrevised: true}
}
