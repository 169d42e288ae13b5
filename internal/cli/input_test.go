package cli

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/harborline/tideline/internal/input/flags"
)

// spellings are the ordinary ways to write one value of a kind, and some that must be refused.
type spellings struct {
	// clean is what the flag holds afterwards, as pflag prints it.
	clean string
	same  []string
	// refused has what each message must name.
	refused map[string]string
}

var ordinaryForms = map[string]spellings{
	"switch":          {"true", []string{"true", "TRUE", "yes", "on", "1"}, map[string]string{"maybe": "true or false"}},
	"count":           {"10", []string{"10", "010", "+10", "10.0", "1_0"}, map[string]string{"1,000": "comma", "1.000": "point", "0x10": "decimal", "-1": "negative", "2.5": "whole"}},
	"number":          {"0.5", []string{"0.5", ".5", "0.50", "5e-1"}, map[string]string{"0,5": "comma", "NaN": "0.5", "50%": "unit"}},
	"duration":        {"168h0m0s", []string{"168h", "7d", "7D", "1w", "7 days", "6d 24h", "10080min"}, map[string]string{"7": "unit", "1M": "months", "1,5h": "comma", "-1s": "negative"}},
	"size":            {"1.0 GiB", []string{"1GiB", "1Gi", "1 gib", "1024MiB", "1073741824"}, map[string]string{"0,001GB": "comma", "1GB/s": "unit", "0.5": "fraction", "8EiB": "too large"}},
	"rate":            {"1.0 GiB", []string{"1GiB", "1GiB/s", "1 GiB / sec", "1GiBps"}, map[string]string{"100Mb/s": "bits", "100Mbps": "bits", "1GB/h": "second"}},
	"retention":       {"forever", []string{"forever", "Forever", "for ever"}, map[string]string{"90": "unit", "0": "positive", "never": "forever"}},
	"events a second": {"500", []string{"500", "500/s", "500 / sec"}, map[string]string{"1,000": "comma", "5MB": "unit"}},
	"name":            {"web/cart", []string{"web/cart"}, map[string]string{"web/*": "pattern"}},
	"prefix":          {"web/", []string{"web/", "web/*"}, map[string]string{"*/cart": "star", "web/,shop/": "comma", "web/ shop/": "space"}},
	"grant":           {"[web/]", []string{"web/", "web/*"}, map[string]string{"s,t": "comma", "s t": "space", "*/cart": "star"}},
	"prefixes":        {"[shop/,web/]", []string{"shop/,web/", "shop/, web/", "shop/* web/*"}, map[string]string{"shop/,": "stray comma"}},
	"label":           {"eu 1", []string{"eu 1", "eu\u00a0 1"}, map[string]string{"eu\u200b1": "U+200B", `"eu"`: "quotation"}},
	"path":            {"no/such file", []string{"no/such file"}, nil},
	"word":            {"Ab:1", []string{"Ab:1"}, nil},
	"list":            {"a,b", []string{"a,b", "a, b", "a b", "a\nb", "a,b,"}, nil},
	"aliases":         {"a,b", []string{"a,b", "a, b", "a,b,"}, map[string]string{"a b": "two hosts"}},
	"pair":            {"zone=a", []string{"zone=a", "zone = a"}, map[string]string{"zone=a,rack=b": "repeat the flag", "zone": "KEY=VALUE"}},
	"addresses":       {"a:1,b:2", []string{"a:1,b:2", "a:1, b:2", "a:1 b:2", "a:1\r\nb:2", "a:1,b:2,", "http://a:1/,https://b:2"}, map[string]string{"a": "HOST:PORT", "a:1;b:2": "HOST:PORT", "http://a:1/v1": "port"}},
}

// asSaved are what editors, secrets and copying put around a value.
var asSaved = []string{"%s", "%s ", " %s", "%s\n", "%s\r", "%s\r\n", "\ufeff%s", "%s\u00a0"}

func eachCommand(cmd *cobra.Command, visit func(*cobra.Command)) {
	visit(cmd)
	for _, sub := range cmd.Commands() {
		eachCommand(sub, visit)
	}
}

// parse gives a fresh copy of cmd a command line, as far as the point where it would run.
func parse(t *testing.T, cmd *cobra.Command, line ...string) (*cobra.Command, []string, error) {
	t.Helper()
	cmd, _, err := newRootCommand().Find(strings.Fields(cmd.CommandPath())[1:])
	if err != nil {
		t.Fatal(err)
	}
	if err := cmd.ParseFlags(line); err != nil {
		return cmd, nil, err
	}
	args := cmd.Flags().Args()
	return cmd, args, cmd.Root().PersistentPreRunE(cmd, args)
}

// walk checks one flag or argument, which read sets and returns.
func (s spellings) walk(t *testing.T, what string, read func(text string) (string, error)) {
	t.Helper()
	texts := s.same[1:]
	for _, saved := range asSaved {
		texts = append(texts[:len(texts):len(texts)], fmt.Sprintf(saved, s.same[0]))
	}
	for _, text := range texts {
		if got, err := read(text); err != nil || got != s.clean && got != "["+s.clean+"]" {
			t.Errorf("%s: %q became %q, want %q; error %v", what, text, got, s.clean, err)
		}
	}
	for text, cause := range s.refused {
		if got, err := read(text); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: %q became %q with error %v, want one that says %q", what, text, got, err, cause)
		}
	}
}

func clearVariables(t *testing.T) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "TIDELINE_") {
			t.Setenv(name, "")
		}
	}
}

const unknownKind = "%s has no rule for its input: give it a type or a `PLACEHOLDER` from internal/input/flags/kinds.go, or add its own there"

func TestEveryFlagAndVariableTakesItsOrdinaryForms(t *testing.T) {
	clearVariables(t)
	walked := 0
	eachCommand(newRootCommand(), func(cmd *cobra.Command) {
		cmd.Flags().VisitAll(func(f *pflag.Flag) {
			what, kind := cmd.CommandPath()+" --"+f.Name, flags.Kind(f)
			forms, known := ordinaryForms[kind]
			switch choices := flags.Choices(f); {
			case kind == "exact":
				return
			case choices != nil:
				forms = spellings{choices[0], []string{choices[0], strings.ToUpper(choices[0])}, map[string]string{"other": choices[1]}}
			case !known:
				t.Errorf(unknownKind, what)
				return
			}
			held := func(line ...string) (string, error) {
				parsed, _, err := parse(t, cmd, line...)
				return parsed.Flags().Lookup(f.Name).Value.String(), err
			}
			walked++
			forms.walk(t, what, func(text string) (string, error) { return held("--" + f.Name + "=" + text) })

			variable := flags.Variable(f)
			if variable == "" {
				return
			}
			defer t.Setenv(variable, "")
			forms.walk(t, cmd.CommandPath()+" with "+variable, func(text string) (string, error) {
				t.Setenv(variable, text)
				return held()
			})
			t.Setenv(variable, `"overruled"`)
			if _, err := held(); err == nil || !strings.Contains(err.Error(), variable) {
				t.Errorf("%s: quotation marks in %s gave the error %v", what, variable, err)
			}
			if got, err := held("--" + f.Name + "=" + forms.same[0]); err != nil || strings.Contains(got, "overruled") {
				t.Errorf("%s did not beat %s: it is %q, with error %v", what, variable, got, err)
			}
		})
	})
	if walked < 100 {
		t.Errorf("only %d flags were found", walked)
	}
}

func TestEveryArgumentTakesItsOrdinaryForms(t *testing.T) {
	clearVariables(t)
	eachCommand(newRootCommand(), func(cmd *cobra.Command) {
		var before []string
		for i, placeholder := range flags.Arguments(cmd) {
			what, kind := cmd.CommandPath()+" "+placeholder, flags.ArgumentKind(placeholder)
			forms, known := ordinaryForms[kind]
			read := func(text string) (string, error) {
				_, args, err := parse(t, cmd, append(before[:i:i], text)...)
				return args[i], err
			}
			switch {
			case kind == "exact":
				const payload = "\ufeff a,* \r\n"
				if got, err := read(payload); got != payload || err != nil {
					t.Errorf("%s: %q became %q; error %v", what, payload, got, err)
				}
				before = append(before, "x")
			case known:
				forms.walk(t, what, read)
				before = append(before, forms.same[0])
			default:
				t.Errorf(unknownKind, what)
				return
			}
		}
	})
}

func TestOnlyOneCredentialCounts(t *testing.T) {
	appendCommand, _, _ := newRootCommand().Find([]string{"append"})
	all := []string{"token", "token-file", "certs"}
	for _, first := range all {
		for _, second := range all {
			if first == second {
				continue
			}
			clearVariables(t)
			variable := func(flag string) string { return flags.Variable(appendCommand.Flags().Lookup(flag)) }
			t.Setenv(variable(second), "strong")
			for _, value := range []string{"weak", ""} {
				cmd, _, err := parse(t, appendCommand, "--"+first+"="+value)
				if got, _ := cmd.Flags().GetString(second); got != "" || err != nil {
					t.Errorf("--%s=%s did not set %s aside; error %v", first, value, variable(second), err)
				}
			}
			if _, _, err := parse(t, appendCommand, "--"+first+"=a", "--"+second+"=b"); err == nil || !strings.Contains(err.Error(), "only one") {
				t.Errorf("--%s with --%s gave the error %v", first, second, err)
			}
			t.Setenv(variable(first), "weak")
			if _, _, err := parse(t, appendCommand); err == nil || !strings.Contains(err.Error(), variable(first)) {
				t.Errorf("%s with %s gave the error %v", variable(first), variable(second), err)
			}
		}
	}
}

func TestACommandLineThatWouldLoseAValueIsRefused(t *testing.T) {
	for line, want := range map[string]string{
		"watch --stream a --stream b":                               "one value",
		"serve --data d --listen a:1 --join a:1 --zone --insecure":  "value is missing",
		"register s i --endpoint a:1 --meta zone=a --meta zone=b":   "two values",
		"token create t --read= --write s":                          "'*' for every name",
		"serve --data d --listen a:1 --join a:1 --dns-prefix=*,web": "--dns-prefix",
	} {
		if code, output := run(t, line); code != 2 || !strings.Contains(output, want) {
			t.Errorf("tideline %s: exit %d, want 2 and %q in:\n%s", line, code, want, output)
		}
	}
}
