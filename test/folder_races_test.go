package test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

func TestARemovedFileStaysShared(t *testing.T) {
	tests := map[string]func(*testing.T, *machine){}
	for name, c := range map[string]struct{ setUp, open, host, job string }{
		"removed by the host":      {"echo 1 >f", ":", "rm f", ":"},
		"moved out by the host":    {"echo 1 >f", ":", "mv f ../elsewhere", ":"},
		"removed by the job":       {"echo 1 >f", ":", ":", "rm f"},
		"replaced by the job":      {"echo 1 >f", ":", ":", "echo new >g; mv g f"},
		"made and removed by it":   {":", "echo 1 >f", ":", "rm f"},
		"removed as it was opened": {"echo 1 >f", ":", ":", "exec 4>&- 5<&-; exec 4>>f 5<f; rm f"},
	} {
		tests[name] = func(t *testing.T, m *machine) {
			dir := folderWith(t, "mkdir top; cd top; "+c.setUp) + "/top"
			sh := m.shell(t, "--dir", dir)
			sh.enter(c.open + "; exec 4>>f 5<f\n")
			sh.do(":")
			f := must(os.OpenFile(dir+"/f", os.O_RDWR|os.O_APPEND, 0))(t)
			defer f.Close()
			onHost(t, dir, c.host)
			sh.enter(c.job + "\n")
			expect(t, "the first line", sh.do("cat <&5"), "1\n")
			for range 3 {
				must(f.WriteString("host\n"))(t)
				expect(t, "what the job reads", sh.do("echo job >&4; cat <&5"), "host\njob\n")
			}
			expect(t, "what the host reads", string(must(os.ReadFile(fmt.Sprint("/proc/self/fd/", f.Fd())))(t)), "1\n"+strings.Repeat("host\njob\n", 3))
			sh.exits(0)
		}
	}
	onAllMachines(t, subtests(tests))
}

func TestAJobKeepsTheFileThatItRemovedWithoutItsServer(t *testing.T) {
	onLastingMachines(t, func(t *testing.T, m *machine) {
		sh := m.shell(t, "--dir", folderWith(t, "echo 1 >f"))
		sh.enter("exec 4>>f 5<f; rm f\n")
		sh.do("echo 2 >&4")
		m.killServer(sh)
		expect(t, "the file", sh.do("echo 3 >&4; sync; cat <&5"), "1\n2\n3\n")
		sh.exits(0)
	})
}

// Linux gives each reader the old file, the new one or ENOENT.
func TestAJobReadsBesideAnEditorThatSaves(t *testing.T) {
	text := []byte(strings.Repeat("some text\n", 30000)) // more than is sent unasked
	write := func(path string) error { return os.WriteFile(path, text, 0o644) }
	tests := map[string]func(*testing.T, *machine){}
	for name, c := range map[string]struct {
		mayLack bool
		save    func(f string) error
	}{
		"by a rename": {false, func(f string) error { return errors.Join(write(f+".new"), os.Rename(f+".new", f)) }},
		"with a backup": {true, func(f string) error {
			return errors.Join(write(f+".new"), os.Rename(f, f+"~"), os.Rename(f+".new", f), os.Chmod(f+"~", 0o600), os.Remove(f+"~"))
		}},
		"after a touch": {false, func(f string) error {
			time.Sleep(30 * time.Millisecond)
			err := os.Chtimes(f, time.Now(), time.Now())
			time.Sleep(12 * time.Millisecond)
			return errors.Join(err, write(f+".new"), os.Rename(f+".new", f))
		}},
	} {
		tests[name] = func(t *testing.T, m *machine) {
			dir := t.TempDir()
			must(0, write(dir+"/f"))(t)
			sh := m.shell(t, "--dir", dir)
			stop, stopped := make(chan bool), make(chan error)
			go func() {
				for err := error(nil); ; err = errors.Join(err, c.save(dir+"/f")) {
					select {
					case <-stop:
						stopped <- err
						return
					case <-time.After(time.Millisecond):
					}
				}
			}()
			output := sh.do(`for i in $(seq 40); do sh -c 'exec 3<f; sleep 0.0$1; cat <&3 | wc -c' sh $((i % 4)) 2>&1 || :; done`)
			close(stop)
			must(0, <-stopped)(t)
			for line := range strings.Lines(output) {
				if line != fmt.Sprintln(len(text)) && !(c.mayLack && strings.Contains(line, "No such file")) {
					t.Errorf("a reader got %q", line)
				}
			}
			sh.exits(0)
		}
	}
	onAllMachines(t, subtests(tests))
}

func TestAMappingFollowsAFileThatTheHostExtends(t *testing.T) {
	tests := map[string]func(*testing.T, *machine){}
	for name, c := range map[string]struct {
		by                  string
		kernel, first, step int
	}{
		"by fstat":          {"fstat", 0, 100, 3000},
		"on another kernel": {"fstat", 1, 300_000, 3000},
		"by another name":   {"link", 2, 300_000, 3000},
		"a large one":       {"fstat", 1, 17 << 20, 3000},
	} {
		tests[name] = func(t *testing.T, m *machine) {
			const steps = 20
			dir := folderWith(t, fmt.Sprint("ln -s ", c.first, " 0; cp ", compile(t, crossCompiler, "testdata/follower.c"), " ."))
			f := must(os.Create(dir + "/f"))(t)
			defer f.Close()
			must(f.Write(bytes.Repeat([]byte("x"), c.first)))(t)
			job := m.job(t, fmt.Sprint("./follower f ", c.kernel, " ", c.by, " ", c.first+steps*c.step), "--dir", dir)
			job.await("mapped")
			for i := 1; i <= steps; i++ {
				must(f.Write(bytes.Repeat([]byte("x"), c.step)))(t)
				must(0, os.Symlink(fmt.Sprint(c.first+i*c.step), fmt.Sprint(dir, "/", c.first+(i-1)*c.step)))(t)
				time.Sleep(time.Duration(i%5) * 10 * time.Millisecond)
			}
			job.ends(0)
		}
	}
	onAllMachines(t, subtests(tests))
}

func TestNoReadOfAMappedFileIsShortBesideABusyHost(t *testing.T) {
	t.Parallel()
	const save = "head -c 65536 /dev/urandom >new; mv new f"
	chip, dir, reader := upWith(t, rookery(t), "--kernels", "3"), folderWith(t, save), compile(t, crossCompiler, "testdata/short_reads.c")
	editor := begin(t, in(dir, exec.CommandContext(within(t, 1), "sh", "-ec", "until [ -e stop ]; do "+save+"; sleep 0.01; done")))
	var readers []*session
	for kernel := range 3 {
		readers = append(readers, begin(t, on(t, chip, "exec", "--via", fmt.Sprint(kernel), "--dir", dir, reader)))
	}
	for _, s := range readers {
		expect(t, "the short reads", s.ends(0), "")
	}
	onHost(t, dir, ": >stop")
	editor.ends(0)
}
