package fs

import (
	"testing"

	"rookery/internal/kernel/node"
)

func TestOnlyManyWritersOnManyHostsCrowdAGateway(t *testing.T) {
	for _, c := range []struct {
		writers            int
		gap                int64
		manyHosts, crowded bool
	}{
		{node.LeastCrowd, node.Millisecond, true, true}, {node.LeastCrowd, node.Millisecond, false, false},
		{node.LeastCrowd - 1, node.Millisecond, true, false}, {4 * node.LeastCrowd, crowdPeriod / 8, true, false},
	} {
		n := node.New(0, node.Host{Config: &node.Config{ManyHosts: c.manyHosts, Cores: make([]node.Core, c.writers)}})
		var crowd crowd
		for i := range 4 * node.LeastCrowd {
			n.BeginWindow(node.Second+int64(i)*c.gap, 1)
			crowd.note(n, node.ID(i%c.writers))
		}
		if n.Service() > 0 != c.crowded {
			t.Errorf("%+v: its service counts as %d threads", c, n.Service())
		}
		if n.BeginWindow(n.Now()+4*crowdPeriod, 1); n.Service() > 0 {
			t.Errorf("%+v: it keeps programs away long after the last flush", c)
		}
	}
}

func TestOneHostSparesItsGatewayOnlyIfItHasKernelsToSpare(t *testing.T) {
	const cores = 16
	for _, c := range []struct {
		kernels, writers int
		crowded          bool
	}{{cores + 1, node.LeastCrowdOnOneHost, true}, {cores + 1, node.LeastCrowdOnOneHost - 1, false}, {cores, cores, false}} {
		n := node.New(0, node.Host{Config: &node.Config{HostCores: cores, Cores: make([]node.Core, c.kernels)}})
		n.BeginWindow(node.Second, 1)
		var crowd crowd
		for writer := range node.ID(c.writers) {
			crowd.note(n, writer)
		}
		if n.Service() > 0 != c.crowded {
			t.Errorf("%+v: its service counts as %d threads", c, n.Service())
		}
	}
}
