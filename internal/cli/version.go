package cli

import (
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/peer"
)

// release is the one that this tree leads to. CHANGELOG.md lists the earlier ones. The packages carry its number too.
const release = "0.6.0-dev"

func newVersionCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "version",
		Short: "Print the version, and those of the protocols",
		Args:  arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			return newOutput(cmd, asJSON).result(
				map[string]any{
					"version": release, "build": build(), "go": runtime.Version(), "session_protocol": api.Version, "peer_protocol": peer.Version,
					"oldest_peer_protocol": peer.OldestVersion, "cluster_version": api.NewestClusterVersion,
				},
				"tideline %s (build %s, %s, session protocol %d, peer protocol %d to %d, cluster version %d)",
				release, build(), runtime.Version(), api.Version, peer.OldestVersion, peer.Version, api.NewestClusterVersion)
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

// build returns the tag or commit that the go command stamped into the program.
func build() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
