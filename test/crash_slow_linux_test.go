//go:build slow

package test

import (
	"os/exec"
	"testing"

	"github.com/harborline/tideline/internal/localcluster"
)

// unmount waits until the kernel has released a node's volume. A mount namespace that any
// other program has made meanwhile has a copy of the mount, and keeps the file system alive.
func unmount(t *testing.T, n *localcluster.Node) {
	inDirectoryOf(t, n, `umount "$1"`)
	eventually(t, "no loop device has the volume", func() bool {
		devices, err := exec.Command("losetup", "--associated", n.Dir+".img").Output()
		check(t, err)
		return len(devices) == 0
	})
}

// The node's directory is a file system on a loop device, which needs root.
func TestAVolumeThatWasMountedAgainIsNotProved(t *testing.T) {
	for name, script := range map[string]string{
		"the same volume": `mount -o loop "$1.img" "$1"`,
		"its snapshot":    `cp "$1.snapshot" "$1.img"; mount -o loop "$1.img" "$1"`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startBesideDead(t, func(c cluster) {
				n := c.Node(1)
				n.Kill()
				inDirectoryOf(t, n, `mkfs.ext4 -q -d "$1" "$1.img" 2G; mount -o loop "$1.img" "$1"`)
				t.Cleanup(func() { inDirectoryOf(t, n, `umount --lazy "$1"`) })
				check(t, n.Start())
				check(t, c.WaitRepaired(deadline(t)))
			})
			// While it stays mounted, the node goes on.
			c.Node(1).Kill()
			check(t, c.Node(1).Start())
			for _, stream := range c.appendToEveryShard("proved") {
				c.expect("before on-two proved", stream)
			}
			inDirectoryOf(t, c.Node(1), `fsfreeze -f "$1"; cp "$1.img" "$1.snapshot" || true; fsfreeze -u "$1"`)
			c.Node(1).Kill()
			unmount(t, c.Node(1))
			inDirectoryOf(t, c.Node(1), script)
			c.expectWait("proved")
		})
	}
}
