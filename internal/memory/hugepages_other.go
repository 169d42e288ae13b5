//go:build !linux

package memory

func requestHugePages(int) {}
