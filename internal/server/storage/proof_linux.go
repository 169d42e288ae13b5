package storage

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// mountOf names this run of the kernel, and the present mount of a file's file system. The kernel makes
// a directory in /sys/fs, with a new inode number, each time that it mounts a device. Unlike a mount's id,
// that number is the same in each namespace, and so after systemd has restarted a service.
//
// Only ext4 and XFS are taken, since neither can go back to a snapshot while it is mounted.
func mountOf(file *unix.Stat_t) (string, error) {
	kernel, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return "", err
	}
	if device, err := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(uint64(file.Dev)), unix.Minor(uint64(file.Dev)))); err == nil {
		for _, kind := range []string{"ext4", "xfs"} {
			var mount unix.Stat_t
			if unix.Stat(filepath.Join("/sys/fs", kind, filepath.Base(device)), &mount) == nil {
				return fmt.Sprint(string(kernel), kind, mount.Ino), nil
			}
		}
	}
	return "", errors.New("the data directory is not on ext4 or XFS, or /sys is hidden")
}

// lockInPlace takes the same lock as vfs.Lock, but leaves the file's times alone, and with them any note's proof.
func lockInPlace(d directory) (io.Closer, error) {
	if !d.isReal() {
		return d.fs.Lock(d.join(lockName))
	}
	f, err := os.OpenFile(d.join(lockName), os.O_RDWR|os.O_CREATE, fileMode)
	if err != nil {
		return nil, err
	}
	if err := unix.FcntlFlock(f.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}); err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

// checkInMemory fails for a directory that could itself be restored from a snapshot of a disk.
func checkInMemory(dir string) error {
	var info unix.Statfs_t
	if err := unix.Statfs(dir, &info); err != nil {
		return fmt.Errorf("%s: %w", dir, err)
	}
	if info.Type != unix.TMPFS_MAGIC {
		return fmt.Errorf("%s is not a tmpfs", dir)
	}
	return nil
}
