package pages

import "rookery/spec/search"

// Being central is only a hint, so here any thread that lacks the page may send an errand, whatever its mapping
// allows, and the home may stop running them at any time.

func (s *state) errandSteps(i uint8, t thread, x *stepper) {
	if s.left.Errands > 0 && s.kernels[t.on].page != owned {
		x.Try(search.Step{Format: "thread %d on k%d sends an errand", A: i, B: t.on}, func(s *state) {
			s.left.Errands--
			s.threads[i].waiting, s.threads[i].onErrand = true, true
			s.ask(message{kind: errand, from: t.on, who: i})
		})
	}
}

func (s *state) centralSteps(x *stepper) {
	if !s.declining && (s.threads[0].onErrand || s.threads[1].onErrand) {
		x.Try(search.Step{Format: "the page stops being central"}, func(s *state) { s.declining = true })
	}
}

// errand has the first that comes fetch the page. The others wait for that one.
func (s *state) errand(m message) {
	first := s.errands == 0
	if s.errands |= 1 << m.who; first {
		s.serveErrands(false)
	}
}

// serveErrands is a step of the first errand: when it comes, and in the very step in which the home is granted the page.
func (s *state) serveErrands(fetched bool) {
	own := &s.kernels[home]
	writable := own.mapping == owned || fetched && s.variant == ErrandChecksMappingOnce
	switch {
	case !writable || s.declining:
		s.declining = false
		s.answerErrands(message{kind: errandDone})
	case own.page == owned || own.page == shared && s.variant == ErrandOnReadCopy:
		s.doErrands()
	default:
		s.acquire(message{kind: acquire, from: home, who: firstErrand, level: owned})
	}
}

// doErrands changes the word, so if a thread is about to sleep on it, a wake must follow.
func (s *state) doErrands() {
	own := &s.kernels[home]
	s.trespassed = own.mapping != owned || !own.latest
	answer := message{kind: errandDone, wakes: s.sleeper == checked}
	if answer.wakes {
		s.sleeper = changed
	}
	s.answerErrands(answer)
	s.write(home)
}

func (s *state) answerErrands(answer message) {
	for i := range uint8(threads) {
		if answer.who = i; s.errands.has(i) {
			if s.send(home, s.threads[i].on, answer); s.variant == AnswerOneErrand {
				break
			}
			answer.wakes = false
		}
	}
	s.errands = 0
}

// errandDone lets the thread go on. After one that was declined it faults, as it may at any time.
func (s *state) errandDone(on uint8, m message) {
	if s.threads[m.who] = (thread{on: on}); m.wakes {
		s.ask(message{kind: wake, from: on})
	}
}
