package pages

import "rookery/spec/search"

type stepper = search.Stepper[state]

// next emits every state that can follow x.From.
func next(x *stepper) {
	s := &x.From
	// These are bound to happen.
	for i, t := range s.threads {
		if t.pinning {
			x.Try(search.Step{Format: "thread %d runs", A: uint8(i)}, func(s *state) { s.threads[i].pinning = false })
		}
	}
	for from := range uint8(kernels) {
		for to := range uint8(kernels) {
			s.deliveries(from, to, x)
		}
	}
	if x.Steps == 0 && s.unfinished() {
		x.Stuck("a change or a thread waits for ever")
	}
	// These may.
	for i, t := range s.threads {
		if !t.flying && !t.waiting {
			s.threadSteps(uint8(i), t, x)
		}
	}
	s.centralSteps(x)
	s.lenderSteps(x)
	for c := unmap; c <= bringHome && s.change == unchanging && s.left.Changes > 0; c++ {
		if c == replace || s.reserved || s.kernels[home].mapping != absent {
			x.Try(search.Step{Format: "the home begins to %s", Word: changeNames[c]}, func(s *state) { s.beginChange(home, c) })
		}
	}
}

func (s *state) threadSteps(i uint8, t thread, x *stepper) {
	k := &s.kernels[t.on]
	if k.mapping == owned && k.page == owned {
		x.Try(search.Step{Format: "thread %d stores on k%d", A: i, B: t.on}, func(s *state) { s.write(t.on) })
	}
	s.futexSteps(i, t, x)
	if t.pinning {
		return
	}
	if t.on != home {
		s.farSteps(t.on, x)
		s.remoteAtomicSteps(i, t, x)
		s.reserveSteps(t.on, x)
	}
	for want := shared; want <= owned && s.left.Asks > 0; want++ {
		if k.mapping == absent && t.on != home && !k.hole && !k.barred && k.offer.kind == none || k.mapping >= want && k.page < want {
			x.Try(search.Step{Format: "thread %d faults on k%d, to %s", Word: levelNames[want], A: i, B: t.on}, func(s *state) { s.fault(i, want) })
		}
		if k.page < want {
			x.Try(search.Step{Format: "k%d guesses that it will %s", Word: levelNames[want], A: t.on}, func(s *state) {
				s.left.Asks--
				s.ask(message{kind: acquire, from: t.on, who: nobody, level: want})
			})
		}
	}
	for to := range uint8(kernels) {
		if to != t.on && s.left.Moves > 0 {
			x.Try(search.Step{Format: "thread %d leaves k%d for k%d", A: i, B: t.on, C: to}, func(s *state) {
				s.left.Moves--
				s.leave(i, to, false)
			})
		}
		if to != t.on && s.left.Consigns > 0 {
			x.Try(search.Step{Format: "thread %d consigns the page, and leaves k%d for k%d", A: i, B: t.on, C: to}, func(s *state) {
				s.left.Consigns--
				s.leave(i, to, true)
			})
		}
	}
}

func (s *state) farSteps(on uint8, x *stepper) {
	for _, c := range []change{unmap, protect} {
		if s.left.Changes > 0 {
			x.Try(search.Step{Format: "k%d begins to %s", Word: changeNames[c], A: on}, func(s *state) { s.beginChange(on, c) })
		}
	}
	if s.left.Offers > 0 {
		x.Try(search.Step{Format: "k%d asks for an offer", A: on}, func(s *state) {
			s.left.Offers--
			s.ask(message{kind: askOffer, from: on})
		})
	}
	if k := &s.kernels[on]; k.mapping == absent && k.offer.kind != none {
		x.Try(search.Step{Format: "k%d takes up its offer", A: on}, func(s *state) { s.kernels[on].takeUp() })
	}
}

func (s *state) futexSteps(i uint8, t thread, x *stepper) {
	k := &s.kernels[t.on]
	if s.left.Sleeps > 0 && t.on != home && k.mapping != absent && k.page != absent {
		request := message{kind: sleep, from: t.on, level: k.page, ownerEpoch: k.ownerEpoch}
		x.Try(search.Step{Format: "thread %d checks the word and asks to sleep", A: i}, func(s *state) {
			s.left.Sleeps--
			s.sleeper, s.sleepsOn = checked, t.on
			s.ask(request)
		})
	}
	if s.sleeper == checked && t.on != s.sleepsOn && k.mapping == owned && k.page == owned {
		x.Try(search.Step{Format: "thread %d stores and wakes", A: i}, func(s *state) {
			s.write(t.on)
			s.sleeper = changed
			s.ask(message{kind: wake, from: t.on})
		})
	}
}

func (s *state) deliveries(from, to uint8, x *stepper) {
	for place, m := range &s.links[from][to] {
		if m.kind == none {
			return
		}
		if place == 0 || s.variant == RecallOvertakes && m.kind == recallRange {
			x.Try(search.Step{Format: "%s goes from k%d to k%d", Word: kindNames[m.kind], A: from, B: to}, func(s *state) {
				if m := s.links[from][to].take(place); to == home && m.kind != handOff {
					s.atHome(from, m)
				} else {
					s.atHolder(to, m)
				}
			})
		}
	}
}

var (
	levelNames  = [...]string{shared: "read", owned: "write"}
	changeNames = [...]string{unmap: "unmap", replace: "map anew", protect: "protect", bringHome: "bring the page home"}
	kindNames   = [...]string{
		fetchMapping: "a request for the mapping", mappingGrant: "the mapping", refusal: "a refusal",
		acquire: "a request for the page", pageGrant: "a grant of the page", recallPage: "a recall of the page",
		pageRecalled: "the answer to a recall of the page", recallRange: "a recall of the range", returnedPage: "the page",
		rangeRecalled: "the answer to a recall of the range", surrender: "a surrender", handOff: "a thread",
		carried: "news of where the page went", handOver: "a hand-over", edit: "a change", askOffer: "a request for an offer",
		offerGrant: "an offer", recallOffer: "a recall of the offer", takenUp: "what was taken up", sleep: "a request to sleep", wake: "a wake",
		remoteAtomic: "a remote atomic", remoteAtomicDone: "the answer to a remote atomic",
		stepIntoReserve: "a step into the reserve", reserveGrant: "the reserve", recallLoan: "a recall of the loan", loanEnded: "the end of the loan",
	}
)

// drain steps whatever has been woken, as a kernel does before it reads another message.
func (s *state) drain() {
	for k := uint8(1); k < kernels; k++ {
		s.serveHandOvers(k)
		s.serveRecall(k)
		s.serveRangeRecall(k)
		s.serveRecall(k)
	}
	for s.change != unchanging && !s.withdrawing && s.fence == 0 {
		if !s.raised && s.variant != ChangeWhileLent && s.callIn() {
			break
		}
		if s.raised {
			s.finishChange()
		} else {
			s.raiseFence()
		}
	}
	for r := s.line[0]; r.kind != none && (s.handOver(r) || s.recallConflicts(r) && s.grant(r)); r = s.line[0] {
		s.line.take(0)
	}
}
