//go:build linux

package main

import (
	"os/exec"
	"testing"
	"time"
)

// The script ends once a stall has ended. Its exit code says whether the child that it froze itself is frozen still.
func TestAStallThawsNothingThatTheTestHasFrozen(t *testing.T) {
	const script = `
		sleep 60 & child=$!
		kill -STOP $child
		stalls=0
		trap 'stalls=$((stalls + 1))' CONT
		while [ $stalls -lt 20 ]; do sleep 0.01; done
		grep -q 'State:.T' /proc/$child/status
		status=$?
		kill -KILL $child
		exit $status`
	stalls, err := runStalled(exec.Command("sh", "-c", script), 20*time.Millisecond, 5*time.Millisecond)
	if err != nil || stalls < 20 {
		t.Errorf("after %d stalls: %v", stalls, err)
	}
}
