// Command tideline-model runs the exhaustive searches whose names match a pattern, or
// all of them. It is for developers: see "make model".
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
	"runtime/debug"
	"slices"
	"time"

	"github.com/harborline/tideline/lab/model"
	"github.com/harborline/tideline/lab/model/authority"
	"github.com/harborline/tideline/lab/model/eras"
	"github.com/harborline/tideline/lab/model/finish"
	"github.com/harborline/tideline/lab/model/groups"
	"github.com/harborline/tideline/lab/model/histories"
	"github.com/harborline/tideline/lab/model/leaps"
	"github.com/harborline/tideline/lab/model/notes"
	"github.com/harborline/tideline/lab/model/quota"
	"github.com/harborline/tideline/lab/model/recovery"
	"github.com/harborline/tideline/lab/model/restart"
)

var searches = slices.Concat(restart.Searches, recovery.Searches(), authority.Searches, eras.Searches, finish.Searches, groups.Searches, histories.Searches, leaps.Searches, notes.Searches, quota.Searches)

func main() {
	list := flag.Bool("list", false, "print the names of the searches, and run none")
	traces := flag.Bool("traces", false, "print the traces of expected violations too")
	flag.Parse()
	debug.SetGCPercent(25) // The heap is huge, and has few pointers to follow.

	if err := run(flag.Arg(0), *list, *traces); err != nil {
		fmt.Fprintln(os.Stderr, "tideline-model:", err)
		os.Exit(1)
	}
}

func run(pattern string, list, traces bool) error {
	names, err := regexp.Compile(pattern)
	if err != nil {
		return err
	}
	chosen := slices.DeleteFunc(searches, func(s model.Search) bool { return !names.MatchString(s.Name) })
	if len(chosen) == 0 {
		return fmt.Errorf("no search matches %q", pattern)
	}
	var failures []error
	for _, search := range chosen {
		if list {
			fmt.Println(search.Name)
		} else {
			failures = append(failures, report(search, traces))
		}
	}
	return errors.Join(failures...)
}

// report runs a search, and prints a line about it.
func report(search model.Search, traces bool) error {
	began := time.Now()
	result, err := search.Run()
	verdict := "safe"
	if result.Violation != nil {
		verdict = "violation"
	}
	if err != nil {
		verdict += ", UNEXPECTED"
	} else if search.Unsafe {
		verdict += ", as expected"
	}
	fmt.Printf("%-52s %-22s %11d states %3d steps %6.1f s\n", search.Name, verdict, result.States, result.Depth, time.Since(began).Seconds())
	if traces && result.Violation != nil {
		fmt.Print(result.Story())
	}
	return err
}
