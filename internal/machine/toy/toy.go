// Package toy is a small machine.Machine with which the survival layer is tested and timed.
//
// A client gives a kernel a Job. The job sleeps, computes and dirties memory there, hops to other
// kernels to do the same, and comes back as an Answer. The machine is touchy on purpose: where a job
// goes depends on the tick at which every earlier input was applied, and a message that is lost,
// repeated or out of order makes it panic.
package toy

import (
	"encoding/binary"
	"fmt"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/machine"
)

// Job is what a client asks for.
type Job struct {
	ID    uint64
	Hops  int    // kernels to visit after the first
	Ticks uint64 // of computing at each stop
	Sleep int64  // nanoseconds before that
	Pages int    // dirtied at each stop, and freed by the next job that dirties none
	Cargo []byte // carried along, and given back
	Panic bool
}

// Answer says that a job is done.
type Answer struct {
	ID uint64
	// Count is how many jobs the first kernel has finished, this one included.
	Count uint64
	Cargo []byte
}

// Encode gives the message for a job.
func (j Job) Encode() []byte { return encode(&j) }

// DecodeAnswer reads what a kernel sent to its client.
func DecodeAnswer(payload []byte) (a Answer, err error) {
	err = decode(payload, &a)
	return a, err
}

func init() { codec.Register(&Job{}, &Answer{}, &task{}, &state{}) }

func encode[T any](v *T) []byte { return codec.Append(nil, v) }

func decode[T any](data []byte, into *T) error {
	v, err := codec.Decode(data)
	p, ok := v.(*T)
	if err != nil || !ok || p == nil {
		return fmt.Errorf("not a %T: %v", into, err)
	}
	*into = *p
	return nil
}

func mustDecode[T any](data []byte, into *T) {
	if err := decode(data, into); err != nil {
		panic(err)
	}
}

// task is a job on its way.
type task struct {
	Job
	Client machine.Peer
	Origin int
	Number uint64 // on the channel that it last crossed
	WakeAt int64
	Left   uint64 // ticks at this stop
}

const pageSize, mostSpare = 4096, 256

type state struct {
	Ticks, Hash, Finished uint64
	Now                   int64
	Sent, Received        map[int]uint64
	Sleeping, Ready       []task
	Pages                 int
	Chunks                []machine.Chunk
	Counters              machine.Counters
}

// Machine is one toy kernel.
type Machine struct {
	state
	id, kernels int
	burn        bool
	send        machine.Send
	pages       [][]byte
	spare       [][]byte // freed pages, at most mostSpare
	dirty       []bool
	unsaved     int64
	store       machine.ChunkStore // or nil: see chunks.go
}

// Factory makes the kernels of a chip. With burn set, a tick takes real time, about a nanosecond.
func Factory(kernels int, burn bool) machine.Factory {
	return func(id int, send machine.Send) machine.Machine {
		return &Machine{
			id: id, kernels: kernels, burn: burn, send: send,
			state: state{Sent: map[int]uint64{}, Received: map[int]uint64{}},
		}
	}
}

func (m *Machine) mix(v uint64) uint64 {
	h := (m.state.Hash ^ v) * 0x9e3779b97f4a7c15
	m.state.Hash = h ^ h>>29
	return m.state.Hash
}

// Apply is part of machine.Machine, as are the exported methods below.
func (m *Machine) Apply(now, _ int64, seed uint64, inputs []machine.Input) {
	m.Now = max(m.Now, now)
	m.mix(m.state.Ticks ^ seed)
	for _, in := range inputs {
		m.state.Ticks++
		m.mix(uint64(in.From))
		var t task
		switch {
		case in.IsOfDisk():
			continue
		case in.Detached:
			m.state.Counters.UnknownCalls++ // where a test can see it
			continue
		case in.From.IsClient():
			mustDecode(in.Payload, &t.Job)
			t.Client, t.Origin = in.From, m.id
		default:
			mustDecode(in.Payload, &t)
			if m.Received[int(in.From)]++; t.Number != m.Received[int(in.From)] {
				panic(fmt.Sprintf("message %d from kernel %d came in place of %d", t.Number, in.From, m.Received[int(in.From)]))
			}
		}
		m.arrive(t)
	}
	m.Sleeping = slices.DeleteFunc(m.Sleeping, func(t task) bool {
		if t.WakeAt <= m.Now {
			m.Ready = append(m.Ready, t)
		}
		return t.WakeAt <= m.Now
	})
}

func (m *Machine) arrive(t task) {
	if t.Hops < 0 {
		m.Finished++
		m.send(t.Client, encode(&Answer{t.ID, m.Finished, t.Cargo}))
		return
	}
	t.WakeAt, t.Left = m.Now+t.Sleep, t.Job.Ticks
	m.Sleeping = append(m.Sleeping, t)
}

func (m *Machine) Run(target uint64) {
	for m.state.Ticks < target && len(m.Ready) > 0 {
		t := &m.Ready[0]
		if t.Panic {
			panic("the job asked for it")
		}
		step := min(t.Left, 1+m.mix(t.ID)%20_000)
		m.compute(step)
		m.state.Ticks += step + 1
		m.state.Counters.Instructions += step
		if t.Left -= step; t.Left > 0 && len(m.Ready) == 1 {
			continue
		}
		first := *t
		m.Ready = slices.Delete(m.Ready, 0, 1)
		if first.Left > 0 {
			m.Ready = append(m.Ready, first)
		} else {
			m.touch(first.Job.Pages)
			if m.store != nil {
				m.churnChunks()
			}
			m.depart(first)
		}
	}
}

func (m *Machine) RunUrgent(target uint64) {
	for m.state.Ticks < target && m.Hints().Urgent {
		m.Run(m.state.Ticks + 1)
	}
}

// Hints calls a job urgent that is nearly done.
func (m *Machine) Hints() machine.Hints {
	const brief = 1_000_000
	return machine.Hints{Urgent: slices.ContainsFunc(m.Ready, func(t task) bool { return t.Left < brief })}
}

func (m *Machine) compute(ticks uint64) {
	if m.burn {
		x := m.state.Hash | 1
		for range ticks {
			x = x*3 + 1
		}
		m.mix(x)
	}
}

// touch mixes pages into the hash and then changes them, so a stale page is noticed.
func (m *Machine) touch(count int) {
	if count == 0 {
		m.spare = append(m.spare, m.pages[:min(len(m.pages), mostSpare-len(m.spare))]...)
		m.pages, m.dirty, m.unsaved = nil, nil, 0
	}
	for len(m.pages) < 2*count {
		m.pages, m.dirty = append(m.pages, m.blankPage()), append(m.dirty, true)
		m.unsaved += pageSize
	}
	for range count {
		i := m.mix(0) % uint64(len(m.pages))
		binary.LittleEndian.PutUint64(m.pages[i], m.mix(binary.LittleEndian.Uint64(m.pages[i])))
		if !m.dirty[i] {
			m.dirty[i], m.unsaved = true, m.unsaved+pageSize
		}
	}
	m.Pages = len(m.pages)
}

func (m *Machine) blankPage() []byte {
	last := len(m.spare) - 1
	if last < 0 {
		return make([]byte, pageSize)
	}
	page := m.spare[last]
	m.spare = m.spare[:last]
	clear(page[:8]) // touch writes no more
	return page
}

func (m *Machine) depart(t task) {
	next := t.Origin
	if t.Hops--; t.Hops >= 0 && m.kernels > 1 {
		next = (m.id + 1 + int(m.mix(1)%uint64(m.kernels-1))) % m.kernels
	}
	if next == m.id {
		m.arrive(t)
		return
	}
	m.Sent[next]++
	t.Number = m.Sent[next]
	m.state.Counters.Messages++
	m.send(machine.Peer(next), encode(&t))
}

func (m *Machine) Ticks() uint64              { return m.state.Ticks }
func (m *Machine) Idle() bool                 { return len(m.Ready) == 0 }
func (m *Machine) Hash() uint64               { return m.state.Hash }
func (m *Machine) Counters() machine.Counters { return m.state.Counters }
func (m *Machine) Unsaved() int64             { return m.unsaved }
func (m *Machine) Trim()                      {}
func (m *Machine) Close()                     { m.pages = nil }

func (m *Machine) Clock() int64 { return m.Now }

func (m *Machine) NextTimer() int64 {
	next := machine.Never
	for _, t := range m.Sleeping {
		next = min(next, t.WakeAt)
	}
	return next
}

func (m *Machine) Save(w machine.Saver, whole bool) {
	w.Root(encode(&m.state))
	for i, page := range m.pages {
		if whole || m.dirty[i] {
			w.Put(uint64(i), page)
		} else {
			w.Keep(uint64(i))
		}
	}
	clear(m.dirty)
	m.unsaved = 0
}

func (m *Machine) Load(root []byte, block func(uint64) []byte) error {
	if err := decode(root, &m.state); err != nil {
		return err
	}
	for i := range m.Pages {
		m.pages, m.dirty = append(m.pages, slices.Clone(block(uint64(i)))), append(m.dirty, false)
	}
	return nil
}
