//go:build slow

package bench

import "testing"

func TestNoDeliveryIsOwedBecauseOnePartEndsLate(t *testing.T) {
	t.Parallel()
	late, w := lateWorker(t, 6)
	playTwoParts(t, Config{Binary: late, Workers: 1, Workload: w})
}
