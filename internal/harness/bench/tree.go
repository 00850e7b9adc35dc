package bench

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"rookery/internal/harness/rig"
	"rookery/internal/lazy"
	"rookery/internal/storage/hostfile"
)

// TreePackages is what the image of tree needs, beyond `rookery image debian`'s own.
const TreePackages = "cmake,ninja-build,python3"

// TreeParts are the parts of tree.
var TreeParts = []string{"configure", "cores", "wide"}

const (
	llvmSource    = "llvm-toolchain-19"
	configureLLVM = `cmake -S /job/llvm -B /job/build -G Ninja -DCMAKE_BUILD_TYPE=Release -DLLVM_TARGETS_TO_BUILD=RISCV ` +
		`-DLLVM_INCLUDE_TESTS=OFF -DLLVM_INCLUDE_DOCS=OFF -DLLVM_INCLUDE_BENCHMARKS=OFF -DLLVM_INCLUDE_EXAMPLES=OFF -DLLVM_APPEND_VC_REV=OFF`
	// llvmHeaders are all that the objects wait for. TableGen is built, and writes them.
	llvmHeaders = "intrinsics_gen vt_gen omp_gen acc_gen llvm_vcsrevision_h ARMTargetParserTableGen AArch64TargetParserTableGen RISCVTargetParserTableGen"
	// wideJobs is the -j of somebody who believes in the chip's cores.
	wideJobs = 256
	// With Options.Quick, qemu-user compiles one object in quickSample.
	quickSample = 16
)

// llvmObject finds the fixed set, of 1,078 objects, in build.ninja.
var llvmObject = lazy.Regexp(`(?m)^build (lib/(?:Analysis|CodeGen|DebugInfo|IR|MC|Transforms)/\S*\.o):`)

// treeRun is one run of tree.
type treeRun struct {
	*session
	peer *rig.Peer
	// idle is the host's memory before the chip that builds was started.
	idle  int64
	cores int // of all hosts
	// prepared is a folder with the source and the headers, and objects are those to compile there.
	prepared string
	objects  []string
}

// tree builds a large part of LLVM, under qemu-user and on the chip.
func tree(s *session) (err error) {
	for _, name := range s.Parts {
		if !slices.Contains(TreeParts, name) {
			return fmt.Errorf("no part is named %q: there are %s", name, strings.Join(TreeParts, ", "))
		}
	}
	r := &treeRun{session: s, prepared: s.Store.Rig("inputs-" + s.digest(llvmSource, configureLLVM, llvmHeaders))}
	if r.peer, err = rig.NewPeer(s.ctx, s.Store, s.image); err != nil {
		return err
	}
	// The chip that prepares the tree is gone before qemu-user's memory is read.
	if err := s.onChip(s.Binary, s.Chip, r.prepare); err != nil || !r.has("cores") && !r.has("wide") {
		return err
	}
	if err := r.chooseObjects(); err != nil {
		return err
	}
	want, peerRate, err := r.askPeer()
	if err != nil {
		return err
	}
	r.idle = hostMemoryInUse()
	return s.onChip(s.Binary, s.Chip, func(chip *rig.Chip) error { return r.build(chip, want, peerRate) })
}

func (r *treeRun) has(part string) bool { return len(r.Parts) == 0 || slices.Contains(r.Parts, part) }

func (r *treeRun) prepare(chip *rig.Chip) (err error) {
	if r.cores, err = r.hostCores(chip); err == nil && r.has("configure") {
		err = r.compareConfiguring(chip, r.cores)
	}
	if err != nil || !r.has("cores") && !r.has("wide") {
		return err
	}
	return rig.MakeOnce(r.prepared, func(dir string) error {
		_, err := r.configure("", chip, dir, r.cores)
		return err
	})
}

func (r *treeRun) build(chip *rig.Chip, want string, peerRate float64) error {
	for _, part := range []string{"cores", "wide"} {
		if !r.has(part) {
			continue
		}
		jobs := map[string]int{"cores": r.cores, "wide": wideJobs}[part]
		phase := fmt.Sprintf("-j%d", jobs)
		sums, rate, err := r.compile(phase, chip, r.objects, jobs)
		if err != nil {
			return err
		}
		for line := range strings.Lines(want) {
			if !strings.Contains(sums, line) {
				return fmt.Errorf("wrong answer: at %s this object differs: %s", phase, line)
			}
		}
		if want = sums; peerRate > 0 {
			r.add(phase, "against qemu-user", rate/peerRate, "times")
		}
	}
	return r.addCounters("in all", chip)
}

// hostCores takes all the chip's hosts to be like this one.
func (r *treeRun) hostCores(chip *rig.Chip) (int, error) {
	status, err := chip.Status(r.ctx)
	hosts := map[string]bool{}
	for _, instance := range status.Instances {
		hosts[instance.Host] = true
	}
	return len(hosts) * runtime.NumCPU(), err
}

func (r *treeRun) compareConfiguring(chip *rig.Chip, cores int) error {
	theirs, err := r.folder()
	if err != nil {
		return err
	}
	ours, err := r.folder()
	if err != nil {
		return err
	}
	want, err := r.configure(", qemu-user", r.peer, theirs, runtime.NumCPU())
	if err != nil {
		return err
	}
	got, err := r.configure("", chip, ours, cores)
	if err == nil && got != want {
		return fmt.Errorf("wrong answer: the files that were generated are\n%.2000s\nand qemu-user's\n%.2000s", got, want)
	}
	return errors.Join(err, os.RemoveAll(theirs), os.RemoveAll(ours))
}

// configure fills an empty folder with the source, runs cmake, and has the headers generated. It returns their checksums.
func (r *treeRun) configure(who string, on rig.Runner, dir string, jobs int) (string, error) {
	if err := r.copySource(dir); err != nil {
		return "", err
	}
	c, _, err := r.timeLap(on, lap{dir: dir, timed: configureLLVM})
	if err != nil {
		return "", err
	}
	r.add("cmake"+who, "wall time", c.wall.Seconds(), "s")
	c, _, err = r.timeLap(on, lap{
		dir: dir, before: "cd /job/build", timed: fmt.Sprintf("ninja -j%d %s", jobs, llvmHeaders),
		after: `find build.ninja bin include -type f ! -name '*.d' | sort | xargs sha256sum`,
	})
	if err == nil {
		r.add("headers"+who, "wall time", c.wall.Seconds(), "s")
	}
	return c.output, err
}

// copySource leaves out the other projects, and the gigabyte of tests.
func (r *treeRun) copySource(dir string) error {
	source, err := rig.Sources(r.ctx, r.Store, llvmSource)
	if err != nil {
		return err
	}
	paths, _ := filepath.Glob(source + "/llvm/*")
	paths = slices.DeleteFunc(paths, func(path string) bool {
		return slices.Contains([]string{"test", "unittests", "docs"}, filepath.Base(path))
	})
	err = os.Mkdir(dir+"/llvm", 0o755)
	for _, path := range append(paths, source+"/cmake", source+"/third-party") {
		err = errors.Join(err, rig.CopyTree(r.ctx, path, dir+strings.TrimPrefix(path, source)))
	}
	return err
}

// chooseObjects takes the whole set at scale 1, and below it a sample that follows from the seed.
func (r *treeRun) chooseObjects() error {
	rules, err := os.ReadFile(r.prepared + "/build/build.ninja")
	for _, found := range llvmObject().FindAllSubmatch(rules, -1) {
		r.objects = append(r.objects, string(found[1]))
	}
	rand.New(rand.NewPCG(r.Seed, 3)).Shuffle(len(r.objects), func(i, j int) { r.objects[i], r.objects[j] = r.objects[j], r.objects[i] })
	r.objects = r.objects[:min(len(r.objects), r.scaled(len(r.objects)))]
	return err
}

// askPeer returns the checksums of qemu-user's objects, and how many it makes in an hour unless the run is quick.
func (r *treeRun) askPeer() (sums string, rate float64, err error) {
	objects, phase := r.objects, fmt.Sprintf("-j%d, qemu-user", runtime.NumCPU())
	if r.Quick {
		objects, phase = objects[:(len(objects)+quickSample-1)/quickSample], "a sample, qemu-user"
	}
	known := r.Store.Rig("outputs-" + r.digest(append([]string{r.prepared}, objects...)...))
	if text, err := os.ReadFile(known); err == nil && r.Quick {
		return string(text), 0, nil
	}
	if sums, rate, err = r.compile(phase, r.peer, objects, runtime.NumCPU()); err != nil {
		return "", 0, err
	}
	if r.Quick {
		rate = 0
	}
	return sums, rate, hostfile.Write(known, []byte(sums))
}

// compile builds some objects in a copy of the prepared folder, and then again with nothing to do. It returns their
// checksums, and the objects an hour.
func (r *treeRun) compile(phase string, on rig.Runner, objects []string, jobs int) (sums string, rate float64, err error) {
	dir, err := r.folder()
	if err != nil {
		return "", 0, err
	}
	defer os.RemoveAll(dir)
	err = errors.Join(rig.CopyTree(r.ctx, r.prepared, dir), os.WriteFile(dir+"/build/objects", []byte(strings.Join(objects, "\n")), 0o644))
	if err != nil {
		return "", 0, err
	}
	build := lap{dir: dir, before: "cd /job/build", timed: fmt.Sprintf("ninja -j%d $(cat objects)", jobs), after: "xargs sha256sum <objects"}
	idle, state := r.idle, ""
	if chip, ok := on.(*rig.Chip); ok {
		state = chip.State
	} else {
		idle = hostMemoryInUse()
	}
	stop := watchUse(idle, state)
	c, _, err := r.timeLap(on, build)
	use := stop()
	if err != nil {
		return "", 0, err
	}
	rate = float64(len(objects)) / c.wall.Hours()
	r.add(phase, "objects", float64(len(objects)), "")
	r.add(phase, "objects an hour", rate, "")
	if state == "" {
		r.add(phase, "wall time", c.wall.Seconds(), "s")
	} else {
		r.addCost(phase, c)
	}
	if state == "" || !r.manyHosts {
		r.addUse(phase, use)
	}
	build.timed, build.after = build.timed+" | grep 'no work to do'", ""
	again, _, err := r.timeLap(on, build)
	if err != nil {
		return "", 0, fmt.Errorf("a second build must have nothing to do: %w", err)
	}
	r.add(phase, "with nothing to do", again.wall.Seconds(), "s")
	return c.output, rate, nil
}
