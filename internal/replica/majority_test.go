package replica

import "testing"

// Two answers that each waited out a pause are no run of late answers, if the lease was good in between.
// The second pause may have ended behind a cut.
func TestPausesFarApartEarnNoGrace(t *testing.T) {
	n := &Node{cfg: Config{Layout: Layout{Kernels: 12}}, now: 100 * second}
	m := &n.majority
	m.init(n)
	answerAfterPause := func() {
		asked := n.now
		n.now += 4 * second
		m.receive(m.witnesses.at(0), frameVouch, &roll{echo: asked, stamp: asked})
	}
	answerAfterPause()
	n.now += 10 * second
	m.relayed(n.now)
	answerAfterPause()
	if m.graceEnds > n.now {
		t.Errorf("a roll call that is 4 s old counts for another %d ms", (m.graceEnds-n.now)/millisecond)
	}
}
