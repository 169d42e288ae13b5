package supervisor

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// orphanKiller returns a function that kills the processes that a dead supervisor has left to this one.
// It must be called before that starts. detached says that the command won't be in this process's group.
func orphanKiller(detached bool) func() {
	isStranger := findStrangers(detached)
	return func() {
		defer removeKillingCgroup()
		for ; ; time.Sleep(killAgainAfter) {
			var found []int
			signalAll(syscall.SIGKILL, nil, func(kill func(int) bool) {
				descendantsBut(isStranger, func(pid int) bool {
					found = append(found, pid)
					return kill(pid)
				})
			})
			if len(found) == 0 {
				return
			}
			for _, pid := range found {
				_, _ = syscall.Wait4(pid, nil, syscall.WNOHANG, nil) // One that is not reaped is found again.
			}
		}
	}
}

// findStrangers notes the descendants that this process has already, as after `sidecar & exec tideline`.
// Their later orphans come to this process too, and are known by their groups.
func findStrangers(detached bool) (isStranger func(pid int) bool) {
	pids, groups := map[int]bool{}, map[int]bool{}
	if unix.Waitid(unix.P_ALL, 0, new(unix.Siginfo), unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil) != unix.ECHILD {
		for pid := range descendants {
			if group, err := unix.Getpgid(pid); err == nil {
				pids[pid], groups[group] = true, detached || group != unix.Getpgrp()
			}
		}
	}
	return func(pid int) bool {
		group, err := unix.Getpgid(pid)
		return pids[pid] || err == nil && groups[group]
	}
}
