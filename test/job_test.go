package test

import (
	"crypto/rand"
	"encoding/json"
	"maps"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"rookery/internal/harness/rig"
)

func TestStreamsAndStatus(t *testing.T) {
	t.Parallel()
	chip := up(t, 4)
	sh := func(script string, flags ...string) *session {
		return begin(t, on(t, chip, "exec", append(flags, "sh", "-c", script)...))
	}
	s := sh("echo out; echo err >&2; exit 7")
	expect(t, "stdout", s.ends(7), "out\n")
	expect(t, "stderr", s.stderr.String(), "err\n")
	sh("kill -SEGV $$").ends(128 + 11)
	expect(t, "environment", begin(t, on(t, chip, "exec", "-e", "A=b,c=d", "-e", "HOME=/x", "env")).ends(0), "PATH=/usr/bin:/bin\nHOME=/x\nA=b,c=d\n")
	expect(t, "cwd", sh("pwd; id -u").ends(0)+sh("pwd", "--cwd", "/usr").ends(0), "/job\n0\n/usr\n")
	expect(t, "via", sh("exec cut -d' ' -f39 /proc/self/stat", "--via", "3").ends(0), "3\n")
	expect(t, "a late writer", sh("(sleep 0.01; echo late) &").ends(0), "late\n")

	big := make([]byte, 5<<20)
	rand.Read(big)
	cat := on(t, chip, "exec", "taskset", "-c", "2", "cat")
	cat.Stdin = strings.NewReader(string(big))
	expect(t, "cat", begin(t, cat).ends(0), string(big))

	command := chip.Binary.Path + " exec --state " + chip.State
	expect(t, "input that the job does not want", onHost(t, "/", "echo mine | { "+command+" true; cat; }"), "mine\n")
	expect(t, "a reader that leaves", onHost(t, "/", "exec 3>&1; { "+command+" yes || echo $? >&3; } | head -1 >/dev/null"), "141\n")
	expect(t, "both streams in one log", onHost(t, "/", command+` sh -c 'for n in $(seq 2 2 2000); do echo $((n-1)); echo $n >&2; done' 2>&1`), onHost(t, "/", "seq 2000"))
}

// A job cannot be told why its input ended early, so its own status would hide that.
func TestInputThatCannotBeRead(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	count := func(stdin *os.File) *session {
		defer stdin.Close()
		cmd := runInImage(t, "--dir", dir, "sh", "-c", "wc -c >>count")
		cmd.Stdin = stdin
		return begin(t, cmd)
	}
	count(must(os.Open(dir))(t)).ends(125, "reading the job's input", "is a directory")
	count(must(os.OpenFile(os.DevNull, os.O_WRONLY, 0))(t)).ends(0) // as nohup leaves it
	expect(t, "the file", onHost(t, dir, "cat count"), "0\n0\n")
}

func TestAFailedSpliceLeavesItsBytesInStdin(t *testing.T) {
	t.Parallel()
	program := compile(t, crossCompiler, "../guest/tests/socket.c")
	cmd := rookery(t).Command(within(t, 1), "run", "--kernels", "3", "--", program, "splice_stdin_in_vain")
	cmd.Stdin = strings.NewReader("abcde")
	expect(t, "what is left", run(t, cmd), "abcde")
}

func TestRefusalsSayWhy(t *testing.T) {
	t.Parallel()
	debian(t)
	dir := t.TempDir()
	onHost(t, dir, `echo 'int main(void) { return 0; }' >a.c
		riscv64-linux-gnu-gcc a.c -o dynamic; riscv64-linux-gnu-gcc -static a.c -o static
		head -c 100 static >cut; cp static unmarked; chmod -x unmarked; cp /bin/true foreign
		echo '#!/bin/nothing' >script; chmod +x cut script; printf '[[cores]]\ntype="a"\ncuont=1\n' >bad.toml`)
	for _, c := range []struct {
		args   string
		status int
		words  string
	}{
		{"run ./static", 0, ""},
		{"run --kernels 2 static", 0, "no fault tolerance"},
		{"run ./dynamic", 127, "ld-linux-riscv64"},
		{"run --image " + imageName + " ./dynamic", 0, ""},
		{"run ./cut", 126, "corrupt"},
		{"run ./unmarked", 126, "not an executable"},
		{"run ./foreign", 126, "riscv64"},
		{"run --dir . ./foreign", 126, "riscv64"},
		{"run --dir . ./script", 127, "/bin/nothing"},
		{"run --dir . /job", 126, "not an executable"},
		{"run ./script", 127, "--dir"},
		{"run make", 127, "--image"},
		{"run --cwd nowhere ./static", 125, "nowhere"},
		{"run --dir nowhere ./static", 125, "nowhere"},
		{"run --report nowhere/r.html ./static", 125, "--report: open nowhere/r.html: no such file or directory; check the path"},
		{"compare one", 125, "rookery compare REPORT REPORT"},
		{"completion tcsh", 125, "--help"},
		{"run --image nowhere ./static", 125, "rookery image"},
		{"run --chip bad.toml ./static", 125, "cuont"},
		{"run --kernels 0 ./static", 125, "--kernels"},
		{"run --durability never ./static", 125, "never"},
		{"run -e A ./static", 125, "KEY=VALUE"},
		{"run --nonsense", 125, "--help"},
		{"exec --state nowhere true", 125, "rookery up"},
		{"fault --state nowhere kil 1", 125, "kill"},
	} {
		cmd := rookery(t).Command(within(t, 1), strings.Fields(c.args)...)
		cmd.Dir = dir
		expect(t, c.args, begin(t, cmd).ends(c.status, c.words), "")
	}
	expect(t, "low limits", onHost(t, dir, "ulimit -n 200; "+rookery(t).Path+" run --kernels 64 ./static 2>&1 | grep -c 'ulimit -n 351'"), "1\n")
}

func TestJobsAreEnded(t *testing.T) {
	t.Parallel()
	chip := up(t, 4)
	idle := func() bool { return run(t, on(t, chip, "ps", "--json")) == "[]\n" }
	// These hide in another session, on another kernel, and ignore what can be ignored.
	const stubborn = `trap '' TERM HUP; setsid taskset -c 3 sh -c 'while :; do sleep 1000 & sleep 0.1; done' & echo x >partial; echo ready; wait`

	dir := t.TempDir()
	begin(t, on(t, chip, "exec", "--dir", dir, "--timeout", "5s", "sh", "-c", stubborn)).ends(124, "timed out")
	expect(t, "what a timeout leaves", onHost(t, dir, "cat partial"), "x\n")
	if !eventually(idle) {
		t.Fatalf("after a timeout: %s", run(t, on(t, chip, "ps")))
	}

	s := begin(t, on(t, chip, "exec", "sh", "-c", stubborn))
	s.await("ready")
	if list := run(t, on(t, chip, "ps")); !strings.Contains(list, "trap") {
		t.Errorf("ps does not show the job: %s", list)
	}
	_ = s.cmd.Process.Kill()
	id := awaitJob(t, chip, "running")
	if list := run(t, on(t, chip, "ps")); !strings.Contains(list, "trap") {
		t.Errorf("the job ended with its client: %s", list)
	}
	run(t, on(t, chip, "kill", id))
	if !eventually(idle) {
		t.Fatalf("after `kill`: %s", run(t, on(t, chip, "ps")))
	}
	expect(t, "the output of a job that was killed", begin(t, on(t, chip, "attach", id)).ends(128+9), "ready\n")

	id = detach(t, chip, "--timeout", "2s", "sh", "-c", stubborn)
	awaitJob(t, chip, "finished")
	if !eventually(idle) {
		t.Fatalf("after a timeout with no client: %s", run(t, on(t, chip, "ps")))
	}
	begin(t, on(t, chip, "attach", id)).ends(124, "timed out")

	id = detach(t, chip, "sh", "-c", stubborn)
	s = begin(t, on(t, chip, "attach", id))
	s.await("ready")
	run(t, on(t, chip, "kill", "--discard", id))
	s.ends(125, "discarded")
	if !eventually(idle) || len(jobsOf(t, chip)) > 0 {
		t.Fatalf("after `kill --discard`: %s%s", run(t, on(t, chip, "ps")), run(t, on(t, chip, "jobs")))
	}

	for script, status := range map[string]int{"": 130, "trap 'exit 5' INT;": 5} {
		s = begin(t, on(t, chip, "exec", "sh", "-c", script+"sh -c 'echo ready; exec sleep 1000'; exit 1"))
		s.await("ready")
		_ = s.cmd.Process.Signal(syscall.SIGINT)
		s.ends(status)
	}

	s = begin(t, on(t, chip, "exec", "sh", "-c", "while sleep 0.1; do kill -0 $$ 2>/dev/null || echo x; echo x >>/tmp/log; done &"))
	s.await(strings.Repeat("x\n", 20))
	_ = s.cmd.Process.Signal(syscall.SIGINT)
	s.ends(130, "still holds its output")
	begin(t, on(t, chip, "exec", "sh", "-c", "rm -f /tmp/log; until test -s /tmp/log; do sleep 0.1; done")).ends(0)
}

func TestRunLeavesNothing(t *testing.T) {
	t.Parallel()
	for _, sig := range []syscall.Signal{0, syscall.SIGINT, syscall.SIGTERM, syscall.SIGKILL} {
		tmp := t.TempDir()
		cmd := runInImage(t, "sh", "-c", "echo ready; read x")
		cmd.Env, cmd.SysProcAttr = append(cmd.Environ(), "TMPDIR="+tmp), &syscall.SysProcAttr{Setpgid: true}
		s := begin(t, cmd)
		s.await("ready")
		if n := len(processesNaming(tmp)); n != 5 {
			t.Errorf("a chip of 4 kernels has %d processes", n)
		}
		gone := func() bool { return len(processesNaming(tmp)) == 0 && len(must(os.ReadDir(tmp))(t)) == 0 }
		_ = rig.SignalGroup(cmd.Process, sig)
		switch sig {
		case 0:
			s.enter("\n")
			s.ends(0)
		case syscall.SIGKILL:
			eventually(gone)
		default:
			s.ends(128 + int(sig))
		}
		if !gone() {
			t.Errorf("signal %d left processes %v, or state in %s", sig, processesNaming(tmp), tmp)
		}
	}
}

// A job's own counters do not depend on what else runs.
func TestStats(t *testing.T) {
	t.Parallel()
	chip, file := up(t, 4), t.TempDir()+"/stats.json"
	measure := func() map[string]uint64 {
		begin(t, on(t, chip, "exec", "--via", "0", "--stats", file, "sh", "-c", "exec taskset -c 2 taskset -c 3 seq 100000")).ends(0)
		var stats struct {
			Counters    map[string]uint64
			WallSeconds float64  `json:"wall_seconds"`
			ChipWide    []string `json:"chip_wide"`
		}
		if err := json.Unmarshal(must(os.ReadFile(file))(t), &stats); err != nil || stats.WallSeconds <= 0 {
			t.Fatalf("%+v: %v", stats, err)
		}
		own := []string{"instructions", "state_changes", "cross_kernel_changes", "migrations", "unknown_calls"}
		if all := slices.Sorted(maps.Keys(stats.Counters)); !slices.Equal(all, slices.Sorted(slices.Values(append(own, stats.ChipWide...)))) {
			t.Errorf("of %v, all but the job's own must be labelled as the chip's, and these are: %v", all, stats.ChipWide)
		}
		return stats.Counters
	}
	alone := measure()
	for _, name := range []string{"instructions", "state_changes", "migrations", "messages", "commits"} {
		if alone[name] == 0 {
			t.Errorf("no %s in %v", name, alone)
		}
	}
	begin(t, on(t, chip, "exec", "sh", "-c", "echo ready; while :; do ls /usr/bin >/tmp/x; done")).await("ready")
	if beside := measure(); beside["state_changes"] != alone["state_changes"] || beside["instructions"]/1000 > alone["instructions"]/990 {
		t.Errorf("alone: %v; beside another job: %v", alone, beside)
	}
}
