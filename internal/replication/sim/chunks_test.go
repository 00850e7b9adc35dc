package sim_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"rookery/internal/machine/toy"
	"rookery/internal/replication/sim"
)

func (s *script) chunkFiles(id int) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.Files(id))), func(name string) bool { return !strings.Contains(name, ".chunk.") })
}

// settleChunks waits until each seat has its kernel's chunks, the same as the others', and no more.
func (s *script) settleChunks() {
	s.t.Helper()
	s.must(s.RunFor(10 * time.Second))
	s.each(func(id int) {
		if s.Layout().Exists(id) {
			s.Scrub(id, func() {})
		}
	})
	s.must(s.RunFor(10 * time.Second))
	s.must(s.RunUntil(s.Whole))
	want := map[int]int{}
	for kernel := range s.Layout().Kernels {
		for _, id := range s.Layout().Seats(kernel) {
			want[id] += toy.Chunks(s.Machine(kernel))
		}
	}
	contents := map[string]string{}
	for id, count := range want {
		names, files := s.chunkFiles(id), s.Files(id)
		if len(names) != count {
			s.t.Errorf("instance %d should have %d chunks, and has %v", id, count, names)
		}
		for _, name := range names {
			_, chunk, _ := strings.Cut(name, ".")
			if other, seen := contents[chunk]; seen && other != files[name] {
				s.t.Errorf("instance %d's %s differs from another's", id, name)
			}
			contents[chunk] = files[name]
		}
	}
}

func TestChaosWithChunks(t *testing.T) {
	t.Parallel()
	eachSeedAtOnce(t, 6, func(t *testing.T, seed uint64) {
		const stormy = 10 * time.Second
		opts := []sim.Options{
			{Kernels: []int{3, 8, 5, 9, 1}[seed%5], Seed: seed, Unsynced: seed%2 == 0, Lossy: seed%4 == 0, MaxLog: 2000 << (seed % 7)},
			blackoutOptions(seed, nil),
			onHosts(seed),
		}[seed%3]
		opts.Factory = toy.ChunkingFactory(opts.Kernels)
		s, l := beginOnHosts(t, opts)
		defer s.Close()
		s.Chaos(stormy)
		s.must(s.RunFor(stormy))
		s.must(l.finish())
		s.settleChunks()
	})
}

func beginWithChunks(t *testing.T) (*script, *sim.Client) {
	t.Parallel()
	s := begin(t, sim.Options{Kernels: 3, Factory: toy.ChunkingFactory(3)})
	return s, s.attach(0, sim.AnyInstance)
}

func (s *script) makeChunks(client *sim.Client, count int) {
	for s.call(client, toy.Job{}); toy.Chunks(s.Machine(0)) < count; {
		s.call(client, toy.Job{})
	}
}

func flipFirstBit(data []byte) []byte {
	data[0] ^= 1
	return data
}

// No disk is good, and yet one copy of each chunk is.
func TestEverySeatMendsItsChunksFromAnother(t *testing.T) {
	for name, find := range map[string]func(*script){
		"a read":    func(*script) {},
		"a scrub":   (*script).settleChunks,
		"a restart": func(s *script) { s.each(s.Kill); s.each(s.Restart) },
	} {
		t.Run(name, func(t *testing.T) {
			s, client := beginWithChunks(t)
			s.makeChunks(client, 3)
			s.settleChunks()
			for i, name := range s.chunkFiles(0) {
				s.Damage(i, name, flipFirstBit)
				s.Damage((i+1)%3, name, func([]byte) []byte { return nil })
			}
			find(s)
			s.call(client, toy.Job{})
			s.settleChunks()
		})
	}
}

// The leader has cut its log behind a checkpoint, and the only copies of its chunks rot. The backups must make them again.
func TestTheOnlyCopyOfAChunkRots(t *testing.T) {
	s, client := beginWithChunks(t)
	s.SlowCheckpoints(time.Second, 1, 2)
	s.makeChunks(client, 3)
	if len(s.chunkFiles(1))+len(s.chunkFiles(2)) > 0 {
		t.Fatal("a backup has a copy already")
	}
	s.Damage(0, "k0.chunk.", flipFirstBit)
	s.must(s.RunFor(30 * time.Second))
	s.SlowCheckpoints(0)
	s.settleChunks()
	s.call(client, toy.Job{})
}

// Each disk in turn is damaged while its instance is dead. It has more chunks than a scrub reads in turn.
func TestTheFirstScrubReadsEveryChunk(t *testing.T) {
	t.Parallel()
	s := begin(t, sim.Options{Kernels: 3, Factory: toy.ChunkingFactory(3), ChunkScrub: 1})
	client := s.attach(0, sim.AnyInstance)
	s.makeChunks(client, 3)
	s.settleChunks()
	for _, name := range s.chunkFiles(0) {
		right := s.Files(0)[name]
		s.each(func(id int) {
			s.Kill(id)
			s.Damage(id, name, flipFirstBit)
			s.Restart(id)
			s.must(s.RunUntil(s.Whole))
			scrubbed := false
			s.Scrub(id, func() { scrubbed = true })
			s.must(s.RunUntil(func() bool { return scrubbed && s.Whole() }))
			if s.Files(id)[name] != right {
				t.Fatalf("instance %d is up and has been scrubbed, but its %s is damaged", id, name)
			}
		})
	}
	s.call(client, toy.Job{})
}

// Their files may go only after a sync, and nothing else happens to a backup then.
func TestAnIdleBackupRemovesTheChunksThatWereDropped(t *testing.T) {
	t.Parallel()
	s := begin(t, sim.Options{Kernels: 8, Gated: true, Factory: toy.ChunkingFactory(8)})
	for range 30 {
		client := s.attach(0, sim.AnyInstance)
		s.call(client, toy.Job{})
		s.must(client.Close())
		for range 20 { // each of a keeper's syncs takes a second or more
			s.SetHung(8, true)
			s.must(s.RunFor(time.Second))
			s.SetHung(8, false)
			s.must(s.RunFor(time.Millisecond))
		}
		s.must(s.RunFor(4 * time.Second))
		for _, id := range s.Layout().Seats(0) {
			if files, want := s.chunkFiles(id), toy.Chunks(s.Machine(0)); len(files) != want {
				t.Fatalf("instance %d should have %d chunks, and has %v", id, want, files)
			}
		}
	}
}
