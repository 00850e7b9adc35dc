package rivals

import "rookery/spec/search"

// A move is a MoveOffset.
type move struct {
	sent, reads bool
	own         uint8
}

// The stages of a read that waits for the client.
const (
	idle uint8 = iota
	asked
	followed
	looked
	reread
	answered
)

type file struct {
	world
	// The kernel's.
	own, knownOthers uint8
	down             [length + 2]move
	ended            bool
	// The client's. from and count are its answer.
	at, others, stage, from, count uint8
}

// CheckFile searches every state of a variant.
func CheckFile(v Variant) search.Result { return (&search.Model[file]{Next: v.nextOfFile}).Check() }

// move is one relative lseek.
func (s *file) move(by int8) (from uint8) {
	from, s.gone = s.gone, s.gone+uint8(by)
	s.at, s.others = s.gone, s.others+from-s.at
	return from
}

func (v Variant) nextOfFile(x *search.Stepper[file]) {
	f := &x.From
	position, free := f.own+f.knownOthers, f.stage == idle && !f.ended
	try(x, f.gone < length, "the rival reads", (*file).rivalReads)
	try(x, free && v.mayHurry() && position < length, "the job reads at once", func(s *file) {
		s.reads[position]++
		s.own++
		search.Push(s.down[:], move{sent: true, own: s.own})
	})
	try(x, free, "the job asks", func(s *file) {
		s.stage = asked
		search.Push(s.down[:], move{sent: true, reads: true, own: s.own})
	})
	try(x, f.down[0].sent, "the client follows", func(s *file) {
		m, left := search.Take(s.down[:], 0), s.at
		if by := int8(m.own + s.others - s.at); by != 0 && s.move(by) != left {
			s.failed = true
		}
		if m.reads {
			s.stage = followed
		}
	})
	try(x, f.stage == followed, "the client looks", func(s *file) {
		s.stage, s.from = looked, s.move(0)
		s.count = bytesAt(s.from)
	})
	try(x, f.stage == looked, "the client moves on", func(s *file) {
		s.stage = answered
		if from := s.move(int8(s.count)); from != s.from && v != TrustTheLook {
			s.stage, s.from = reread, from
		}
	})
	try(x, f.stage == reread, "the client goes back over what the file lacks", func(s *file) {
		others := s.others
		s.move(int8(bytesAt(s.from) - s.count))
		if s.stage, s.count = answered, bytesAt(s.from); v != CountLaterMoves {
			s.at, s.others = s.from+s.count, others
		}
	})
	try(x, f.stage == answered, "the read returns", func(s *file) {
		s.stage, s.ended, s.knownOthers, s.own = idle, s.count == 0, s.others, s.from+s.count-s.others
		if !s.ended {
			s.reads[s.from]++
		}
	})
	judge(x, &f.world, v)
}

func bytesAt(offset uint8) uint8 { return min(length-min(offset, length), 1) }
