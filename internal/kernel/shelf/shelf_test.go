package shelf

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"testing"

	"rookery/internal/codec"
	"rookery/internal/harness/seeds"
)

type record struct {
	value int
	busy  bool
	inner Map[int, *record]
}

func (r *record) Settled() bool { return !r.busy }

// state has a second pointer to the record that is busy.
type state struct {
	records Map[int, *record]
	busy    *record
}

// disk is a machine.Saver that holds one checkpoint.
type disk struct {
	root           []byte
	before, blocks map[uint64][]byte
	lastKey        uint64
	written        int
}

func (d *disk) Root(data []byte) { d.root, d.written = data, d.written+len(data) }

func (d *disk) Put(key uint64, data []byte) {
	d.blocks[key], d.written = bytes.Clone(data), d.written+len(data)
}

func (d *disk) Keep(key uint64) {
	if d.blocks[key] = d.before[key]; d.blocks[key] == nil {
		panic("a block is kept that the last checkpoint lacks")
	}
}

func (d *disk) save(s *state, whole bool) (written int) {
	if d.before, d.blocks, d.written = d.blocks, map[uint64][]byte{}, 0; whole {
		d.before = nil
	}
	saving := &Saving{Saver: d, Whole: whole, LastKey: d.lastKey}
	d.Root((&codec.Encoder{Context: saving}).AppendValue(nil, s))
	d.lastKey = saving.LastKey
	return d.written
}

func (d *disk) load(t *testing.T) *state {
	s, loading := new(state), &Loading{Blocks: func(key uint64) []byte { return d.blocks[key] }}
	if err := (&codec.Decoder{Context: loading}).DecodeValue(d.root, s); err != nil {
		t.Fatal(err)
	}
	loading.Finish()
	d.lastKey = loading.LastKey
	return s
}

func (s *state) values() map[[2]int]int {
	all := map[[2]int]int{}
	for key, r := range s.records.Unordered() {
		all[[2]int{key, -1}] = s.records.Look(key).value
		for innerKey := range r.inner.Unordered() {
			all[[2]int{key, innerKey}] = r.inner.Look(innerKey).value
		}
	}
	return all
}

func (s *state) changeAtRandom(random *rand.Rand) {
	m, key := &s.records, random.IntN(4*boxSize)
	if r := m.Get(random.IntN(3)); r != nil && random.IntN(2) == 0 {
		m = &r.inner
	}
	switch r := m.Get(key); {
	case r == nil:
		m.Set(key, &record{value: random.Int()})
	case random.IntN(4) == 0 && key >= 3:
		m.Delete(key)
	case random.IntN(4) == 0 && m == &s.records:
		s.busy.busy = false
		s.busy, r.busy = r, true
	default:
		r.value++
	}
	s.busy.value++
}

func TestEveryCheckpointHasEveryChange(t *testing.T) {
	for seed := range seeds.Each(10) {
		random, s, d := rand.New(rand.NewPCG(seed, 0)), &state{busy: new(record)}, new(disk)
		for round := range 100 {
			for range 1 << random.IntN(12) {
				s.changeAtRandom(random)
			}
			d.save(s, round == 0 || random.IntN(8) == 0)
			loaded := d.load(t)
			if !maps.Equal(loaded.values(), s.values()) {
				t.Fatalf("seed %d: checkpoint %d differs from what was saved", seed, round)
			}
			if random.IntN(2) == 0 {
				s = loaded
			}
			want := s.values()
			if s.busy.value++; s.busy.busy && maps.Equal(want, s.values()) && isIn(s, s.busy.value-1) {
				t.Fatalf("seed %d: a record that was not settled has become two", seed)
			}
		}
	}
}

func isIn(s *state, value int) bool {
	for _, r := range s.records.Unordered() {
		if r.busy && r.value == value {
			return true
		}
	}
	return false
}

func TestACheckpointCostsWhatHasChanged(t *testing.T) {
	s, d := new(state), new(disk)
	for key := range 1000 * boxSize {
		s.records.Set(key, &record{value: key})
	}
	whole := d.save(s, true)
	s.records.Get(5).value++
	s.records.Look(5000)
	s.records.Delete(50_000)
	if part := d.save(s, false); part > whole/100 {
		t.Errorf("two changes took %d bytes, and all the records %d", part, whole)
	}
}

func TestDoubtFindsAChangeThatWasNotNoted(t *testing.T) {
	defer func(size int) {
		if boxSize, doubtful = size, false; recover() == nil {
			t.Error("it went unnoticed")
		}
	}(boxSize)
	Doubt()
	s, d := new(state), new(disk)
	s.records.Set(0, new(record))
	s.records.Set(1, new(record))
	d.save(s, true)
	s.records.Look(0).value++
	d.save(s, false)
}
