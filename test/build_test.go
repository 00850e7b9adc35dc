package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"rookery/internal/bench"
	"rookery/internal/rig"
)

// TestWorkloads runs a little of each benchmark, for its answers. Among them are Lua and zlib against
// qemu-user byte for byte, and xz and Go's compiler with their threads on many kernels.
func TestWorkloads(t *testing.T) {
	s, _ := debian(t)
	for _, w := range bench.Workloads {
		t.Run(w.Name, func(t *testing.T) {
			t.Parallel()
			if w.Name == "build" || w.Name == "failover" {
				peer(t)
			}
			report, err := w.Run(within(t, 6), bench.Options{
				Binary: rookery(t), Store: s, Image: imageName, Chip: []string{"--kernels", "16", "--durability", "crash"},
				Seed: 1, Scale: 0.02, Quick: true, Rate: 200_000, Duration: 3 * time.Second,
			})
			if err != nil || len(report.Figures) == 0 {
				t.Fatalf("%d figures, and then: %v", len(report.Figures), err)
			}
		})
	}
}

// TestBuild builds Lua on 16 kernels, and looks at the instances meanwhile.
func TestBuild(t *testing.T) {
	t.Parallel()
	s, _ := debian(t)
	chip, dir := up(t, 16), t.TempDir()
	run(t, exec.Command("cp", "-aT", must(rig.Sources(t.Context(), s, "lua5.4"))(t)+"/src", dir))

	done := make(chan error, 1)
	go func() {
		_, err := rig.Output(chip.Command(within(t, 4), rig.Shell(dir, "make -j16 lua")))
		done <- err
	}()
	for len(done) == 0 && !t.Failed() {
		instancesShareNothingWritable(t, must(chip.Status(t.Context()))(t))
		time.Sleep(200 * time.Millisecond)
	}
	must(0, <-done)(t)

	worked := 0
	for _, k := range must(chip.Status(t.Context()))(t).Kernels {
		if k.Instructions > 100e6 { // the smallest compile takes fewer, and make itself far fewer
			worked++
		}
	}
	if worked < 8 {
		t.Errorf("only %d of 16 kernels did a share of the work", worked)
	}
	if got := run(t, chip.Command(within(t, 1), rig.Shell(dir, `make -q lua; ./lua -e 'print(("ab"):rep(2), 2^0.5)'`))); got != "abab\t1.4142135623731\n" {
		t.Errorf("the Lua that was built printed %q", got)
	}
}

// instancesShareNothingWritable reads each instance's mappings and descriptors, and fails if one can
// write to a file, pipe or memory object that another has too.
func instancesShareNothingWritable(t *testing.T, status rig.Status) {
	type use struct {
		instance int
		writable bool
	}
	uses := map[string][]use{}
	for _, instance := range status.Instances {
		proc := "/proc/" + strconv.Itoa(instance.PID)
		for line := range strings.Lines(string(must(os.ReadFile(proc + "/maps"))(t))) {
			if f := strings.Fields(line); f[4] != "0" { // address, rights, offset, device, inode, path
				name := f[4] + " " + strings.Join(f[5:], " ")
				uses[name] = append(uses[name], use{instance.ID, f[1][1] == 'w' && f[1][3] == 's'})
			}
		}
		for _, fd := range must(filepath.Glob(proc + "/fd/*"))(t) {
			if name, writable, ok := describeDescriptor(fd); ok {
				uses[name] = append(uses[name], use{instance.ID, writable})
			}
		}
	}
	for name, list := range uses {
		for _, a := range list {
			for _, b := range list {
				if a.writable && a.instance != b.instance {
					t.Errorf("instance %d can write to %s, which instance %d has too", a.instance, name, b.instance)
					return
				}
			}
		}
	}
}

// describeDescriptor names what a descriptor refers to as a line of maps would. It leaves out those
// that hold no data, and those that were closed or reused while it looked.
func describeDescriptor(fd string) (name string, writable, ok bool) {
	target, _ := os.Readlink(fd)
	info, _ := os.ReadFile(strings.Replace(fd, "/fd/", "/fdinfo/", 1))
	var position, flags, mount, inode int64
	_, err := fmt.Sscanf(string(info), "pos: %d\nflags: %o\nmnt_id: %d\nino: %d", &position, &flags, &mount, &inode)
	if again, _ := os.Readlink(fd); err != nil || again != target || target == os.DevNull || strings.HasPrefix(target, "anon_inode:") {
		return "", false, false
	}
	return fmt.Sprint(inode, " ", target), flags&int64(os.O_WRONLY|os.O_RDWR) != 0, true
}
