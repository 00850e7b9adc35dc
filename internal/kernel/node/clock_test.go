package node_test

import (
	"testing"

	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

const second, hour = node.Second, 3600 * node.Second

// sleep gives a kernel the windows that it asks for until a timer is due, and returns the host's time then.
func sleep(t *testing.T, n *node.Node, host, length int64) int64 {
	t.Helper()
	for due := n.Now() + length; n.Now() < due; {
		before, next := n.Now(), n.NextWindow(due)
		if next <= host {
			t.Fatalf("at %d it wants another window at %d", host, next)
		}
		host = next
		if n.BeginWindow(host, 0); n.Now() < before {
			t.Fatalf("the guest's clock went back from %d to %d", before, n.Now())
		}
	}
	return host
}

func TestTimePassesOnAHostThatIsBehind(t *testing.T) {
	steps := []struct {
		what        string
		host, guest int64
	}{
		{"a host that is an hour ahead", 2 * hour, 2 * hour},
		{"a take-over by one that is right", hour, 2 * hour},
		{"a second later", hour + second, 2*hour + second - second/16},
		{"a hand-back", 2*hour + 2*second, 2*hour + 2*second},
		{"a host that is a little behind", 2*hour + 3*second/2, 2*hour + 2*second},
		{"which has caught up", 2*hour + 3*second, 2*hour + 3*second},
	}
	for i, step := range steps {
		n := node.New(0, node.Host{})
		for _, earlier := range steps[:i+1] {
			n.BeginWindow(earlier.host, 0)
		}
		if n.Now() != step.guest {
			t.Fatalf("%s: the guest's clock is %d, want %d", step.what, n.Now(), step.guest)
		}
		if n.NextWindow(machine.Never) != machine.Never {
			t.Fatalf("%s: a timer that is not set is due", step.what)
		}
		if wait := sleep(t, n, step.host, second) - step.host; wait < second || wait > 2*second {
			t.Fatalf("%s: a timer of a second is due in %d ns", step.what, wait)
		}
	}
}

func TestTakeOversAddNothingToTheLead(t *testing.T) {
	for _, behind := range []int64{second / 2, 3 * second / 2, 60 * second} {
		for _, lead := range []int64{0, hour} {
			n, right := node.New(0, node.Host{}), 10*hour
			n.BeginWindow(right+lead, 0)
			for range 20 {
				n.BeginWindow(right, 0)
				right = sleep(t, n, right, second)
				n.BeginWindow(right-behind, 0)
				right = sleep(t, n, right-behind, second) + behind
			}
			if n.Now() > right+lead {
				t.Errorf("with a host %d ns behind, a lead of %d ns has grown to %d", behind, lead, n.Now()-right)
			}
		}
	}
}

func TestALeadDecays(t *testing.T) {
	const lead = 600 * second
	for what, pass := range map[string]func(*node.Node) int64{
		"while timers run": func(n *node.Node) int64 { return sleep(t, n, hour, 16*lead) },
		"at rest":          func(n *node.Node) int64 { n.BeginWindow(hour+lead, 0); return hour + lead },
	} {
		n := node.New(0, node.Host{})
		n.BeginWindow(hour+lead, 0)
		n.BeginWindow(hour, 0)
		if host := pass(n); n.Now() != host {
			t.Errorf("%s, the guest's clock stays %d ns ahead", what, n.Now()-host)
		}
	}
}

func TestTimersFireWhereEveryWindowIsLate(t *testing.T) {
	n := node.New(0, node.Host{})
	n.BeginWindow(2*hour, 0)
	for window := range int64(10) {
		n.BeginWindow(hour+window*3*second, 0)
	}
	if n.Now() < 2*hour+second {
		t.Errorf("only %d ns have passed", n.Now()-2*hour)
	}
}

// runWindows has a kernel with a core of 1 GHz compute for a second, on a host that runs so many instructions a second.
// It returns the kernel, and how far a guest saw the clock lead in the last window.
func runWindows(hostRate uint64) (n *node.Node, lead int64) {
	const windows = 100
	n = node.New(0, node.Host{Config: &node.Config{Cores: []node.Core{{Hertz: 1e9}}, Booted: hour}})
	n.Boot()
	for window := range int64(windows) {
		n.BeginWindow(hour+window*second/windows, 0)
		n.AccountForWindow(true)
		n.Ticks += hostRate / windows
		n.Counters.Instructions += hostRate / windows
		lead = n.Show(node.Uptime) - (window+1)*second/windows
	}
	return n, lead
}

func TestAFastHostDiscountsCPUTimeAndLeavesNoLead(t *testing.T) {
	for _, hostRate := range []uint64{2e9, 4e9, 20e9} {
		n, lead := runWindows(hostRate)
		counted := int64(hostRate - n.Discount().Of(hostRate))
		if lead > 5*node.Millisecond || counted < second*8/10 || counted > second*12/10 {
			t.Errorf("at %d instructions a second, the clock leads by %d ns, and a second of work counts as %d ns", hostRate, lead, counted)
		}
	}
}

func TestASlowHostShowsAsStolenTime(t *testing.T) {
	n, lead := runWindows(25e7)
	if unused := n.Unused(); lead > 0 || n.Discount() != 0 || unused.Idle != 0 || unused.Stolen/(second/100) != 74 {
		t.Errorf("the lead is %d ns, the discount %d, and the unused time %+v", lead, n.Discount(), unused)
	}
}
