package replica

import (
	"rookery/internal/failpoint"
	"rookery/internal/replication/wire"
)

// A leader proposes windows only while its instance has lately heard from more than half of the
// kernels' own instances. On a small chip Raft sees to that. On a large one, if each busy instance pinged all
// others, the pings would be most of the traffic. So an instance asks a witness, which calls the roll
// on behalf of all who ask. The witnesses are the keepers, and an idle chip sends nothing.
//
// Every batch between kernels also relays the time of the last roll call, so that a kernel that is woken
// by another need not wait for its answer. That is hearsay: it shows that the instance hears, and not that
// it is heard. So it only bridges the wait for an answer, and counts for neither clients nor askers.
const (
	// majorityLease is how long a roll call counts for, from when it was begun. Unlike a timeout it does
	// not grow with the lag, which one pause can raise: it is a promise.
	majorityLease = 1400 * millisecond
	// grace is how long each answer counts for, where answers keep coming with less than that of their
	// lease left. Without it a network or a host that is so slow would stop the chip for good.
	grace = 400 * millisecond
	// overloadSlack is how many times the lateness of its timers an overloaded instance adds to the lease.
	overloadSlack = 16
	// An instance asks again when the last is askAge old. A witness calls again at callAge.
	askAge  = 500 * millisecond
	callAge = 300 * millisecond
)

// roll is a question or an answer. Both times are on the clock of the one who asked.
type roll struct{ echo, stamp int64 }

func (r *roll) Code(c *wire.Coder) {
	wire.Number(c, &r.echo)
	wire.Number(c, &r.stamp)
}

type majority struct {
	n *Node
	// stamp is a time after which more than half of all instances answered this one, or its witness.
	stamp int64
	// hearsay is the latest stamp of any instance. It is not believed past hearsayEnds, which is set
	// when the stamp is found too old, and lifted by a timely answer.
	hearsay, hearsayEnds int64
	// lateSince is when the first of an unbroken run of late answers came.
	lateSince, graceEnds int64
	// testAt is a timer that tests whether the host is as overloaded as it seems, or zero.
	testAt int64
	// lastAnswered is when the latest question was asked that any witness has answered.
	lastAnswered int64

	witnesses witnesses

	heard    []int64 // for each instance, when the last ping that it answered was sent
	calledAt int64   // when the last roll call began
	proved   int64   // when the last one began that a majority answered
	widenAt  int64
	askers   []asker
}

type asker struct {
	instance      int
	echo, arrived int64
}

func (m *majority) init(n *Node) {
	m.n, m.widenAt, m.lateSince, m.hearsayEnds = n, never, never, never
	m.witnesses.init(n)
}

// holds reports whether windows may be proposed, and keeps that so for as long as it is called.
func (m *majority) holds() bool {
	n := m.n
	if n.date.unknown {
		return false
	}
	if n.cfg.Layout.Kernels <= maxSeats {
		return true
	}
	if n.now-m.stamp > askAge {
		m.hearsayEnds = min(m.hearsayEnds, n.now-askAge)
	}
	age := n.now - m.believed()
	// On an overloaded host the promise does not hold. There no answer could come within the lease, and
	// every question adds to the load. So hearsay will do, even if it is old.
	excused, overload := age, n.lag.overload(n.now)
	if overload > 0 {
		excused = n.now - m.hearsay - overloadSlack*overload
	}
	if excused >= askAge {
		m.witnesses.ask()
	}
	if failpoint.On(failpoint.IgnoreMajority) {
		return true
	}
	return age < majorityLease || n.now < m.graceEnds || excused < majorityLease && m.stillOverloaded()
}

// believed is the time of the last roll call that counts for windows.
func (m *majority) believed() int64 {
	if failpoint.Compiled && failpoint.On(failpoint.BelieveHearsayForEver) {
		return max(m.stamp, m.hearsay)
	}
	return max(m.stamp, min(m.hearsay, m.hearsayEnds))
}

// stillOverloaded tells overload from pauses in a row, which make timers just as late: a timer that is
// set afterwards is late as well. If it is not, that ends the overload, and this is not asked again.
func (m *majority) stillOverloaded() bool {
	if m.testAt == 0 {
		m.testAt = m.n.now + millisecond
	}
	return m.n.reached(m.testAt)
}

// covers reports whether the lease, with neither grace nor slack, reaches to time t.
func (m *majority) covers(t int64) bool {
	return m.n.cfg.Layout.Kernels <= maxSeats || t-m.stamp < majorityLease || failpoint.On(failpoint.IgnoreMajorityForClients)
}

// relayed takes hearsay. A stamp from a clock that is ahead is of no use. One that is timely ends a run
// of late answers, but only if it is believed: an instance that hears well and is slow to be heard lives on grace.
func (m *majority) relayed(stamp int64) {
	if stamp > m.hearsay && stamp <= m.n.now {
		m.hearsay = stamp
	}
	latest := m.believed()
	if failpoint.Compiled && failpoint.On(failpoint.HearsayDeniesGrace) {
		latest = m.hearsay
	}
	if m.timely(latest) {
		m.lateSince = never
	}
}

// answered takes the stamp of a witness's roll call, or of this instance's own.
func (m *majority) answered(stamp int64) {
	if stamp > m.stamp && stamp <= m.n.now {
		m.stamp = stamp
	}
	if m.timely(m.stamp) {
		m.hearsayEnds = never
	}
	m.relayed(stamp)
}

func (m *majority) timely(stamp int64) bool { return m.n.now-stamp <= majorityLease-grace }

// excuse grants grace for a late answer, but only if its roll call began after another late answer
// came. So what waited in a socket during a pause gets none.
func (m *majority) excuse(stamp int64) {
	if m.timely(m.stamp) {
		return
	}
	now := m.n.now
	if m.lateSince = min(m.lateSince, now); stamp > m.lateSince {
		m.graceEnds = now + grace
	}
}

func (m *majority) receive(from int, kind frameKind, r *roll) {
	n := m.n
	switch kind {
	case frameAsk:
		m.onAsk(asker{from, r.echo, n.now})
	case frameVouch:
		if r.echo >= m.lastAnswered { // or else it tells only of that witness, which may have been paused
			m.lastAnswered = r.echo
			n.lag.observe(n.now, n.now-r.echo)
		}
		m.answered(r.stamp)
		m.excuse(r.stamp)
		m.witnesses.answered(from)
	case framePing:
		n.send(from, framePong, 0, r)
	case framePong:
		m.onPong(from, r.echo)
	}
}

func (m *majority) onAsk(a asker) {
	n := m.n
	if n.now-m.stamp < callAge {
		m.vouch(a)
		return
	}
	if len(m.askers) == n.cfg.Layout.Instances() {
		m.askers = m.askers[1:]
	}
	wait := callAge
	if m.proved < m.calledAt {
		wait = 2 * m.witnesses.patience // a second call would only slow the answers to the first
	}
	if m.askers = append(m.askers, a); n.now-m.calledAt < wait+2*n.lag.ofHost(n.now) {
		return
	}
	if m.heard == nil {
		m.heard = make([]int64, n.cfg.Layout.Kernels)
	}
	// A bare majority is enough, so call one: those who answered the last call that had a majority, since on
	// a slow network nobody has answered the very last. The rest are called soon after, unless those answer.
	wanted := len(m.heard)/2 + 1
	for i, heard := range m.heard {
		if heard >= m.proved && wanted > 0 {
			n.send(i, framePing, 0, &roll{echo: n.now})
			wanted--
		}
	}
	m.calledAt, m.widenAt = n.now, min(m.widenAt, n.now+min(n.stretch(m.witnesses.patience/5), n.leaseSlack(m.witnesses.patience)))
}

// leaseSlack is the longest that a question about the lease waits for one peer before others are asked too. The lease does not grow
// with the lag, so neither may this, but for the part which more questions would make worse.
func (n *Node) leaseSlack(patience int64) int64 { return patience + 4*n.lag.ofHost(n.now) }

func (m *majority) step() {
	if m.n.lag.overload(m.n.now) == 0 {
		m.testAt = 0
	}
	if n := m.n; n.fire(&m.widenAt) {
		for i, heard := range m.heard {
			if heard < m.calledAt {
				n.send(i, framePing, 0, &roll{echo: m.calledAt})
			}
		}
	}
}

func (m *majority) onPong(from int, echo int64) {
	if from >= len(m.heard) || echo <= m.heard[from] || echo > m.calledAt {
		return
	}
	if m.heard[from] = echo; echo <= m.proved {
		return
	}
	count := 0
	for _, heard := range m.heard {
		if heard >= echo {
			count++
		}
	}
	if 2*count <= len(m.heard) {
		return
	}
	m.n.lag.observe(m.n.now, m.n.now-echo)
	m.answered(echo)
	if m.proved = echo; echo == m.calledAt {
		m.widenAt = never
	}
	for _, a := range m.askers {
		m.vouch(a)
	}
	m.askers = nil
}

// vouch gives the stamp on the asker's clock. Its question took some time to come, so that errs on
// the early side.
func (m *majority) vouch(a asker) {
	shift := a.echo - a.arrived
	m.n.send(a.instance, frameVouch, 0, &roll{echo: m.n.now + shift, stamp: m.stamp + shift})
}
