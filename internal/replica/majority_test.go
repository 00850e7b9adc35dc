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
