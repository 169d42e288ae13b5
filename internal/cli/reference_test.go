package cli

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"os"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const referencePage = "../../docs/commands.md"

var update = flag.Bool("update", false, "write "+referencePage)

func TestTheReferenceIsUpToDate(t *testing.T) {
	root := newRootCommand()
	var page bytes.Buffer
	fmt.Fprintf(&page, "<!-- Generated from the commands' help by `make generate`. Edit that instead. -->\n# Commands\n\n")
	fmt.Fprintf(&page, "[The command line](command-line.md) says how values are read. Every command that calls a cluster also takes these flags:\n\n```\n%s```\n", root.Flags().FlagUsages())
	writeReference(&page, root)
	if *update {
		if err := os.WriteFile(referencePage, page.Bytes(), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if saved, err := os.ReadFile(referencePage); !bytes.Equal(saved, page.Bytes()) {
		t.Errorf("%s differs from the help: run `make generate` (error: %v)", referencePage, err)
	}
}

func writeReference(page *bytes.Buffer, parent *cobra.Command) {
	for _, cmd := range parent.Commands() {
		if cmd.Hidden {
			continue
		}
		fmt.Fprintf(page, "\n## %s\n\n```\n%s\n\n%s\n", cmd.CommandPath(), cmd.UseLine(), cmp.Or(cmd.Long, cmd.Short))
		own := pflag.NewFlagSet("", pflag.ContinueOnError)
		cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
			if common := cmd.Root().Flags().Lookup(f.Name); common == nil || common.Usage != f.Usage {
				own.AddFlag(f)
			}
		})
		if own.HasAvailableFlags() {
			page.WriteString("\n" + own.FlagUsages())
		}
		page.WriteString("```\n")
		writeReference(page, cmd)
	}
}
