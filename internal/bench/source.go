package bench

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"rookery/internal/image"
	"rookery/internal/rig"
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
			if err := copyTree(s.ctx, original, filepath.Join(dir, name)); err != nil {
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

// copyTree keeps modes and times, on which make depends.
func copyTree(ctx context.Context, from, to string) error {
	_, err := rig.Output(exec.CommandContext(ctx, "cp", "-aT", from, to))
	return err
}

// outputs describes every file and link in a folder, by path: its mode, and its hash or target.
// Logs are left out, since they hold dates and the order in which jobs ended.
type outputs map[string]string

func readOutputs(dir string) (outputs, error) {
	found := outputs{}
	err := filepath.WalkDir(dir, func(path string, e fs.DirEntry, err error) error {
		if err != nil || e.IsDir() || strings.HasSuffix(path, ".log") {
			return err
		}
		name := path[len(dir)+1:]
		if e.Type() == fs.ModeSymlink {
			found[name], err = os.Readlink(path)
			return err
		}
		info, err := e.Info()
		if err != nil {
			return err
		}
		data, err := os.ReadFile(path)
		found[name] = fmt.Sprintf("%d bytes, executable %t, %v", len(data), info.Mode()&0o100 != 0, image.Sum(data))
		return err
	})
	return found, err
}

// objects counts compile jobs. zlib calls its shared objects .lo.
func (o outputs) objects() (count int) {
	for name := range o {
		if ext := filepath.Ext(name); ext == ".o" || ext == ".lo" {
			count++
		}
	}
	return count
}

func (o outputs) mustEqual(want outputs) error {
	all := maps.Clone(want)
	maps.Copy(all, o)
	var wrong []string
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if o[name] != want[name] {
			wrong = append(wrong, fmt.Sprintf("%s: got %q, want %q", name, o[name], want[name]))
		}
	}
	if len(wrong) > 0 {
		return fmt.Errorf("wrong answer: %d files differ from qemu-user's:\n%s", len(wrong), strings.Join(wrong[:min(len(wrong), 10)], "\n"))
	}
	return nil
}
