package commit

import "rookery/internal/replication/wire"

// A Stamp names an entry of another kernel's log on which a window rests, because it takes mail that the entry led to (C7).
// That entry was committed before the window was proposed.
type Stamp struct {
	Kernel int
	wire.Position
}

func (s *Stamp) Code(c *wire.Coder) {
	wire.Number(c, &s.Kernel)
	s.Position.Code(c)
}
