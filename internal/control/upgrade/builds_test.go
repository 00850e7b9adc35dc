package upgrade_test

import "testing"

// Every test builds what it misses. test.sh runs this one first, with the network, from which a release may need modules.
func TestBinariesAreBuilt(t *testing.T) {
	for _, build := range []func(*testing.T) string{thisVersion, pointRelease, guest, firstVersion, secondVersion, thirdVersion, fourthVersion} {
		build(t)
	}
}
