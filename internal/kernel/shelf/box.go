package shelf

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/machine"
)

var (
	// boxSize weighs what a change to one record costs against what every box costs each checkpoint.
	boxSize  = 128
	doubtful bool
)

// Doubt is for tests. It makes boxes tiny, and has every checkpoint prove that those it keeps are up to date.
func Doubt() { boxSize, doubtful = 2, true }

type box[K comparable, R Record] struct {
	entries []*entry[K, R]
	stale   bool
	key     uint64
	// inner are the blocks that its records name: frames, and the boxes of Maps inside them.
	inner []uint64
	// data is kept for a whole checkpoint, if that can do without the records.
	data []byte
}

// Saving is a checkpoint that is being written. The codec's context must embed one.
type Saving struct {
	Saver machine.Saver
	Whole bool
	// LastKey is the greatest key that a block has been given.
	LastKey uint64

	named    []uint64 // the blocks so far
	puts     int
	spare    []*codec.Encoder
	lastSize int // of a box, as a guess at the next
}

func (s *Saving) saving() *Saving { return s }

// NewKey returns the key for a new block.
func (s *Saving) NewKey() uint64 {
	s.LastKey++
	return s.LastKey
}

// Blocks is how many blocks have been put or kept.
func (s *Saving) Blocks() int { return len(s.named) }

// Put writes a block.
func (s *Saving) Put(key uint64, data []byte) {
	s.Saver.Put(key, data)
	s.named, s.puts = append(s.named, key), s.puts+1
}

// Keep names a block that has not changed.
func (s *Saving) Keep(key uint64) {
	s.Saver.Keep(key)
	s.named = append(s.named, key)
}

// Encode implements codec.Custom. The loose records go where the Map is, and so keep their identity.
func (m *Map[K, R]) Encode(e *codec.Encoder) {
	s := e.Context.(interface{ saving() *Saving }).saving()
	m.repack()
	e.Uint(uint64(len(m.boxes)))
	for _, b := range m.boxes {
		b.save(s, e.Context)
		e.Uint(b.key)
	}
	e.Value(&m.loose)
}

// repack empties the stale boxes, and fills as many new ones as it can.
func (m *Map[K, R]) repack() {
	var none R
	m.boxes = slices.DeleteFunc(m.boxes, func(b *box[K, R]) bool {
		for i := 0; b.stale && i < len(b.entries); i++ {
			if e := b.entries[i]; e.Record != none {
				m.loosen(e)
			}
		}
		return b.stale
	})
	if len(m.loose) < boxSize {
		return
	}
	loose := m.loose
	var settled []*entry[K, R]
	m.loose = nil
	for _, e := range loose {
		if !e.Record.Settled() {
			m.loosen(e)
		} else if settled = append(settled, e); len(settled) == boxSize {
			m.addBox(&box[K, R]{entries: settled})
			settled = make([]*entry[K, R], 0, boxSize)
		}
	}
	for _, e := range settled {
		m.loosen(e)
	}
}

func (m *Map[K, R]) addBox(b *box[K, R]) {
	m.boxes = append(m.boxes, b)
	for _, e := range b.entries {
		e.box = b
	}
}

func (b *box[K, R]) save(s *Saving, context any) {
	saved := b.key != 0
	if !saved {
		b.key = s.NewKey()
	}
	if !saved || doubtful || s.Whole && b.data == nil {
		puts, was := s.puts, b.data
		b.encode(s, context)
		if saved && doubtful && (!bytes.Equal(b.data, was) || s.puts > puts && !s.Whole) {
			panic(fmt.Sprintf("a %T was changed in a step that had not had it from Get", b.entries[0].Record))
		}
	} else {
		for _, key := range b.inner {
			s.Keep(key)
		}
	}
	if saved && !s.Whole {
		s.Keep(b.key)
	} else {
		s.Put(b.key, b.data)
	}
	b.forgetData()
}

func (b *box[K, R]) forgetData() {
	if len(b.inner) > 0 && !doubtful {
		b.data = nil
	}
}

func (b *box[K, R]) encode(s *Saving, context any) {
	for _, e := range b.entries {
		if tied, ok := any(e.Record).(Tied); ok {
			defer tied.Untie()()
		}
	}
	encoder := &codec.Encoder{Context: context}
	if last := len(s.spare) - 1; last >= 0 {
		encoder, s.spare = s.spare[last], s.spare[:last]
	}
	before := len(s.named)
	b.data = encoder.AppendValue(make([]byte, 0, s.lastSize), &b.entries)
	b.inner, s.spare, s.lastSize = slices.Clone(s.named[before:]), append(s.spare, encoder), len(b.data)
}

// Loading is a checkpoint that is being read. The codec's context must embed one.
type Loading struct {
	Blocks func(key uint64) []byte
	// LastKey is the greatest key that has been read.
	LastKey uint64

	named []uint64
	later []func()
}

func (l *Loading) loading() *Loading { return l }

// Block reads a block.
func (l *Loading) Block(key uint64) []byte {
	l.Name(key)
	return l.Blocks(key)
}

// Name notes a block that is not read yet.
func (l *Loading) Name(key uint64) { l.named, l.LastKey = append(l.named, key), max(l.LastKey, key) }

// Later has Finish call f, after it has completed the Maps that have been read so far.
func Later(d *codec.Decoder, f func()) {
	l := loadingOf(d)
	l.later = append(l.later, f)
}

// Finish must follow the decoding, and come before any Map is used.
func (l *Loading) Finish() {
	for _, f := range l.later {
		f()
	}
}

func loadingOf(d *codec.Decoder) *Loading {
	context, ok := d.Context.(interface{ loading() *Loading })
	if !ok {
		d.Fail(errors.New("a shelf outside a checkpoint"))
	}
	return context.loading()
}

// Decode implements codec.Custom.
func (m *Map[K, R]) Decode(d *codec.Decoder) {
	l := loadingOf(d)
	for range d.Uint() {
		b := &box[K, R]{key: d.Uint()}
		b.data = bytes.Clone(l.Block(b.key))
		before := len(l.named)
		if err := (&codec.Decoder{Context: d.Context}).DecodeValue(b.data, &b.entries); err != nil {
			d.Fail(err)
		}
		b.inner = slices.Clone(l.named[before:])
		b.forgetData()
		m.addBox(b)
	}
	d.Value(&m.loose)
	Later(d, func() {
		for i, e := range m.loose {
			e.at = i
			m.index(e)
		}
		for _, b := range m.boxes {
			for _, e := range b.entries {
				m.index(e)
			}
		}
	})
}
