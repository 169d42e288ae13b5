package api

const queueSuffix = "#lock"

// LockValueKey is the item of a contender's metadata that has its value.
const LockValueKey = "value"

// QueueOf returns the service whose instances contend for a lock. The lowest incarnation holds it.
func QueueOf(lock string) string { return lock + queueSuffix }

// CheckLockName explains what is wrong with the name of a lock.
func CheckLockName(name string) error { return checkStem("lock", name, queueSuffix) }
