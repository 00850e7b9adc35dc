package replica

import "testing"

// Two answers that each waited out a pause are no run of late answers, if the lease was good in between.
// The second pause may have ended behind a cut.
func TestPausesFarApartEarnNoGrace(t *testing.T) {
	n := &Node{cfg: Config{Layout: Layout{Kernels: 12}}, now: 100 * second}
	m := &n.majority
	m.init(n)
	answerAfterPause(m)
	n.now += 10 * second
	m.relayed(n.now)
	answerAfterPause(m)
	if m.graceEnds > n.now {
		t.Errorf("a roll call that is 4 s old counts for another %d ms", (m.graceEnds-n.now)/millisecond)
	}
}

type silentHost struct{ Host }

func (silentHost) Send(int, Lane, []byte) {}

// The same, for a witness whose only timely word in between was its own roll call.
func TestOwnRollCallEndsARunOfLateAnswers(t *testing.T) {
	n := &Node{cfg: Config{Layout: Layout{Kernels: 12}, Host: silentHost{}}, now: 100 * second}
	m := &n.majority
	m.init(n)
	answerAfterPause(m)
	n.now += 10 * second
	m.receive(1, frameAsk, &roll{echo: n.now})
	for from := 1; from < 12; from++ {
		m.receive(from, framePong, &roll{echo: n.now})
	}
	answerAfterPause(m)
	if m.graceEnds > n.now {
		t.Errorf("a roll call that is 4 s old counts for another %d ms", (m.graceEnds-n.now)/millisecond)
	}
}

// answerAfterPause delivers a witness's answer that has waited 4 s in a socket.
func answerAfterPause(m *majority) {
	asked := m.n.now
	m.n.now += 4 * second
	m.receive(m.witnesses.at(0), frameVouch, &roll{echo: asked, stamp: asked})
}

// askedHost notes to whom the first frame went.
type askedHost struct {
	Host
	asked *int
}

const askedNobody = -1

func (h askedHost) Send(to int, _ Lane, _ []byte) {
	if *h.asked == askedNobody {
		*h.asked = to
	}
}

// A connection is refused at once, and the loop tells the Node of that and steps it again before it looks at anything else.
func TestDeadWitnessesAreNotAskedWithoutEnd(t *testing.T) {
	var asked int
	n := &Node{cfg: Config{Layout: Layout{Kernels: 12}, Host: askedHost{asked: &asked}}, now: 100 * second}
	n.majority.init(n)
	w := &n.majority.witnesses
	for range 3 {
		n.next = never
		for _, keeper := range append(w.keepers, askedNobody) {
			asked = askedNobody
			if w.ask(); asked != keeper {
				t.Fatalf("it has asked %d, and not %d", asked, keeper)
			}
			w.down(asked)
		}
		if n.next > n.now+w.patience {
			t.Fatal("it does not soon ask again")
		}
		n.now = n.next
	}
}
