//go:build slow

package supervisor

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ownNetwork moves the test's thread, and the programs that it starts, to a new network, and runs a script there.
func ownNetwork(t *testing.T, script string) {
	runtime.LockOSThread() // The thread ends with the test.
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Fatal(os.NewSyscallError("unshare", err))
	}
	if said, err := exec.Command("sh", "-ec", "ip link set lo up; "+script).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
}

// outlast lights a fuse for an hour, and returns when that has made so many tries.
func outlast(t *testing.T, tries uint8) *unix.TCPInfo {
	f, err := lightFuse(os.Getpid(), syscall.SIGCONT, systemClock()+time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	defer f.putOut()
	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		info, err := unix.GetsockoptTCPInfo(int(f), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil || !f.burning() {
			t.Fatalf("the fuse has blown an hour early, or was never lit: %v", err)
		}
		if info.Retransmits >= tries {
			return info
		}
	}
	t.Fatal("the fuse makes no tries")
	return nil
}

func TestAFirewallDoesNotBlowAFuse(t *testing.T) {
	for _, hook := range []string{"input", "output"} {
		for _, verdict := range []string{"drop", "reject", "reject with tcp reset"} {
			t.Run(hook+" "+verdict, func(t *testing.T) {
				t.Parallel()
				ownNetwork(t, fmt.Sprintf("nft 'table ip t { chain c { type filter hook %s priority 0; tcp flags syn %s; }; }'", hook, verdict))
				outlast(t, 2)
			})
		}
	}
}

// Newer kernels let only a privileged process give a TCP socket a filter.
func TestAFuseNeedsNoPrivilege(t *testing.T) {
	for _, verdict := range []string{"accept", "drop", "reject", "reject with tcp reset"} {
		t.Run(verdict, func(t *testing.T) {
			t.Parallel()
			ownNetwork(t, fmt.Sprintf("nft 'table ip t { chain c { type filter hook input priority 0; tcp flags syn %s; }; }'", verdict))
			var none [2]unix.CapUserData
			if err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &none[0]); err != nil {
				t.Fatal(err)
			}
			outlast(t, 2)
		})
	}
}

// With pauses of a second, a fuse would use up its tries in two minutes. Older kernels lack these settings.
func TestAFusesPausesGrowWhateverTheMachinesSettings(t *testing.T) {
	t.Parallel()
	ownNetwork(t, "cd /proc/sys/net/ipv4; echo 1000 >tcp_rto_max_ms || :; echo 0 >tcp_syn_linear_timeouts || :")
	if pause := time.Duration(outlast(t, 2).Rto) * time.Microsecond; pause < 2*time.Second {
		t.Errorf("after two tries the pause is only %v", pause)
	}
}

func TestNoFuseIsAimedAtAStrangerWithTheCommandsID(t *testing.T) {
	command := exec.Command("true")
	if err := command.Run(); err != nil {
		t.Fatal(err)
	}
	command.Process.Pid = os.Getpid()
	if groups := groupsOf(command.Process); len(groups) > 0 {
		t.Errorf("a command that has gone has the groups %v", groups)
	}
}

// refuseFilters has any kernel refuse this thread a socket filter, as newer ones refuse an ordinary user.
func refuseFilters(t *testing.T) { refuseOption(t, unix.SO_ATTACH_FILTER) }

func refuseOption(t *testing.T, option uint32) {
	const load, unless, answer = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, unix.BPF_RET | unix.BPF_K
	const call, thirdArgument = 0, 32
	rules := []unix.SockFilter{
		{Code: load, K: call}, {Code: unless, K: unix.SYS_SETSOCKOPT, Jf: 3},
		{Code: load, K: thirdArgument}, {Code: unless, K: option, Jf: 1},
		{Code: answer, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM)}, {Code: answer, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(rules)), Filter: &rules[0]}
	if _, _, err := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(&program))); err != 0 {
		t.Fatal(os.NewSyscallError("prctl", err))
	}
}

func TestAFuseWithoutAFilterBurnsThoughAFirewallRaisesItsTTL(t *testing.T) {
	ownNetwork(t, "nft 'table ip t { chain c { type filter hook output priority 0; ip ttl set 255; }; }'")
	refuseFilters(t)
	outlast(t, 2)
}

func TestAFuseWithoutAFilterIgnoresAResetWithTheHighestTTL(t *testing.T) {
	t.Parallel()
	ownNetwork(t, "echo 255 >/proc/sys/net/ipv4/ip_default_ttl; nft 'table ip t { chain c { type filter hook input priority 0; tcp flags syn reject with tcp reset; }; }'")
	refuseFilters(t)
	outlast(t, 2)
}

func TestAFuseNeedsNeitherFilterNorKey(t *testing.T) {
	t.Parallel()
	ownNetwork(t, ":")
	refuseFilters(t)
	refuseOption(t, unix.TCP_MD5SIG)
	outlast(t, 2)
}

func TestAFuseWithNeitherFilterNorKeyBurnsThoughAFirewallRaisesItsTTL(t *testing.T) {
	t.Parallel()
	ownNetwork(t, "nft 'table ip t { chain c { type filter hook output priority 0; ip ttl set 255; }; }'")
	refuseFilters(t)
	refuseOption(t, unix.TCP_MD5SIG)
	outlast(t, 2)
}

const raiseAndReject = "table ip t { chain c { type filter hook output priority 0; tcp flags syn ip ttl set 255 reject; }; }"

func TestARefusalThatQuotesARaisedTTLDoesNotBlowAFuse(t *testing.T) {
	t.Parallel()
	ownNetwork(t, "nft '"+raiseAndReject+"'")
	outlast(t, 2)
}

func TestAFuseBlowsOnTimeThoughAFirewallBeginsToRefuseIt(t *testing.T) {
	t.Parallel()
	ownNetwork(t, ":")
	refuseFilters(t)
	victim := exec.Command("sleep", "60")
	if err := victim.Start(); err != nil {
		t.Fatal(err)
	}
	at := systemClock() + 4*time.Second
	f, err := lightFuse(victim.Process.Pid, syscall.SIGKILL, at)
	if err != nil {
		t.Error(err)
	}
	defer f.putOut()
	if said, err := exec.Command("nft", raiseAndReject).CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, said)
	}
	if err := victim.Wait(); err == nil || systemClock() < at-100*time.Millisecond {
		t.Errorf("the process ended with %v, %v before its deadline", err, at-systemClock())
	}
}

// A kernel before 5.7 doesn't let an ordinary user choose a socket's device.
func TestAFuseThatARefusalWouldBlowIsNotLit(t *testing.T) {
	t.Parallel()
	ownNetwork(t, "nft '"+raiseAndReject+"'")
	refuseOption(t, unix.SO_BINDTOIFINDEX)
	if f, err := lightFuse(os.Getpid(), syscall.SIGCONT, systemClock()+time.Hour); err != errAnswered {
		f.putOut()
		t.Errorf("got %v, want %v", err, errAnswered)
	}
}

func TestADistantDeadlineHasAFuseThatIsReplacedInTime(t *testing.T) {
	f, day := fuses{waking: noFuse, groups: map[int]fuse{}}, systemClock()+24*time.Hour
	if err := f.moveTo(deadline{day, day}); err != nil {
		t.Fatal(err)
	}
	first := f.waking
	if ms, err := unix.GetsockoptInt(int(first), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT); int64(ms) != longestFuse.Milliseconds() {
		t.Errorf("the fuse is %d ms long: %v", ms, err)
	}
	f.litAt -= longestFuse * 2 / 3
	if f.cover(nil, nil); f.waking == first || f.waking.putOut() {
		t.Error("a fuse that has mostly burnt was not replaced")
	}
}

func TestAFuseIsLitThoughAnotherProgramHasEveryPort(t *testing.T) {
	defer portsRanOut.Store(false)
	ownNetwork(t, "echo 40000 40003 >/proc/sys/net/ipv4/ip_local_port_range")
	for port := 40000; port <= 40003; port++ {
		taken, err := net.Listen("tcp4", fmt.Sprint("127.0.0.1:", port))
		if err != nil {
			t.Fatal(err)
		}
		defer taken.Close()
	}
	outlast(t, 2)
}

func TestAReaderOfTheSupervisorsDescriptorsTripsNoWire(t *testing.T) {
	victim := exec.Command("sleep", "60")
	if err := victim.Start(); err != nil {
		t.Fatal(err)
	}
	w, err := setTripwire(victim.Process.Pid)
	if err != nil {
		t.Error(err)
	} else {
		for _, end := range w {
			if fd, err := unix.Open(fmt.Sprint("/proc/self/fd/", end), unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err == nil {
				_, _ = unix.Read(fd, make([]byte, 1))
				unix.Close(fd)
			}
		}
		w.remove()
	}
	_ = victim.Process.Signal(syscall.SIGTERM)
	if err := victim.Wait(); fmt.Sprint(err) != "signal: terminated" {
		t.Errorf("the process ended with %v before it was asked to", err)
	}
}

func TestAFuseIsLitThoughAnotherProgramHasEveryPortOfEveryAddress(t *testing.T) {
	defer portsRanOut.Store(false)
	ownNetwork(t, "echo 40000 40003 >/proc/sys/net/ipv4/ip_local_port_range")
	for port := 40000; port <= 40003; port++ {
		taken, err := net.Listen("tcp4", fmt.Sprint(":", port))
		if err != nil {
			t.Fatal(err)
		}
		defer taken.Close()
	}
	outlast(t, 2)
}

func TestAFirewallDoesNotBlowAFuseOnTheSharedPort(t *testing.T) {
	portsRanOut.Store(true)
	t.Cleanup(func() { portsRanOut.Store(false) })
	TestAFirewallDoesNotBlowAFuse(t)
	TestAFuseNeedsNoPrivilege(t)
}
