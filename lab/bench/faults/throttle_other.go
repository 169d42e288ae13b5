//go:build !linux

package faults

// askForPromptWakeups leaves the thread as it is: only Linux takes such a request.
func askForPromptWakeups() {}
