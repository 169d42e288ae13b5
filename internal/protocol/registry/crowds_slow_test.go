//go:build slow

package registry

import "testing"

// The quick tests of these clusters end once the leases are marked.
func TestANewTenantsAbandonedLeasesExpireWithinAHold(t *testing.T) {
	for name, c := range map[string]*newCluster{
		"200 holders":         startCluster(0, 200, 0.01),
		"after a brief pause": startAndPauseBriefly(), "started together": startTogether(),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.run(100 * sec)
			c.expectExpiriesWithinAHold(t)
		})
	}
}
