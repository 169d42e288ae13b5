package api

import (
	"errors"
	"fmt"
)

// RevisionOf returns an instance's revision. It is its incarnation until the first update.
func RevisionOf(in *Instance) uint64 { return max(in.Revision, in.Incarnation) }

// CheckFence explains what is wrong with a fence.
func CheckFence(f *Fence) error {
	if err := CheckName("lock", f.GetLock()); err != nil {
		return fmt.Errorf("the fence's %w", err)
	}
	if f.Token == 0 {
		return errors.New("the fence's token is 0 or missing: give the incarnation with which you hold the lock")
	}
	return nil
}
