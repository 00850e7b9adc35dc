package sim

import (
	"bytes"
	"fmt"
	"runtime/debug"

	"github.com/zeebo/xxh3"

	"rookery/internal/machine"
	"rookery/internal/replication/replica"
	"rookery/internal/storage/chunkfile"
)

// history checks that each kernel has one past: whoever applies a window gets to the state that the
// shadow got to, whoever sends a message sends the one that the shadow sends, and every message is
// delivered once and in order.
type history struct {
	chip    *Chip
	kernels []*shadow
	// streams has the digest of each message that one peer has sent to another, or zero for one that has been overtaken.
	streams map[[2]machine.Peer][]uint64
	// unsure has them as they were before the last rollback, for a sender of which that may have kept more than is known.
	unsure  map[[2]machine.Peer][]uint64
	ignored bool
}

// shadow is a copy of a kernel that no fault touches. It follows one window behind.
type shadow struct {
	id      machine.Peer
	machine machine.Machine
	live    []*timedMachine // those that have applied the last window, of which any may be a standby

	windows        map[uint64]mark // by index
	last           uint64
	clock          int64
	start, length  uint64
	sent, received map[machine.Peer]uint64
	blocks         map[uint64][]byte // of its last checkpoint
	chunks         chunkfile.Memory
	steps          []step // all, if there are Options.Blackouts
}

// mark is where a window left a machine.
type mark struct{ term, ticks, hash uint64 }

func (h *history) init(c *Chip) {
	h.chip, h.streams = c, map[[2]machine.Peer][]uint64{}
	for id := range c.opts.Kernels {
		h.kernels = append(h.kernels, newShadow(machine.Peer(id)))
	}
}

func newShadow(id machine.Peer) *shadow {
	return &shadow{id: id, chunks: chunkfile.Memory{}, windows: map[uint64]mark{}, sent: map[machine.Peer]uint64{}, received: map[machine.Peer]uint64{}}
}

func (h *history) close() {
	for _, s := range h.kernels {
		if s.machine != nil {
			s.machine.Close()
			s.machine = nil
		}
	}
}

func (h *history) failf(format string, args ...any) {
	if !h.ignored {
		h.chip.fail(fmt.Errorf(format, args...))
	}
}

// Applied is part of replica.Observer, as are Sent and Relayed.
func (h *history) Applied(kernel int, w *replica.Window, inputs []machine.Input, m machine.Machine) func() {
	got := mark{w.Term, m.Ticks(), m.Hash()}
	return func() { h.committed(kernel, w, inputs, m, got) }
}

func (h *history) committed(kernel int, w *replica.Window, inputs []machine.Input, m machine.Machine, got mark) {
	s := h.kernels[kernel]
	if w.Index > s.last {
		h.follow(s, w, inputs)
		s.live = s.live[:0]
	}
	if w.Index == s.last {
		s.live = append(s.live, m.(*timedMachine))
	}
	if want := s.windows[w.Index]; got != want {
		h.failf("kernel %d has two histories: window %d left it at %+v, and its shadow at %+v", kernel, w.Index, got, want)
	}
}

func (h *history) Sent(kernel int, to machine.Peer, number uint64, payload []byte) {
	h.message(machine.Peer(kernel), to, number, payload)
}

func (h *history) Relayed(kernel int, to machine.Peer, number uint64, payload []byte) {
	if h.ignored {
		return
	}
	pair := [2]machine.Peer{machine.Peer(kernel), to}
	if missing := int(number) - len(h.streams[pair]); missing > 0 { // the earlier ones may have gone another way
		h.streams[pair] = append(h.streams[pair], make([]uint64, missing)...)
	}
	h.message(pair[0], to, number, payload)
}

func (h *history) message(from, to machine.Peer, number uint64, payload []byte) {
	pair, digest := [2]machine.Peer{from, to}, xxh3.Hash(payload)
	switch stream := h.streams[pair]; {
	case number == uint64(len(stream))+1:
		h.streams[pair] = append(stream, digest)
	case number <= uint64(len(stream)) && stream[number-1] == 0:
		stream[number-1] = digest
	case number > uint64(len(stream)) || stream[number-1] != digest:
		h.failf("kernel %d has two histories: it made two different messages number %d for peer %d", from, number, to)
	}
}

func (h *history) delivery(from, to machine.Peer, number uint64, payload []byte) {
	pair := [2]machine.Peer{from, to}
	if was := h.unsure[pair]; number == uint64(len(h.streams[pair]))+1 && number <= uint64(len(was)) {
		h.streams[pair] = append(h.streams[pair], was[number-1]) // which its sender must then make again
	}
	if stream := h.streams[pair]; number > uint64(len(stream)) || stream[number-1] != xxh3.Hash(payload) {
		h.failf("delivery %d from peer %d to peer %d is not the message that was sent in that place", number, from, to)
	}
}

func (h *history) newMachine(s *shadow) machine.Machine {
	factory := h.chip.opts.Factory
	if h.chip.opts.Shadows != nil {
		factory = h.chip.opts.Shadows
	}
	m := factory(int(s.id), func(to machine.Peer, payload []byte) {
		s.sent[to]++
		h.message(s.id, to, s.sent[to], payload)
	})
	if c, ok := m.(machine.Chunker); ok {
		c.KeepChunksIn(s.chunks)
	}
	return m
}

// follow brings the shadow to the start of a window that nobody has applied before.
func (h *history) follow(s *shadow, w *replica.Window, inputs []machine.Input) {
	defer func() {
		if p := recover(); p != nil {
			h.failf("the shadow of kernel %d panicked: %v\n%s", s.id, p, debug.Stack())
		}
	}()
	if s.machine == nil {
		s.machine = h.newMachine(s)
	}
	end := s.start + min(w.Cut, s.length)
	for slices := h.chip.rand.IntN(3); !s.machine.Idle() && s.machine.Ticks() < end; slices-- {
		target := end
		if at := s.machine.Ticks(); slices > 0 {
			target = at + 1 + h.chip.rand.Uint64N(end-at)>>h.chip.rand.IntN(12)
		}
		s.machine.Run(target)
		h.maybeReload(s)
	}
	for _, in := range inputs {
		if !in.Detached && !in.IsOfDisk() {
			s.received[in.From]++
			h.delivery(in.From, s.id, s.received[in.From], in.Payload)
		}
	}
	if h.chip.opts.Blackouts {
		s.steps = append(s.steps, step{w, inputs})
	}
	s.machine.Apply(w.Now, w.Set, w.Seed, inputs)
	h.checkClock(s, s.machine)
	s.last, s.start, s.length = w.Index, s.machine.Ticks(), w.Length
	h.maybeReload(s)
	s.windows[w.Index] = mark{w.Term, s.machine.Ticks(), s.machine.Hash()}
}

// maybeReload now and then saves the shadow, and half of those times replaces it with what was saved.
// That is often at first, and rarer as the run grows long.
func (h *history) maybeReload(s *shadow) {
	if h.chip.rand.IntN(16+len(s.windows)/4) != 0 {
		return
	}
	saved := &snapshot{before: s.blocks, blocks: map[uint64][]byte{}}
	s.machine.Save(saved, s.blocks == nil)
	if s.blocks = saved.blocks; h.chip.rand.IntN(2) == 0 {
		return
	}
	s.machine.Close()
	s.machine = h.newMachine(s)
	if err := s.machine.Load(saved.root, func(key uint64) []byte { return bytes.Clone(s.blocks[key]) }); err != nil {
		panic(err)
	}
}

// snapshot is a machine.Saver in memory.
type snapshot struct {
	root           []byte
	before, blocks map[uint64][]byte
}

func (s *snapshot) Root(data []byte)            { s.root = bytes.Clone(data) }
func (s *snapshot) Put(key uint64, data []byte) { s.blocks[key] = bytes.Clone(data) }

func (s *snapshot) Keep(key uint64) {
	data, ok := s.before[key]
	if !ok {
		panic(fmt.Sprintf("block %#x is kept, but was not in the last checkpoint", key))
	}
	s.blocks[key] = data
}
