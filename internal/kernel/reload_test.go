package kernel_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"rookery/internal/harness/seeds"
	"rookery/internal/kernel"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
	"rookery/internal/replication/sim"
	"rookery/internal/storage/chunkfile"
)

// A reloader is a kernel that goes through a checkpoint just after each entry, which is where real ones are taken. The
// simulator compares it with a copy that seldom does, so whatever is used but not saved shows at once.
type reloader struct {
	machine.Machine
	fresh  func() machine.Machine
	chunks machine.ChunkStore
	left   int // reloads, after which a long guest goes on at the usual speed
}

type wholeCheckpoint struct {
	root   []byte
	blocks map[uint64][]byte
}

func (w *wholeCheckpoint) Root(data []byte)            { w.root = bytes.Clone(data) }
func (w *wholeCheckpoint) Put(key uint64, data []byte) { w.blocks[key] = bytes.Clone(data) }
func (w *wholeCheckpoint) Keep(uint64)                 { panic("a whole checkpoint kept a block") }

func (r *reloader) Save(w machine.Saver, _ bool) { r.Machine.Save(w, true) }

func (r *reloader) KeepChunksIn(chunks machine.ChunkStore) {
	r.chunks = chunks
	r.Machine.(machine.Chunker).KeepChunksIn(chunks)
}

func (r *reloader) Apply(now, set int64, seed uint64, inputs []machine.Input) {
	r.Machine.Apply(now, set, seed, inputs)
	if r.left--; r.left < 0 {
		return
	}
	saved := &wholeCheckpoint{blocks: map[uint64][]byte{}}
	r.Machine.Save(saved, true)
	r.Machine.Close()
	r.Machine = r.fresh()
	r.KeepChunksIn(r.chunks)
	if err := r.Machine.Load(saved.root, func(key uint64) []byte { return saved.blocks[key] }); err != nil {
		panic(err)
	}
}

// reloadingChip has the first copy of each kernel reload itself.
func (p *program) reloadingChip(config node.Config, seed uint64) *sim.Chip {
	const mostReloads = 500
	copies := make([]int, len(config.Cores))
	return sim.New(sim.Options{Kernels: len(copies), Seed: seed, Unsynced: true, Factory: func(id int, send machine.Send) machine.Machine {
		fresh := func() machine.Machine { return kernel.New(config, id, kernel.Host{Disk: &p.disk}, send) }
		if copies[id]++; copies[id] == 1 {
			r := &reloader{Machine: fresh(), fresh: fresh, left: mostReloads}
			r.KeepChunksIn(chunkfile.Memory{})
			return r
		}
		return fresh()
	}})
}

// fewSeeds is eachSeed for a scenario that is dear, and that seldom depends on its seed.
func fewSeeds(t *testing.T, count int, scenario func(seed uint64) error) {
	for seed := range seeds.Each(count) {
		if err := onACore(func() error { return scenario(seed) }); err != nil {
			t.Errorf("repeat with -run %s -seed %d: %v", t.Name(), seed, err)
		}
	}
}

func TestLockstepReplaysFromAnyCheckpoint(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"yielders", "racers"} {
		guest := compile(t, "testdata/"+source+".c")
		fewSeeds(t, 2, func(seed uint64) error {
			chip := guest.reloadingChip(guest.config(3, 0), seed)
			defer chip.Close()
			o, err := observe(chip, fmt.Sprint(seed))
			if err != nil {
				return err
			}
			return chip.RunUntil(o.read)
		})
	}
}

// With -seeds 200 it tries every case of each subject.
func TestGuestsReplayFromAnyCheckpoint(t *testing.T) {
	t.Parallel()
	run := func(guest *program, seed uint64, leastMoves int, want string, args ...string) error {
		chip := guest.reloadingChip(guest.config(3, leastMoves), seed)
		defer chip.Close()
		finish, err := startExpecting(chip, want, args...)
		if err != nil {
			return err
		}
		return finish()
	}
	for subject := range strings.SplitSeq(*subjects+",corners,watch,queue,rare,users,files,names,mounts,namespaces", ",") {
		t.Run(subject, func(t *testing.T) {
			t.Parallel()
			fewSeeds(t, 3, casesOf(t, subject, func(guest *program, name string, seed uint64, _ int) error {
				return run(guest, seed, int(seed%2)*2000, "", name)
			}))
		})
	}
	t.Run("spinners", func(t *testing.T) {
		t.Parallel()
		guest := compile(t, "testdata/spinners.c")
		fewSeeds(t, 2, func(seed uint64) error { return run(guest, seed, 0, "ok\n") })
	})
	t.Run("churn", func(t *testing.T) {
		t.Parallel()
		guest := compile(t, "testdata/churn.c")
		fewSeeds(t, 3, func(seed uint64) error { return run(guest, seed, int(seed%2)*2000, "ok\n", fmt.Sprint(seed), "40") })
	})
}
