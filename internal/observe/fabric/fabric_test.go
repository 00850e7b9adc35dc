package fabric

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"rookery/internal/control/chip/config"
)

// network has 16 cores. A cycle takes a nanosecond, and so does a byte on a link.
func network(t *testing.T, topology string, replicas int) *Network {
	d, err := config.Parse(fmt.Sprintf("[[cores]]\ntype = 'a'\ncount = 16\n[os]\nreplicas = %d\n"+
		"[fabric]\ntopology = %q\nhop = '10ns'\nlink = '1GB/s'\nsend_cycles = 20\nreceive_cycles = 30", replicas, topology))
	if err != nil {
		t.Fatal(err)
	}
	return New(d)
}

func TestAMessageTakesItsHops(t *testing.T) {
	for topology, hops := range map[string]int{"mesh": 5, "mesh 8x2": 7, "torus 4x4": 3, "ring": 2, "crossbar": 2} {
		n := network(t, topology, 1)
		sent, arrived := n.Send(Message{From: 0, To: 14, Bytes: 100}, 1000)
		links := 0
		n.Use(func(_ Link, busy float64) { links += int(busy / 128) }, func(int, float64) {})
		if want := float64(1000 + 20 + 10*hops + 128 + 30); sent != 1020 || arrived != want || links != hops {
			t.Errorf("on a %s it leaves at %v, and arrives over %d links at %v, and not at %v", topology, sent, links, arrived, want)
		}
		if got, want := n.RoundTrip(0, 14, 100), float64(2*(20+10*hops+30)+64+128); got != want || n.Messages != 1 {
			t.Errorf("on a %s a round trip takes %v, and not %v", topology, got, want)
		}
	}
}

func TestMessagesQueueOnlyWhereTheyMeet(t *testing.T) {
	n := network(t, "mesh", 1)
	const alone = 20 + 10 + 640 + 30
	for _, c := range []struct {
		Message
		at, want float64
	}{
		{Message{1, 2, 640, 1}, 5000, 5000 + alone},
		{Message{1, 2, 640, 1}, 0, alone}, // before what was booked first
		{Message{2, 1, 640, 1}, 0, alone},
		{Message{0, 3, 640, 1}, 0, 20 + 640 + 640 + 2*10 + 30},
	} {
		if _, got := n.Send(c.Message, c.at); got != c.want {
			t.Errorf("%+v arrives at %v, and not at %v", c.Message, got, c.want)
		}
	}
}

func TestReplicasAddHopsAndMessages(t *testing.T) {
	const leg = 20 + 2*10 + 30
	for replicas, want := range map[int]float64{1: leg + 64, 3: 2*leg + 128 + 64, 5: 3*leg + 2*128 + 64} {
		n := network(t, "crossbar", replicas)
		if _, got := n.Send(Message{From: 0, To: 9}, 0); got != want || n.Messages != uint64(replicas) || n.ForReplicas != uint64(replicas-1) {
			t.Errorf("with %d replicas it takes %v and %d messages, and not %v", replicas, got, n.Messages, want)
		}
	}
}

// Each core asks all others again and again, with a pause between. The reference sends each message by itself.
// Alone they are equal. Where they meet on slow links, they are as far apart as docs/fabric.md says.
func TestBroadcastsTakeAsLongAsTheirMessages(t *testing.T) {
	const cores, rounds = 16, 50
	oneByOne := func(n *Network, asker int, at float64) float64 {
		var others []int
		for i := 1; i < cores; i++ {
			others = append(others, (asker+i)%cores)
		}
		return n.AskEach(asker, others, at)
	}
	storm := func(n *Network, askers int, pause float64, ask func(*Network, int, float64) float64) (end float64, busy []float64) {
		due, left := make([]float64, askers), slices.Repeat([]int{rounds}, askers)
		for range askers * rounds {
			id := slices.Index(due, slices.Min(due))
			n.Now = due[id]
			answered := ask(n, id, n.Now)
			end, due[id], left[id] = max(end, answered), answered+pause, left[id]-1
			if left[id] == 0 {
				due[id] = math.Inf(1)
			}
		}
		n.Use(func(_ Link, time float64) { busy = append(busy, time) }, func(_ int, time float64) { busy = append(busy, time) })
		return end, append(busy, float64(n.Messages), float64(n.ForReplicas), float64(n.Bytes))
	}
	for _, topology := range []string{"mesh", "torus", "ring", "crossbar"} {
		for _, replicas := range []int{1, 3} {
			for _, c := range []struct {
				askers           int
				pause, tolerance float64
			}{{1, 5000, 0}, {4, 0, 0.2}, {cores, 0, 0.2}, {cores, 5000, 0.2}} {
				n := network(t, topology, replicas)
				want, wantBusy := storm(n.Empty(), c.askers, c.pause, oneByOne)
				got, busy := storm(n, c.askers, c.pause, (*Network).AskAll)
				if math.Abs(got/want-1) > c.tolerance || !slices.Equal(busy, wantBusy) {
					t.Errorf("%+v on a %s with %d replicas end at %v, and not at %v, and use %v for %v", c, topology, replicas, got, want, busy, wantBusy)
				}
			}
		}
	}
}

// The reference keeps each nanosecond by itself.
func TestACalendarGivesEachMomentOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var c calendar
	var taken [1 << 16]bool
	for now := 0; now < 60_000; now += random.IntN(24) {
		at, length := now+random.IntN(300), 1+random.IntN(20)
		start, end := c.book(float64(now), float64(at), float64(length))
		first := math.MaxInt
		for ; length > 0; at++ {
			if !taken[at] {
				taken[at], length, first = true, length-1, min(first, at)
			}
		}
		if end != float64(at) || start > float64(first) {
			t.Fatalf("at %d it gives %v to %v, and not %d to %d", now, start, end, first, at)
		}
	}
}
