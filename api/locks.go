package api

import "strings"

const queueSuffix = "#lock"

// LockValueKey is the item of a contender's metadata that has its value.
const LockValueKey = "value"

// QueueOf returns the service whose instances contend for a lock. The lowest incarnation holds it.
func QueueOf(lock string) string { return lock + queueSuffix }

// IsQueue reports whether a service is a lock's queue.
func IsQueue(service string) bool { return strings.HasSuffix(service, queueSuffix) }

// CheckLockName explains what is wrong with the name of a lock.
func CheckLockName(name string) error { return checkStem("lock", name, queueSuffix) }

// TakesTurns reports whether a service is a lock's queue or a group's members, where one instance's end lets another begin.
func TakesTurns(service string) bool {
	return IsQueue(service) || strings.HasSuffix(service, membersSuffix)
}
