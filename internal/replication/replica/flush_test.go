package replica

import "testing"

func TestAFlushAllowsOnlyForACrowdThatCouldBeTheChipsOwn(t *testing.T) {
	for _, c := range []struct{ kernelsPerCore, crowd, counted int }{{4, 80, 0}, {128, 80, 80}, {20, 80, 40}, {128, 2, 0}} {
		n := &Node{cfg: Config{KernelsPerCore: c.kernelsPerCore, Crowd: func() int { return c.crowd }}}
		if got, want := (gateHost{n}).Crowding(), waitAmong(c.counted); got != want {
			t.Errorf("with %d kernels and %d threads for each core it allows %d ns, not %d", c.kernelsPerCore, c.crowd, got, want)
		}
	}
}
