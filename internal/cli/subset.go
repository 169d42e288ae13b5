package cli

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/client"
)

// subsetFlags are those that pick a client.Subset.
type subsetFlags struct{ client.Subset }

func (s *subsetFlags) add(cmd *cobra.Command) {
	// For what this gains and when to use it, see client.Subset.
	cmd.Flags().IntVar(&s.Size, "subset", 0, "only `N` serving instances of the service, which stay the same while they live")
	cmd.Flags().StringVar(&s.Key, "subset-key", "", "with --subset: the `KEY` that picks them (default: the host's name)")
	withoutEnv(cmd, "subset")
}

func (s *subsetFlags) get(cmd *cobra.Command) (subset client.Subset, err error) {
	switch {
	case !cmd.Flags().Changed("subset"):
		return client.Subset{}, nil
	case s.Key == "":
		if s.Key, err = os.Hostname(); err != nil {
			return client.Subset{}, fmt.Errorf("give --subset-key, since the host has no name: %w", err)
		}
	}
	return s.Subset, nil
}
