package sim_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"rookery/internal/harness/seeds"
	"rookery/internal/machine"
	"rookery/internal/machine/toy"
	"rookery/internal/replication/sim"
)

// reader is a toy that reads a file for each input and each message, and whose hash and messages show how many reads have failed.
type reader struct {
	*toy.Machine
	check machine.Check
}

// Of so many files, nobody has the first.
const files = 12

func newReader(kernels int) machine.Factory {
	return func(id int, send machine.Send) machine.Machine {
		r := new(reader)
		r.Machine = toy.Factory(kernels, false)(id, func(to machine.Peer, payload []byte) {
			if r.read(r.Machine.Hash()); !to.IsClient() { // an answer has the count already
				payload = binary.LittleEndian.AppendUint64(payload, r.Finished)
			}
			send(to, payload)
		}).(*toy.Machine)
		return r
	}
}

func (r *reader) read(random uint64) {
	switch file := [32]byte{byte(random % files)}; {
	case r.check == nil:
	case !r.check(file):
		r.Finished++
	case file[0] == 0:
		panic("a file that nobody has found is taken for readable")
	}
}

func (r *reader) Apply(now, set int64, seed uint64, inputs []machine.Input) {
	var bare []machine.Input
	for i, in := range inputs {
		if r.read(seed + uint64(i)); !in.From.IsClient() {
			in.Payload = in.Payload[:len(in.Payload)-8]
		}
		bare = append(bare, in)
	}
	r.Machine.Apply(now, set, seed, bare)
}

func (r *reader) Hash() uint64                  { return r.Machine.Hash() + r.Finished }
func (r *reader) CheckWith(check machine.Check) { r.check = check }
func (r *reader) Finds([32]byte) bool           { panic("the simulator answers that") }

// The hosts disagree about what is lost. The shadow cannot follow that, so it is the chip's own guards that would halt a kernel with two histories.
func TestChaosWithLostFiles(t *testing.T) {
	t.Parallel()
	usual := 2*runtime.NumCPU() + 20
	if testing.Short() {
		usual = 6
	}
	inParallel(t, usual, func(seed uint64, logf func(string, ...any)) (int, error) {
		kernels, luck := []int{3, 8, 3, 5, 9, 1, 3}[seed%7], rand.New(rand.NewPCG(seed, 4))
		chip := sim.New(sim.Options{
			Kernels: kernels, Seed: seed, Factory: newReader(kernels), Logf: logf, FarApart: seed%6 == 3,
			Unsynced: seed%2 == 0, Lossy: seed%5 == 0, MaxLog: 2000 << (seed % 8),
			Finds: func(_ int, file [32]byte) bool { return file[0] != 0 && luck.IntN(2) == 0 },
		})
		defer chip.Close()
		chip.Unwatch()
		l, err := startLoad(chip, seed, kernels)
		if err != nil {
			return 0, err
		}
		const stormy = 10 * time.Second
		chip.Chaos(stormy)
		if err := chip.RunFor(stormy); err != nil {
			return 0, err
		}
		if err := l.finish(); err != nil {
			return 0, fmt.Errorf("seed %d: %w", seed, err)
		}
		return chip.Frames(), nil
	})
}

// A leader misses a file that the keepers have, in a window that is committed. They never hear of its verdict, and take over.
func TestMailWaitsForItsVerdict(t *testing.T) {
	t.Parallel()
	const kernels, computes = 8, 20 * time.Millisecond
	for seed := range seeds.Each(4) {
		s := begin(t, sim.Options{
			Kernels: kernels, Seed: seed, Factory: newReader(kernels), Unsynced: true,
			Finds: func(instance int, file [32]byte) bool { return instance != 0 && file[0] != 0 },
		})
		s.Unwatch()
		client := s.attach(0, 0)
		s.call(client, toy.Job{})
		client.Send(toy.Job{Hops: 2, Ticks: uint64(computes)}.Encode())
		s.must(s.RunFor(computes / 2))
		s.CutLink(0, keeperA)
		s.CutLink(0, keeperB)
		s.must(s.RunFor(2 * computes))
		s.cutThenWipe(0)
		s.answer(client)
		s.must(s.RunUntil(s.Whole))
		s.call(client, toy.Job{Hops: 200})
		s.Close()
	}
}
