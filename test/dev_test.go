package test

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
)

// freePorts returns the first of n ports in a row that are free just now.
func freePorts(n int) int {
	for {
		first, free := 5000+(firstPort+int(portsGiven.Add(int64(n)))-n)%4000, 0
		for ; free < n; free++ {
			listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", first+free))
			if err != nil {
				break
			}
			listener.Close()
		}
		if free == n {
			return first
		}
	}
}

func TestDevKeepsItsData(t *testing.T) {
	t.Parallel()
	port, dir := fmt.Sprint(freePorts(3)), t.TempDir()
	sh := shell{t, []string{"127.0.0.1:" + port}}
	withDev := func(use func()) {
		dev := sh.start("dev", "--port", port, "--data", dir, "--shards", fmt.Sprint(shards))
		for text := range dev.lines {
			if strings.Contains(text, "ready") {
				use()
				dev.signal(syscall.SIGINT)
			}
		}
		dev.finish(0)
	}
	withDev(func() { sh.run("append", "s", "kept") })
	withDev(func() { sh.expect("kept", "s") })
}

// freePorts counts up from a random place, so that tests which run side by side never get the same ports.
var (
	firstPort  = rand.IntN(4000)
	portsGiven atomic.Int64
)
