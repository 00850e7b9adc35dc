package sim_test

import (
	"testing"
	"time"

	"rookery/internal/machine"
	"rookery/internal/machine/toy"
	"rookery/internal/replication/sim"
	"rookery/internal/storage/chunkfile"
)

// laden is a toy that keeps each large input as a chunk.
type laden struct {
	*toy.Machine
	store *machine.ChunkStore
}

const ladenPages = 512

func (m laden) KeepChunksIn(store machine.ChunkStore) { *m.store = store }

func (m laden) Apply(now, set int64, seed uint64, inputs []machine.Input) {
	for i, in := range inputs {
		if len(in.Payload) > 1000 && *m.store != nil {
			b := chunkfile.Builder{Number: m.Ticks() + uint64(i)}
			for range ladenPages {
				b.Add((*chunkfile.Page)(noise))
			}
			(*m.store).Put(b.Finish())
		}
	}
	bulky{Machine: m.Machine, witnessed: new(witnessed)}.Apply(now, set, seed, inputs) // which takes the news of the disk
}

func ladenFactory(kernels int) machine.Factory {
	return func(id int, send machine.Send) machine.Machine {
		return laden{toy.Factory(kernels, false)(id, send).(*toy.Machine), new(machine.ChunkStore)}
	}
}

// lade gives each kernel so many chunks. Their inputs are more than a log keeps behind its checkpoint, so no seat can catch up by that alone.
func (s *script) lade(chunks int) (clients []*sim.Client) {
	for kernel := range s.Layout().Kernels {
		clients = append(clients, s.attach(kernel, sim.AnyInstance))
	}
	for range chunks {
		for _, client := range clients {
			s.call(client, toy.Job{Cargo: make([]byte, 130<<10)})
		}
	}
	return clients
}

// replaceBehindNarrowLink empties a keeper that has a seat of every kernel. Its copies must cross the link about once.
func (s *script) replaceBehindNarrowLink(keeper int, queue time.Duration) {
	s.t.Helper()
	const rate = 2 * mib
	s.must(s.RunFor(20 * time.Second))
	s.must(s.RunUntil(s.Whole))
	needed := int64(s.DiskUse(keeper))
	if needed < 16*mib {
		s.t.Fatalf("there are only %d bytes to copy", needed)
	}
	s.Kill(keeper)
	s.Wipe(keeper)
	s.Narrow(rate, queue, keeper)
	s.Restart(keeper)
	s.must(s.RunFor(time.Duration(needed/rate) * time.Second * 3 / 2))
	if sent := s.NarrowBytes(); !s.Whole() || sent > needed*5/4 || sent < needed*3/4 {
		s.t.Errorf("%d MiB have been sent of %d, and all is up: %v", sent/mib, needed/mib, s.Whole())
	}
}

func TestCopiesCrossASlowLinkOnce(t *testing.T) {
	if testing.Short() {
		t.Skip("copies many megabytes")
	}
	t.Parallel()
	for _, queue := range []time.Duration{time.Minute, time.Second} {
		t.Run("chunks, with a queue of "+queue.String(), func(t *testing.T) {
			t.Parallel()
			s := begin(t, sim.Options{Kernels: 8, Factory: ladenFactory(8)})
			s.lade(3)
			s.replaceBehindNarrowLink(keeperA, queue)
		})
	}
	t.Run("chains", func(t *testing.T) {
		t.Parallel()
		c := beginBulky(t, sim.Options{Hosts: 3}, true)
		c.grow(6*mib, 0, 1, 2, 3, 4, 5, 6, 7)
		c.replaceBehindNarrowLink(keeperA, time.Minute)
	})
}

func TestInputCrossesASlowLinkOnce(t *testing.T) {
	t.Parallel()
	const jobs, size = 64, 64 << 10
	s := begin(t, sim.Options{Kernels: 3})
	client := s.attach(0, sim.AnyInstance)
	s.Narrow(mib/2, time.Minute, 0)
	for range jobs {
		client.Send(toy.Job{Cargo: make([]byte, size)}.Encode())
	}
	for range jobs {
		s.answer(client)
	}
	if sent := s.NarrowBytes(); sent > jobs*size*11/10 {
		t.Errorf("%d bytes have been sent for %d", sent, jobs*size)
	}
}
