//go:build !linux

package cli

import "os"

// unnamedFile returns an empty file that no other process can open.
func unnamedFile() (*os.File, error) {
	f, err := os.CreateTemp("", "tideline-batch-")
	if err == nil {
		_ = os.Remove(f.Name()) // At worst it stays, readable only by its owner.
	}
	return f, err
}
