package api

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"time"
)

const (
	// MaxNamespaces bounds the map, which has a floor for each namespace in each shard. The default counts as one.
	MaxNamespaces = 256
	// RememberedNamespaceChanges is how many of the latest changes the map knows by id.
	RememberedNamespaceChanges = 32
	// Forever is the retention of events that never age out.
	Forever time.Duration = math.MaxInt64
)

// RetentionOf returns that of a Namespace or a SetNamespaceRequest.
func RetentionOf(n interface {
	GetForever() bool
	GetRetentionMs() uint64
}) time.Duration {
	if n.GetForever() {
		return Forever
	}
	return time.Duration(n.GetRetentionMs()) * time.Millisecond
}

// FormatRetention returns a retention as a person would type it, such as "90d" or "forever".
func FormatRetention(d time.Duration) string {
	const day = 24 * time.Hour
	switch {
	case d == Forever:
		return "forever"
	case d%day == 0:
		return fmt.Sprintf("%dd", d/day)
	}
	return strings.NewReplacer("h0m0s", "h", "m0s", "m").Replace(d.String())
}

// CheckNamespace says what is wrong with a request, whatever namespaces there are.
func CheckNamespace(r *SetNamespaceRequest) error {
	const longestMs = 100 * 365 * 24 * 3600 * 1000
	switch {
	case r == nil:
		return errors.New("the request names no namespace")
	case r.Remove && r.Prefix == "":
		return errors.New("the default namespace can't be removed")
	case r.Remove && (r.Retention != nil || r.QuotaBytes != nil || r.Rate != nil || r.WhenFull != 0):
		return errors.New("a request that removes a namespace has no settings")
	case r.Retention != nil && !r.GetForever() && (r.GetRetentionMs() == 0 || r.GetRetentionMs() > longestMs):
		return errors.New("a retention is from 1 ms to 100 years, or forever")
	case r.GetQuotaBytes() > 1<<62 || r.GetRate() > 1<<62:
		return errors.New("the quota or the rate is too large: 0 is no limit")
	case WhenFull_name[int32(r.WhenFull)] == "":
		return errors.New("when_full is REFUSE or TRIM")
	}
	return CheckPrefix(r.Prefix)
}
