package cli

import (
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/internal/server/certs"
)

var hostPattern = regexp.MustCompile(`^((\*\.)?[a-zA-Z0-9][a-zA-Z0-9.-]*|[0-9a-fA-F.]*:[0-9a-fA-F]*:[0-9a-fA-F:.]*)$`)

func newCertsCommand() *cobra.Command {
	var life time.Duration
	cmd := &cobra.Command{
		Use:   "certs DIR HOST[,ALIAS...]...",
		Short: "Make the certificates for a cluster's nodes",
		Long: `Make a directory DIR/HOST for each node, to copy to it and name in 'serve --certs'.
HOST is the name or address that the node advertises, and each ALIAS is another
by which clients reach it.

The first run also makes an authority. Give DIR/ca.crt to every client. Keep
DIR/ca.key safe and off the nodes: with it, the same command adds a node or renews
a certificate. A running node takes up new files by itself.`,
		Example: `  tideline certs pki 10.0.0.1 10.0.0.2 10.0.0.3
  tideline certs pki node4.example.com,tideline.example.com`,
		Args: cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			if life <= 0 {
				return usagef("--valid-for must be positive, like 8760h")
			}
			return makeCerts(newOutput(cmd, false), args[0], args[1:], life)
		},
	}
	cmd.Flags().DurationVar(&life, "valid-for", certs.NodeLife, "how long the nodes' certificates last")
	return cmd
}

func makeCerts(out *output, dir string, nodes []string, life time.Duration) error {
	for host := range strings.SplitSeq(strings.Join(nodes, ","), ",") {
		if !hostPattern.MatchString(host) {
			return usagef("%q is not a host: give a name or an address, without a port", host)
		}
	}
	authority, err := certs.OpenAuthority(dir)
	if err != nil {
		return err
	}
	rows := [][]any{{"NODE", "DIRECTORY"}}
	for _, node := range nodes {
		hosts := strings.Split(node, ",")
		nodeDir := filepath.Join(dir, strings.TrimPrefix(hosts[0], "*."))
		if err := authority.Issue(nodeDir, hosts, life); err != nil {
			return err
		}
		rows = append(rows, []any{node, nodeDir})
	}
	if err := out.table(rows); err != nil {
		return err
	}
	out.note("\nStart each node with --certs and its directory. If the cluster is new, found it and make its first token:\n\n"+
		"  tideline init --certs %[1]s --addr HOST:PORT,...\n"+
		"  tideline token create root --admin '*' --certs %[1]s --addr HOST:PORT", rows[1][1])
	return nil
}
