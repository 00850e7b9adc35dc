package fabric

import (
	"fmt"
	"math"
	"math/rand/v2"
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
