package cores

import (
	"encoding/binary"
	"math"

	"rookery/internal/machine"
	"rookery/internal/tuning"
)

// A Claim is what an instance sends: the party for which it wants a core, or how many cores its replays take. The zero Claim wants nothing.
type Claim struct {
	Party               uint64
	BulkySince          int64
	Replays             int
	Behind, Cold, Fresh bool
	// Home is the core to which its loop has been dealt (manners.go), or Any.
	Home int
}

// ClaimFor returns the plainest claim of a party.
func ClaimFor(party uint64) Claim { return Claim{Party: party | 1} }

// Claim is for a kernel that has a long computation to do.
func (m *Manners) Claim(hints machine.Hints) Claim {
	if !m.Switches.Use(tuning.Turns) {
		return Claim{}
	}
	c := ClaimFor(hints.Party)
	if hints.BulkySince != 0 && m.Switches.Use(tuning.OldestFirst) {
		c.BulkySince = hints.BulkySince
	}
	c.Behind = hints.Behind && m.lacksCores() && m.Switches.Use(tuning.Restraint)
	c.Cold = m.isCold && m.Switches.Use(tuning.Restraint)
	c.Fresh = hints.Fresh && m.Switches.Use(tuning.FreshFirst)
	c.Home = m.home
	return c
}

// ClaimSize is that of a Claim's Bytes.
const ClaimSize = 20

// Bytes is how it is sent.
func (c Claim) Bytes() (b [ClaimSize]byte) {
	binary.LittleEndian.PutUint64(b[:], c.Party)
	binary.LittleEndian.PutUint64(b[8:], uint64(c.BulkySince))
	b[16] = byte(min(c.Replays, math.MaxUint8))
	if c.Behind {
		b[17] = 1
	}
	if c.Cold {
		b[17] |= 2
	}
	if c.Fresh {
		b[18] = 1
	}
	b[19] = byte(min(c.Home, mostBound))
	return b
}

// ClaimIn is the reverse of Bytes.
func ClaimIn(b [ClaimSize]byte) Claim {
	return Claim{binary.LittleEndian.Uint64(b[:]), int64(binary.LittleEndian.Uint64(b[8:])), int(b[16]), b[17]&1 != 0, b[17]&2 != 0, b[18] != 0, int(b[19])}
}

// A Word is what an instance is told: one of these, or OnCore plus the core on which it may go.
type Word byte

// The words. A host with more cores than fit in one binds none.
const (
	MustWait Word = 'w'
	MayGo    Word = 'g'
	// MayRush is for replays (replays.go).
	MayRush Word = 'r'
	// AllTaken and SomeFree are about the host, and leave the last of the other words standing (occupancy.go).
	AllTaken, SomeFree Word = 't', 'f'
	OnCore             Word = 128

	mostBound = math.MaxUint8 - int(OnCore)
)

// Core is the one that a turn is bound to, or Any.
func (w Word) Core() int { return max(int(w)-int(OnCore), Any) }
