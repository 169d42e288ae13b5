// Package trial has temporary switches.
package trial

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"time"
)

func on(s string) bool { return strings.Contains(os.Getenv("TRIAL"), s) }

var (
	NoSpacing, NoHelp, OldRounds, OldGap, NoZeros, LateDead = on("S"), on("H"), on("R"), on("G"), on("Z"), on("D")
	Spacing, Gap                                            atomic.Int64
)

func init() {
	dir := os.Getenv("TRIAL_DIR")
	if dir == "" {
		return
	}
	go func() {
		f, _ := os.Create(fmt.Sprint(dir, "/t", os.Getpid()))
		for range time.Tick(50 * time.Millisecond) {
			if Gap.Load() > 0 {
				fmt.Fprintln(f, time.Now().UnixMilli(), Spacing.Load(), Gap.Load())
			}
		}
	}()
}
