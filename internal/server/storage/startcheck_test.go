package storage

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/disk/disktest"
)

// stoppedWithALog has many closed files, whose times are far enough in the past to differ from a change's.
func stoppedWithALog(t *testing.T, configure ...func(*machine)) (m *machine, logs []string) {
	m = newMachine(t, configure...)
	disktest.NewLog(1).Fill(t, m, 600)
	m.stop()
	if logs = m.files(logDir, logSuffix); len(logs) < 4 {
		t.Fatalf("the log has only %d files", len(logs))
	}
	time.Sleep(20 * time.Millisecond)
	return m, logs
}

func checkingTheNewest(files int64) func(*machine) {
	return func(m *machine) { m.tuning.startCheckBytes = files * directBytes }
}

func (m *machine) awaitNoProblem() {
	for len(m.store.Checks().Problems()) > 0 {
		m.Step()
	}
}

func (m *machine) requireNoCheck() {
	m.t.Helper()
	if problems := m.store.Checks().Problems(); len(problems) > 0 {
		m.t.Fatalf("nothing has changed, but the Store says %q", problems)
	}
}

// moveToACopy goes on in a copy of the data directory, made by cp with this flag.
func (m *machine) moveToACopy(flag string) {
	copied := filepath.Join(m.t.TempDir(), "copy")
	m.must(exec.Command("cp", flag, m.dir, copied).Run())
	m.dir = copied
}

func TestALogFileThatChangedDuringAStopIsAProblemUntilItsDamageIsKnown(t *testing.T) {
	for name, after := range map[string]func(m *machine, path string, was time.Time){
		"in place":               func(*machine, string, time.Time) {},
		"with its time put back": func(m *machine, path string, was time.Time) { m.must(os.Chtimes(path, was, was)) },
		"in a copy":              func(m *machine, _ string, _ time.Time) { m.moveToACopy("-R") },
		"in a copy with times":   func(m *machine, _ string, _ time.Time) { m.moveToACopy("-a") },
	} {
		t.Run(name, func(t *testing.T) {
			m, logs := stoppedWithALog(t, onRealDisk)
			path := m.root().join(logs[1])
			info, err := os.Stat(path)
			m.must(err)
			m.flip(logs[1], 100)
			after(m, path, info.ModTime())
			m.start()
			if m.awaitNoProblem(); m.store.Damage() == 0 {
				t.Fatal("the Store has no problem, and knows of no damage")
			}
			m.restart()
			m.requireNoCheck()
		})
	}
}

func TestASoundCopyIsCheckedOnceAndIsNotDamaged(t *testing.T) {
	m, _ := stoppedWithALog(t, onRealDisk)
	m.start()
	m.requireNoCheck()
	m.stop()

	m.moveToACopy("-a")
	m.start()
	if len(m.store.Checks().Problems()) == 0 {
		t.Fatal("a copy is taken on trust")
	}
	if m.awaitNoProblem(); m.store.Damage() != 0 {
		t.Fatal("a check that found nothing has marked the disk as damaged")
	}
	m.restart()
	m.requireNoCheck()
}

func TestACheckThatAStopCutsShortGoesOnAtTheNextStart(t *testing.T) {
	m, logs := stoppedWithALog(t, onRealDisk)
	m.flip(logs[len(logs)-1], 100)
	m.moveToACopy("-a")
	m.start()
	m.restart()
	if m.awaitNoProblem(); m.store.Damage() == 0 {
		t.Fatal("the Store has no problem, and knows of no damage")
	}
}

// Files in memory have no change times, so a flip there is like rot on the device.
func TestEachStartChecksTheNewestLogFiles(t *testing.T) {
	m, logs := stoppedWithALog(t, checkingTheNewest(2))
	m.flip(logs[len(logs)-2], 100)
	m.start()
	if m.awaitNoProblem(); m.store.Damage() == 0 {
		t.Fatal("the Store has no problem, and knows of no damage")
	}
}
