package supervisor

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// Only a privileged process may signal another user's. But whoever owns a cgroup may move any process
// in it to a new one, and kill all that are there. The command is not started in a cgroup of its own,
// since programs look for their limits of memory and CPU in theirs, and a new one shows none.
// This is for a batch's command or a plain registration's. A lock's can't change its user: see keepUser.

// killByCgroup does nothing unless this process's cgroup is its user's, and Linux is 5.14 or later.
func killByCgroup(pid int) {
	dir := killingCgroup()
	if dir == "" {
		return
	}
	_ = os.Mkdir(dir, 0o700) // It may be there already.
	kill, err := os.OpenFile(filepath.Join(dir, "cgroup.kill"), os.O_WRONLY, 0)
	if err != nil {
		return
	}
	defer kill.Close()
	if os.WriteFile(filepath.Join(dir, "cgroup.procs"), []byte(strconv.Itoa(pid)), 0) == nil {
		_, _ = kill.WriteString("1") // The caller tries again until the process has gone.
	}
}

// removeKillingCgroup is for when the processes have all gone. As a rule there is none to remove.
func removeKillingCgroup() { _ = os.Remove(killingCgroup()) }

// killingCgroup returns the directory of a cgroup v2 below this process's own, or "" if it is in none.
func killingCgroup() string {
	cgroups, _ := os.ReadFile("/proc/self/cgroup")
	for line := range strings.Lines(string(cgroups)) {
		own, v2 := strings.CutPrefix(strings.TrimSuffix(line, "\n"), "0::")
		if !v2 {
			continue
		}
		for _, root := range []string{"/sys/fs/cgroup", "/sys/fs/cgroup/unified"} {
			if _, err := os.Stat(filepath.Join(root, own, "cgroup.controllers")); err == nil {
				return filepath.Join(root, own, fmt.Sprint("tideline-kill-", os.Getpid()))
			}
		}
	}
	return ""
}
