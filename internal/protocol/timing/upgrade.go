package timing

import "time"

// UpgradeFinishesAfter is how long every member runs a newer release before the cluster raises its version by itself.
// It is the time in which an operator can still go back, and in which the bugs remain whose fixes need that version.
const UpgradeFinishesAfter = 10 * time.Minute

// UpgradeRetry is how often each node then proposes that.
const UpgradeRetry = time.Second
