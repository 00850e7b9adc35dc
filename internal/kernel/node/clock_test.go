package node_test

import (
	"testing"

	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

func TestTimePassesOnAHostThatIsBehind(t *testing.T) {
	const second, hour = node.Second, 3600 * node.Second
	n := node.New(0, node.Host{})
	for _, step := range []struct {
		what        string
		host, guest int64
	}{
		{"a host that is an hour ahead", 2 * hour, 2 * hour},
		{"a take-over by one that is right", hour, 2 * hour},
		{"a second later", hour + second, 2*hour + second},
		{"a hand-back", 2*hour + 2*second, 2*hour + 2*second},
		{"a host that is a little behind", 2*hour + 3*second/2, 2*hour + 2*second},
		{"which has caught up", 2*hour + 3*second, 2*hour + 3*second},
	} {
		if n.BeginWindow(step.host, 0); n.Now() != step.guest {
			t.Fatalf("%s: the guest's clock is %d, want %d", step.what, n.Now(), step.guest)
		}
		if wait := n.ByHostClock(n.Now()+second) - step.host; wait < second || wait > 2*second {
			t.Fatalf("%s: a timer of a second is due in %d ns", step.what, wait)
		}
		if n.ByHostClock(machine.Never) != machine.Never {
			t.Fatalf("%s: a timer that is not set is due", step.what)
		}
	}
}
