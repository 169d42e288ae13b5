package server

import (
	"log/slog"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestACopyIsNoticedHoweverItIsPutBack(t *testing.T) {
	for _, test := range []struct {
		name, script string
		isCopy       bool
	}{
		{"left alone", "true", false},
		{"with a new file", "echo new >data/log/2.log", false},
		{"moved", "mv data away; mv away data", false},
		{"in a new directory", "rm -r data; cp -a copy data", true},
		{"over every file", "cp -a copy/. data", true},
		{"over every file, without times", "cp -r copy/. data", true},
		{"only the changed files, as by rsync", "cp -a copy/log/1.log data/next; mv data/next data/log/1.log", true},
	} {
		t.Run(test.name, func(t *testing.T) {
			root := t.TempDir()
			run := func(script string) {
				// File times are coarse, so the script is kept a tick from what comes before and after.
				const tick = "touch a b; until [ b -nt a ]; do touch b; done"
				cmd := exec.Command("bash", "-ec", tick+";"+script+";"+tick)
				cmd.Dir = root
				if output, err := cmd.CombinedOutput(); err != nil {
					t.Fatalf("%v: %s", err, output)
				}
			}
			o := origin{filepath.Join(root, "data"), slog.Default()}
			run("mkdir -p data/log; echo before >data/log/1.log")
			o.renew()
			run("cp -a data copy; echo lost >>data/log/1.log")
			run(test.script)
			if got := o.isCopy(); got != test.isCopy {
				t.Errorf("taken for a copy: %v", got)
			}
			if o.renew(); o.isCopy() {
				t.Error("it is still taken for a copy once it is renewed")
			}
		})
	}
}
