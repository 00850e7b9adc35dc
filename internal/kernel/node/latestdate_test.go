package node_test

import (
	"math/rand/v2"
	"testing"

	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
)

// A datedChip gives a kernel a window only when it has something to do, as a leader does.
type datedChip struct {
	*nodetest.Chip
	now, set int64
	messages int
}

func newDatedChip(kernels int) *datedChip {
	c := &datedChip{Chip: nodetest.New(kernels), now: 100 * hour}
	c.Nodes[0].Config.ManyHosts = true
	c.Receive = func(link nodetest.Link, payload []byte) {
		c.messages++
		c.window(link.To, func(n *node.Node) { n.Receive(link.From, payload) })
	}
	return c
}

func (c *datedChip) window(id node.ID, input func(*node.Node)) {
	n := c.Nodes[id]
	n.NoteDateSet(c.set)
	n.BeginWindow(c.now+c.set, 0)
	input(n)
	n.ReviewDate()
	n.FireTimers()
}

type dateSeeker struct {
	latest node.LatestDate
	date   int64
}

func (s *dateSeeker) Serve(t *node.Task) (any, error) {
	err := s.latest.Step(t)
	if err == nil {
		s.date = t.Node.Date()
	}
	return nil, err
}

func (c *datedChip) latestDate(id node.ID) int64 {
	seeker := new(dateSeeker)
	c.window(id, func(n *node.Node) { n.Spawn(seeker) })
	for c.Settle(); seeker.date == 0; c.Settle() {
		c.now += second / 2
		c.window(id, func(*node.Node) {})
	}
	return seeker.date
}

type longSleep struct{}

func (longSleep) Serve(t *node.Task) (any, error) { return nil, t.WakeAt(1000 * hour) }

func TestNoKernelIsAheadOfTheLatestDate(t *testing.T) {
	const kernels = 4
	for seed := range uint64(300) {
		c, random := newDatedChip(kernels), rand.New(rand.NewPCG(seed, 0))
		c.window(3, func(n *node.Node) { n.Spawn(longSleep{}) })
		for step := range 60 {
			switch id := node.ID(random.IntN(kernels)); random.IntN(5) {
			case 0:
				c.set = []int64{0, 0, 5, -5, 120, -120}[random.IntN(6)] * second
			case 1:
				c.now += random.Int64N(200*second) >> random.IntN(10)
			case 2:
				latest := c.latestDate(id)
				c.window(node.ID(random.IntN(kernels)), func(n *node.Node) {
					if n.Date() > latest+second/4 {
						t.Fatalf("seed %d, step %d: kernel %d is %d ns ahead of kernel %d", seed, step, n.ID, n.Date()-latest, id)
					}
				})
			default:
				c.window(id, func(*node.Node) {})
			}
			c.Settle()
		}
	}
}

func TestTheLatestDateCostsMessagesOnlyWhileThereMayBeALead(t *testing.T) {
	c := newDatedChip(4)
	if c.latestDate(0); c.messages != 0 {
		t.Errorf("with a clock that was never set, it took %d messages", c.messages)
	}
	c.set, c.now = -hour, c.now+2*hour
	c.latestDate(0)
	c.messages = 0
	if c.latestDate(0); c.messages != 0 {
		t.Errorf("with the lead gone, it took %d messages", c.messages)
	}
}

func TestTheLatestDateDoesWithoutABlockedKernelUntilThatIsBack(t *testing.T) {
	c := newDatedChip(3)
	c.window(0, func(*node.Node) {})
	c.window(2, func(n *node.Node) { n.Spawn(longSleep{}) })
	c.set, c.now, c.Held[nodetest.Link{From: 0, To: 2}] = -hour, c.now+2*hour, true
	for _, most := range []int64{node.LongPatience + second, second} {
		began := c.now
		if c.latestDate(0); c.now-began > most {
			t.Errorf("it took %d ns, and should take at most %d", c.now-began, most)
		}
	}
	clear(c.Held)
	c.Settle()
	if lead := c.latestDate(0) - c.now - c.set; lead < hour-second {
		t.Errorf("the lead of an hour shows as %d ns", lead)
	}
}
