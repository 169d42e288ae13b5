package flags

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/harborline/tideline/internal/input"
)

// These are the keys of flags' annotations.
const (
	noVariable = "tideline-no-variable"
	rivals     = "tideline-rivals"
)

// WithoutVariables keeps the environment away from flags that say what one command is
// to do, where a forgotten variable would silently change that.
func WithoutVariables(cmd *cobra.Command, flags ...string) { annotate(cmd, flags, noVariable, nil) }

// Rivals declares flags that answer the same question, such as who the caller is. One on the
// command line sets aside the variables of them all. Two flags, or two variables, are an error.
func Rivals(cmd *cobra.Command, flags ...string) { annotate(cmd, flags, rivals, flags) }

func annotate(cmd *cobra.Command, flags []string, key string, values []string) {
	for _, name := range flags {
		if err := cmd.Flags().SetAnnotation(name, key, values); err != nil {
			panic(err)
		}
	}
}

// Variable returns the name of f's variable, or "" if it has none.
func Variable(f *pflag.Flag) string {
	if _, exempt := f.Annotations[noVariable]; exempt {
		return ""
	}
	return "TIDELINE_" + strings.ToUpper(strings.ReplaceAll(f.Name, "-", "_"))
}

// OnCommandLine reports whether a flag was given as a flag, and not by its variable.
func OnCommandLine(cmd *cobra.Command, flag string) bool {
	return onCommandLine(cmd.Flags().Lookup(flag))
}

func onCommandLine(f *pflag.Flag) bool { return f.Changed && f.Value.(*governed).variable == "" }

// fromVariables sets each flag that was not given from its variable, unless that is blank.
func fromVariables(set *pflag.FlagSet) (err error) {
	set.VisitAll(func(f *pflag.Flag) {
		g, ours := f.Value.(*governed) // cobra adds --help later.
		name := Variable(f)
		value := os.Getenv(name)
		overruled := slices.ContainsFunc(f.Annotations[rivals], func(rival string) bool { return onCommandLine(set.Lookup(rival)) })
		if !ours || f.Changed || overruled || input.Trim(value) == "" {
			return
		}
		g.variable = name
		if bad := cmp.Or(input.Unquoted(input.Trim(value)), set.Set(f.Name, value)); bad != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", name, bad))
		}
	})
	set.Visit(func(f *pflag.Flag) { err = cmp.Or(err, checkRivals(set, f.Annotations[rivals])) })
	return err
}

func checkRivals(set *pflag.FlagSet, names []string) error {
	var given []string
	for _, name := range names {
		if g := set.Lookup(name).Value.(*governed); g.touched && g.String() != "" {
			given = append(given, cmp.Or(g.variable, "--"+name))
		}
	}
	if len(given) > 1 {
		return fmt.Errorf("%s are set, and only one can count: keep one, or give one as a flag, which beats any variable", strings.Join(given, " and "))
	}
	return nil
}
