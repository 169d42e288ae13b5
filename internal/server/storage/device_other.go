//go:build !linux

package storage

import "github.com/cockroachdb/pebble/v2/vfs"

// Other systems are for development, and all their reads go through the cache.

func setDirect(vfs.File, bool) bool { return false }

func uncache(vfs.File) {}
