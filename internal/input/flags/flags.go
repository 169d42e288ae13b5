// Package flags puts a whole command line, with its variables, through package input.
//
// Declare flags with pflag as usual. Govern gives each its reader, by its type, or for text by the
// placeholder that --help shows for it, such as `PREFIX` or `HOST:PORT,...`. A command's arguments
// get theirs by the placeholders in its Use. So what the help promises and what is read can't differ,
// and a new flag can't miss the rules. kinds.go has the placeholders.
package flags

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// Govern gives a reader to every flag of cmd and of the commands under it.
// Call it once, and have each command call Complete before it runs.
func Govern(cmd *cobra.Command) {
	govern := func(f *pflag.Flag) {
		if _, done := f.Value.(*governed); done {
			return
		}
		k, _ := kindOf(f)
		f.Value = &governed{Value: f.Value, kind: k, set: cmd.Flags()}
		if f.DefValue == "0s" || f.DefValue == "[]" {
			f.DefValue = "" // pflag leaves these out of the help only for its own types.
		}
	}
	cmd.Flags().VisitAll(govern)
	cmd.PersistentFlags().VisitAll(govern)
	for _, sub := range cmd.Commands() {
		Govern(sub)
	}
}

// A governed flag reads what it is given, and passes the clean form on to the flag's own value.
type governed struct {
	pflag.Value
	kind kind
	set  *pflag.FlagSet
	// given is the last text that it took, and touched is set once it has taken any.
	given   string
	touched bool
	// variable is the name of the one that set it, if any did.
	variable string
}

func (g *governed) Set(text string) error {
	// In `--zone $UNSET --insecure`, the next flag would become this one's value.
	if next, dashes := strings.CutPrefix(text, "--"); dashes && !g.kind.takesFlags {
		if name, _, _ := strings.Cut(next, "="); next == "" || g.set.Lookup(name) != nil {
			return errors.New("its value is missing: look for an empty variable before " + text)
		}
	}
	items, err := g.kind.read(text)
	if err != nil {
		return err
	}
	list, repeatable := g.Value.(pflag.SliceValue)
	switch {
	case repeatable && g.touched:
		err = list.Replace(append(list.GetSlice(), items...))
	case repeatable:
		err = list.Replace(items)
	case g.kind.once && g.touched && items[0] != g.String():
		return fmt.Errorf("it takes one value, and already has %q", g.String())
	default:
		err = g.Value.Set(items[0])
	}
	g.given, g.touched = text, true
	return err
}

// Given returns what a flag or its variable was last given, before it was cleaned.
func Given(cmd *cobra.Command, flag string) string {
	return cmd.Flags().Lookup(flag).Value.(*governed).given
}

// Complete takes from the environment the flags that cmd was not given, and cleans its
// arguments in place. Arguments after -- are taken exactly as they are.
func Complete(cmd *cobra.Command, args []string) error {
	if err := fromVariables(cmd.Flags()); err != nil {
		return err
	}
	if dash := cmd.ArgsLenAtDash(); dash >= 0 {
		args = args[:dash]
	}
	placeholders := Arguments(cmd)
	for i := 0; i < len(args) && len(placeholders) > 0; i++ {
		placeholder := placeholders[min(i, len(placeholders)-1)]
		k, _ := kindOfArgument(placeholder)
		clean, err := k.read(args[i])
		if err != nil {
			return fmt.Errorf("invalid %s %q: %w", placeholder, args[i], err)
		}
		args[i] = clean[0]
	}
	return nil
}

var (
	flagInUse     = regexp.MustCompile(`--[a-z-]+( [A-Z]\S*)?|-- .*`)
	argumentInUse = regexp.MustCompile(`\b[A-Z][A-Z:=]*(\[,[A-Z]+\.\.\.\])?`)
)

// Arguments returns the placeholders of cmd's arguments, from its Use. The last stands for any further ones.
func Arguments(cmd *cobra.Command) []string {
	if cmd.DisableFlagParsing {
		return nil
	}
	return argumentInUse.FindAllString(flagInUse.ReplaceAllString(cmd.Use, ""), -1)
}
