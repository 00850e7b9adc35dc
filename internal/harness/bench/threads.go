package bench

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"

	"rookery/internal/harness/rig"
)

// xzBlocks is how many pieces xz has to share out.
const xzBlocks = 32

// threadedProgram makes a file, which must be the same on any number of kernels.
type threadedProgram struct {
	name    string
	command string
	check   string // a script that fails if the file is wrong, and removes it
}

func (s *session) threadedPrograms() []threadedProgram {
	return []threadedProgram{
		{"xz -T16", fmt.Sprintf("xz -T16 --block-size=%d --keep data", s.scaled(1<<20)), "xz -dc data.xz | cmp - data; rm data.xz"},
		{"Go's compiler", "./compile -c 16 -p sample -D . -trimpath /job=>. -o sample.a sample.go", "cmp sample.a native.a; rm sample.a"},
	}
}

// threads times threaded programs on the chip, and on a chip of one kernel.
func threads(s *session) error {
	dir, err := s.threadInputs()
	if err != nil {
		return err
	}
	alone := map[string]cost{}
	run := func(chip *rig.Chip) error {
		for _, p := range s.threadedPrograms() {
			c, err := s.measure(chip, rig.Job{Dir: dir, Args: strings.Fields(p.command)})
			if err != nil {
				return err
			}
			if _, err := rig.Output(chip.Command(s.ctx, rig.Shell(dir, p.check))); err != nil {
				return fmt.Errorf("wrong answer from %s: %w", p.name, err)
			}
			if one, ok := alone[p.name]; ok {
				s.addCost(p.name+" on all kernels", c)
				s.add(p.name+" on all kernels", "against one kernel", one.wall.Seconds()/c.wall.Seconds(), "times faster")
				s.add(p.name+" on all kernels", "kernels that it ran on", float64(c.kernels), "")
			} else {
				s.addCost(p.name+" on one kernel", c)
				alone[p.name] = c
			}
		}
		return nil
	}
	if err := s.onChip(s.Binary, []string{"--kernels", "1", "--durability", "crash"}, run); err != nil {
		return err
	}
	return s.onChip(s.Binary, s.Chip, run)
}

// threadInputs makes new data, Go's compiler for riscv64, a source file, and the archive that the
// host's own compiler makes of it.
func (s *session) threadInputs() (string, error) {
	dir, err := s.folder()
	if err != nil {
		return "", err
	}
	random := rand.New(rand.NewPCG(s.Seed, 1))
	err = errors.Join(
		os.WriteFile(filepath.Join(dir, "data"), prose(random, xzBlocks*s.scaled(1<<20)), 0o644),
		os.WriteFile(filepath.Join(dir, "sample.go"), goSource(random, s.scaled(3000)), 0o644))
	for _, args := range [][]string{
		{"build", "-o", "compile", "cmd/compile"},
		{"tool", "compile", "-p", "sample", "-D", ".", "-trimpath", dir + "=>.", "-o", "native.a", "sample.go"},
	} {
		cmd := rig.GoForGuests(s.ctx, args...)
		cmd.Dir = dir
		_, failure := rig.Output(cmd)
		err = errors.Join(err, failure)
	}
	return dir, err
}

// prose returns made-up words, some much commoner than others, so that it compresses as text does.
func prose(random *rand.Rand, size int) []byte {
	words := make([][]byte, 20000)
	for i := range words {
		for range 2 + random.IntN(8) {
			words[i] = append(words[i], byte('a'+random.IntN(26)))
		}
	}
	pick := rand.NewZipf(random, 1.1, 2, uint64(len(words)-1))
	var text []byte
	for len(text) < size {
		text = append(append(text, words[pick.Uint64()]...), ' ')
	}
	return text[:size]
}

func goSource(random *rand.Rand, functions int) []byte {
	var b bytes.Buffer
	b.WriteString("package sample\n")
	for i := range functions {
		fmt.Fprintf(&b, "\nfunc F%d(v []int, m map[int]string) (x int) {\n", i)
		for range 2 + random.IntN(6) {
			statement := []string{
				"for i, e := range v { if e%%%d == 0 { x += i * %d } else { x ^= e } }",
				"switch x & 3 { case 0: x += len(m[%d]); case 1: v = append(v, x); default: x -= %d }",
				"for x > %d { x /= %d; m[x] += \"x\" }",
			}[random.IntN(3)]
			fmt.Fprintf(&b, "\t"+statement+"\n", 2+random.IntN(1000), 2+random.IntN(1000))
		}
		b.WriteString("\treturn x\n}\n")
	}
	return b.Bytes()
}
