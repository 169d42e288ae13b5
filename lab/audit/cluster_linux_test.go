package main

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// startIdler starts a cluster of one, whose node does nothing.
func startIdler(t *testing.T) (*cluster, *node) {
	t.Helper()
	dir := t.TempDir()
	c := &cluster{binary: filepath.Join(dir, "idler"), dir: dir}
	if err := os.WriteFile(c.binary, []byte("#!/bin/sh\nexec sleep 600\n"), 0o755); err != nil {
		t.Fatal(err)
	}
	n, err := c.addNode()
	if err != nil {
		t.Fatal(err)
	}
	if err := c.start(n); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.stop(syscall.SIGKILL, n) })
	return c, n
}

func TestANodeOutlivesTheShellThatStartedTheAudit(t *testing.T) {
	_, n := startIdler(t)
	// Only a group that has no parent in its session is hung up on, and the audit is this one's.
	if group, err := syscall.Getpgid(n.process.Pid); err != nil || group != n.process.Pid {
		t.Errorf("node %d is in process group %d (%v), want its own", n.process.Pid, group, err)
	}
}

func TestAnExitIsReportedThoughTheNextFaultKillsThatNode(t *testing.T) {
	c, n := startIdler(t)
	signalAll(syscall.SIGUSR1, n)
	<-n.exited
	how := syscall.SIGUSR1.String()
	if err := c.stop(syscall.SIGKILL, n); err == nil || !strings.Contains(err.Error(), how) {
		t.Errorf("killing a node that had died of %s gave %v", how, err)
	}
	if log, err := os.ReadFile(n.data + ".log"); !strings.Contains(string(log), how) {
		t.Errorf("its log is %q (%v)", log, err)
	}
}
