package node

import (
	"fmt"
	"slices"

	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// ignoredFlags describes the settings that an operator gave and that the map
// overrules. They are problems and not errors, because a node that refused to
// start would turn a harmless mistake into an outage, one restart at a time.
func ignoredFlags(given Config, m *shardmap.Map) (problems []string) {
	const founded = "%s %v is ignored, because the cluster was founded with %v: restart this node with that value, or without the flag"
	if given.Shards != 0 && given.Shards != len(m.Shards) {
		problems = append(problems, fmt.Sprintf(founded, "--shards", given.Shards, len(m.Shards)))
	}
	if given.Retention != 0 && m.TableRevision == 0 && given.Retention != m.Settings.Retention {
		problems = append(problems, fmt.Sprintf(founded, "--retention", given.Retention, m.Settings.Retention))
	}
	if given.MaxEventBytes != 0 && given.MaxEventBytes != m.Settings.MaxEventBytes {
		problems = append(problems, fmt.Sprintf(founded, "--max-event-bytes", given.MaxEventBytes, m.Settings.MaxEventBytes))
	}
	for _, zone := range given.Tuning.WriterZones {
		if !slices.ContainsFunc(m.Members, func(n shardmap.Member) bool { return n.Zone == zone }) {
			problems = append(problems, fmt.Sprintf("--writer-zones names %q, which is no member's --zone: restart this node without it", zone))
		}
	}
	return problems
}
