//go:build slow

package test

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"unsafe"

	"github.com/miekg/dns"
	"golang.org/x/sys/unix"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/backup"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

// With a confinement in this variable, the test's program puts itself under it, and becomes a node.
const confinementVariable = "TEST_CONFINEMENT"

type confinement struct {
	Program string
	// Calls has the numbers of the system calls that are allowed. Any other ends in a stack trace.
	Calls []uint32
}

func init() {
	var c confinement
	if json.Unmarshal([]byte(os.Getenv(confinementVariable)), &c) == nil {
		panic(c.exec())
	}
}

// exec runs on the main thread, as all initialization does, so the new program has that thread's filter.
func (c confinement) exec() error {
	filter := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}} // The call's number comes first.
	for _, number := range c.Calls {
		filter = append(filter,
			unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: number, Jf: 1},
			unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW})
	}
	filter = append(filter, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_TRAP})
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if _, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(program))); errno != 0 {
		return errno
	}
	return unix.Exec(c.Program, os.Args, os.Environ())
}

// allowedByUnit returns the numbers of the calls in the unit's filter, as package unix knows them.
func allowedByUnit(t *testing.T) (calls []uint32) {
	allowed := unitSetting(t, "SystemCallFilter")
	if slices.Contains(allowed, "@system-service") {
		group, err := os.ReadFile("testdata/system-service.txt")
		check(t, err)
		_, names, _ := strings.Cut(string(group), "\n")
		allowed = append(allowed, strings.Fields(names)...)
	}
	if slices.Contains(allowed, "newfstatat") {
		allowed = append(allowed, "fstatat") // Its name there, on some processors.
	}
	dir, err := exec.Command("go", "list", "-f", "{{.Dir}}", "golang.org/x/sys/unix").Output()
	check(t, err)
	table, err := os.ReadFile(filepath.Join(strings.TrimSpace(string(dir)), "zsysnum_linux_"+runtime.GOARCH+".go"))
	check(t, err)
	for _, call := range regexp.MustCompile(`SYS_(\w+) += (\d+)`).FindAllStringSubmatch(string(table), -1) {
		if number, _ := strconv.Atoi(call[2]); slices.Contains(allowed, strings.ToLower(call[1])) {
			calls = append(calls, uint32(number))
		}
	}
	return calls
}

func startUnderUnit(t *testing.T, config localcluster.Config) secureCluster {
	encoded, err := json.Marshal(confinement{clustertest.Binary(t), allowedByUnit(t)})
	check(t, err)
	config.Env, config.Secure, config.Shards = []string{confinementVariable + "=" + string(encoded)}, true, shards
	nodes, err := localcluster.Start(deadline(t), config) // By default it runs this program.
	check(t, err)
	t.Cleanup(func() {
		for _, n := range nodes.Nodes() {
			log, _ := os.ReadFile(n.Log)
			if _, trace, ok := strings.Cut(string(log), "SIGSYS"); ok {
				t.Errorf("node %d made a call that the unit forbids%.1500s", n.Index, trace)
			}
		}
		clustertest.Report(t, nodes)
		check(t, nodes.Close())
	})
	return withTokens(t, cluster{nodes, shell{t, nodes.Addrs()}})
}

func TestANodeMakesOnlyTheSystemCallsThatItsUnitAllows(t *testing.T) {
	const streams, events = 20, 300
	c, dnsAddr := startUnderUnit(t, localcluster.Config{Args: []string{"--pprof", "--max-bytes", "1GiB"}}), freeAddr(t)
	c.serveDNS(c.Node(0), dnsAddr, "app/")
	eachStream := func(do func(name string)) {
		var running sync.WaitGroup
		for i := range streams {
			running.Go(func() { do(fmt.Sprint("app/", i)) })
		}
		running.Wait()
	}
	// Each stream's records lie among the others', so reading them back is enough to get a file mapped.
	eachStream(func(name string) {
		for range events {
			if _, err := c.admin.Append(deadline(t), name, make([]byte, 4<<10)); err != nil {
				t.Error(err)
				return
			}
		}
	})
	takeBackup := func() {
		t.Helper()
		if err := backup.Take(deadline(t), c.admin, backup.ReadAhead, func(*api.BackupPart) error { return nil }); err != nil {
			t.Fatal(err)
		}
	}
	restartAll := func() {
		check(t, c.Stop(deadline(t)))
		check(t, c.Boot(deadline(t)))
	}
	check(t, errOf(c.admin.RegisterOnce(deadline(t), client.Instance{Service: "app/s", Name: "1", Endpoint: "10.0.0.1:80", TTL: patience}, false)))
	eventually(t, "DNS answers", func() bool {
		return errOf(dns.Exchange(new(dns.Msg).SetQuestion("s.app.tideline.", dns.TypeA), dnsAddr)) == nil
	})
	for _, path := range []string{"/", "/metrics", "/v1/status", "/debug/pprof/profile?seconds=1"} {
		check(t, errOf(io.ReadAll(c.https(0, c.root, path, "").Body)))
	}
	restartAll()
	for range 5 {
		takeBackup()
	}

	c.Node(0).Pause()
	takeBackup()
	c.Node(0).Resume()
	check(t, c.WaitRepaired(deadline(t)))
	for _, harm := range []func(dir string) error{damageLargestFile, os.RemoveAll} {
		c.Node(1).Kill()
		check(t, harm(c.Node(1).Dir))
		check(t, c.Node(1).Start())
		check(t, c.WaitRepaired(deadline(t)))
		takeBackup()
	}
}

func damageLargestFile(dir string) error {
	var largest string
	var size int64
	paths, _ := filepath.Glob(filepath.Join(dir, "*", "*"))
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil && info.Size() > size {
			largest, size = path, info.Size()
		}
	}
	f, err := os.OpenFile(largest, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	return errOf(f.WriteAt([]byte("damage"), size/4))
}
