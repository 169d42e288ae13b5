//go:build unix && !(linux && (amd64 || arm64))

package socketio

import "syscall"

const supported = true

func read(fd uintptr, p []byte) (int, error)  { return syscall.Read(int(fd), p) }
func write(fd uintptr, p []byte) (int, error) { return syscall.Write(int(fd), p) }
