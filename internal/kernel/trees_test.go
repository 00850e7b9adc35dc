package kernel_test

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/job/message"
	"rookery/internal/replication/sim"
)

// A folder that never changes. Beneath a directory "2x30", there are 2 directories of 30 files, and each file has another link elsewhere.
// A name that ends in "x0" has empty directories for files.
func listTree(m foldermsg.List) (parts []foldermsg.Listing) {
	stat := func(name string, mode uint32) foldermsg.Stat {
		return foldermsg.Stat{ID: foldermsg.FileID{Inode: xxh3.HashString(name) >> 20}, Version: foldermsg.Version{Ctime: 1}, Mode: mode | 0o755, Links: 2}
	}
	var entries []foldermsg.Entry
	names, mode := m.Names, uint32(abi.S_IFDIR)
	if top, _, _ := strings.Cut(m.Path, "/"); top != "." {
		sizes, depth := strings.Split(top, "x"), strings.Count(m.Path, "/")
		if depth == len(sizes)-1 {
			mode = abi.S_IFREG
		}
		var size int
		_, _ = fmt.Sscan(sizes[depth], &size)
		for i := 0; i < size && len(m.Names) == 0; i++ {
			names = append(names, fmt.Sprintf("%06d", i))
		}
	} else if len(names) == 0 {
		names = []string{"100x100x0", "150x200", "2x2", "40000", "8000"}
	}
	for _, name := range names {
		entries = append(entries, foldermsg.Entry{Name: name, Stat: stat(path.Join(m.Path, name), mode)})
	}
	own := stat(m.Path, abi.S_IFDIR)
	own.ID = m.Dir
	l := foldermsg.Listing{Question: m.Question, Dir: m.Dir, Stat: own, Whole: len(m.Names) == 0, More: true}
	for l.Entries = range slices.Chunk(entries, foldermsg.MostEntries) {
		parts = append(parts, l)
	}
	l.Entries, l.More = nil, false
	return append(parts, l)
}

func serveTree(chip *sim.Chip) error {
	server, err := chip.Attach(int(flatName.Account), sim.AnyInstance)
	if err != nil {
		return err
	}
	server.OnMessage = func(payload []byte) {
		m, _ := codec.Decode(payload)
		if list, lists := m.(foldermsg.List); lists {
			for _, part := range listTree(list) {
				tell(server, part)
			}
		} else if answer := new(flatFolder).answer(m); answer != nil {
			tell(server, answer)
		}
	}
	tell(server, foldermsg.Serve{Folder: flatName, Privileged: true})
	return nil
}

// The pool has 18 MiB, and an inode takes 2 KiB. Nobody is killed, and only what cannot fit at all is refused.
func TestAWalkOfALargeTreeKillsNobody(t *testing.T) {
	t.Parallel()
	const kernels, share = 3, 6 << 20
	guest := compile(t, "testdata/walker.c")
	config := guest.config(kernels, 0)
	for id := range config.Cores {
		config.Cores[id].Share, config.Cores[id].Memory = share, share
	}
	for name, jobs := range map[string][][2]string{
		"many links":            {{"150x200", "30150\n"}},
		"a large directory":     {{"8000 150x200 8000", "8000\n30150\n8000\n"}},
		"one that is too large": {{"40000 2x2", "-1\n6\n"}},
		"too many directories":  {{"100x100x0", "-1\n"}, {"8000", "8000\n"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fewSeeds(t, 2, func(seed uint64) error {
				chip := sim.New(sim.Options{Kernels: kernels, Seed: seed, Factory: guest.factoryOf(config)})
				defer chip.Close()
				err := serveTree(chip)
				if seed%2 == 1 {
					chip.Chaos(300 * time.Millisecond)
				}
				for i := 0; i < len(jobs) && err == nil; i++ {
					var finish func() error
					if finish, err = startJob(chip, jobs[i][1], guest.withFolder(message.Start{Args: strings.Fields("/guest " + jobs[i][0])})); err == nil {
						err = errors.Join(finish(), chip.RunFor(time.Second))
					}
				}
				return err
			})
		})
	}
}
