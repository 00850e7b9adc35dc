package pages

import "rookery/spec/search"

// Being central is only a hint, so here any thread that lacks the page may send a remote atomic, whatever its mapping
// allows, and the home may stop running them at any time.

func (s *state) remoteAtomicSteps(i uint8, t thread, x *stepper) {
	if s.left.RemoteAtomics > 0 && s.kernels[t.on].page != owned {
		x.Try(search.Step{Format: "thread %d on k%d sends a remote atomic", A: i, B: t.on}, func(s *state) {
			s.left.RemoteAtomics--
			s.threads[i].waiting, s.threads[i].onRemoteAtomic = true, true
			s.ask(message{kind: remoteAtomic, from: t.on, who: i})
		})
	}
}

func (s *state) centralSteps(x *stepper) {
	if !s.declining && (s.threads[0].onRemoteAtomic || s.threads[1].onRemoteAtomic) {
		x.Try(search.Step{Format: "the page stops being central"}, func(s *state) { s.declining = true })
	}
}

// remoteAtomic has the first that comes fetch the page. The others wait for that one.
func (s *state) remoteAtomic(m message) {
	first := s.remoteAtomics == 0
	if s.remoteAtomics |= 1 << m.who; first {
		s.serveRemoteAtomics(false)
	}
}

// serveRemoteAtomics is a step of the first remote atomic: when it comes, and in the very step in which the home is granted the page.
func (s *state) serveRemoteAtomics(fetched bool) {
	own := &s.kernels[home]
	writable := own.mapping == owned || fetched && s.variant == RemoteAtomicChecksMappingOnce
	switch {
	case !writable || s.declining:
		s.declining = false
		s.answerRemoteAtomics(message{kind: remoteAtomicDone})
	case own.page == owned || own.page == shared && s.variant == RemoteAtomicOnReadCopy:
		s.doRemoteAtomics()
	default:
		s.acquire(message{kind: acquire, from: home, who: firstRemoteAtomic, level: owned})
	}
}

// doRemoteAtomics changes the word, so if a thread is about to sleep on it, a wake must follow.
func (s *state) doRemoteAtomics() {
	own := &s.kernels[home]
	s.trespassed = own.mapping != owned || !own.latest
	answer := message{kind: remoteAtomicDone, wakes: s.sleeper == checked}
	if answer.wakes {
		s.sleeper = changed
	}
	s.answerRemoteAtomics(answer)
	s.write(home)
}

func (s *state) answerRemoteAtomics(answer message) {
	for i := range uint8(threads) {
		if answer.who = i; s.remoteAtomics.has(i) {
			if s.send(home, s.threads[i].on, answer); s.variant == AnswerOneRemoteAtomic {
				break
			}
			answer.wakes = false
		}
	}
	s.remoteAtomics = 0
}

// remoteAtomicDone lets the thread go on. After one that was declined it faults, as it may at any time.
func (s *state) remoteAtomicDone(on uint8, m message) {
	if s.threads[m.who] = (thread{on: on}); m.wakes {
		s.ask(message{kind: wake, from: on})
	}
}
