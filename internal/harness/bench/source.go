package bench

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"rookery/internal/harness/rig"
)

// projects are what the build workload builds.
var projects = []struct {
	name, debian string
	copies       int
	sources      []string // patterns of the files whose text the seed changes
	commands     string
}{
	{"lua", "lua5.4", 6, []string{"src/*.c"},
		"make -C src -j8 lua SYSCFLAGS=-DLUA_USE_LINUX SYSLIBS=-Wl,-E"},
	{"zlib", "zlib", 4, []string{"*.c", "test/*.c"},
		"CFLAGS=-O2 ./configure && make -j8 && make test"},
}

// seededSource makes a folder with a copy of each project for each build, all with different text,
// and a build.sh that builds them at once.
func (s *session) seededSource() (string, error) {
	dir, err := s.folder()
	if err != nil {
		return "", err
	}
	random := rand.New(rand.NewPCG(s.Seed, 0))
	script := "pids=\n"
	for _, p := range projects {
		original, err := rig.Sources(s.ctx, s.Store, p.debian)
		if err != nil {
			return "", err
		}
		for i := range s.scaled(p.copies) {
			name := fmt.Sprint(p.name, i)
			if err := rig.CopyTree(s.ctx, original, filepath.Join(dir, name)); err != nil {
				return "", err
			}
			if err := addFunctions(filepath.Join(dir, name), p.sources, random); err != nil {
				return "", err
			}
			script += fmt.Sprintf("{ (cd %s && %s) >%[1]s.log 2>&1 || { tail -n 20 %[1]s.log >&2; false; }; } & pids=\"$pids $!\"\n", name, p.commands)
		}
	}
	script += "status=0\nfor pid in $pids; do wait $pid || status=1; done\nexit $status\n"
	return dir, os.WriteFile(filepath.Join(dir, "build.sh"), []byte(script), 0o644)
}

// addFunctions appends a different small function to each file, so that no object is like another.
func addFunctions(dir string, patterns []string, random *rand.Rand) error {
	for _, pattern := range patterns {
		files, _ := filepath.Glob(filepath.Join(dir, pattern))
		for _, file := range files {
			text, err := os.ReadFile(file)
			if err != nil {
				return err
			}
			text = fmt.Appendf(text, "\nunsigned seeded_%[1]x(unsigned);\nunsigned seeded_%[1]x(unsigned x) { return x * %[2]du + %[3]du; }\n",
				random.Uint64(), random.Uint32(), random.Uint32())
			if err := os.WriteFile(file, text, 0); err != nil {
				return err
			}
		}
	}
	return nil
}

// backdate makes all of a folder's files an hour older. A check sets the host's clock back by minutes, and a job
// that began then would rightly be told that files which were written just now are dated in the future.
func backdate(dir string) error {
	return filepath.WalkDir(dir, func(file string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		return os.Chtimes(file, time.Time{}, info.ModTime().Add(-time.Hour))
	})
}
