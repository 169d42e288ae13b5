package operation

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/timers"
)

// timerRows are the table's rows for timers.
var timerRows = append([]*Operation{
	{Name: "set a timer", Is: Command(api.OpSetTimer), Machine: timers.Definition, Since: api.ClusterVersion4,
		About: "stream", Right: access.Write, Priority: Changes, Takes: Fence, Check: timers.CheckSet},
	{Name: "cancel a timer", Is: Command(api.OpCancelTimer), Machine: timers.Definition, Since: api.ClusterVersion4,
		About: "stream", Right: access.Write, Priority: Changes, Takes: Fence, Check: timers.CheckCancel},
	{Name: "list timers", Is: Query(api.OpListTimers), Machine: timers.Definition,
		About: Prefix, Right: access.Read, Priority: Reads, Cost: Walk, Check: timers.CheckList},
}, Backup(timers.Definition, api.ClusterVersion4)...)
