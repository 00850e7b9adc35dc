package test

import (
	"bufio"
	"io"
	"net"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"rookery/internal/harness/need"
)

func TestGDB(t *testing.T) {
	t.Parallel()
	program := t.TempDir() + "/debuggee"
	onHost(t, ".", crossCompiler+" -g -pthread testdata/debuggee.c -o "+program)
	t.Run("follows a thread that migrates", func(t *testing.T) {
		debug(t, []string{program}, 206, `(?s)Breakpoint 1, visit \(cpu=2\).*on kernel 1.*on kernel 2\) visit.*total \*= 2.*\$1 = 2\n`+
			`.*visit \(cpu=3\).*on kernel 3\) visit.*in travel.*exited with code 0316`,
			"break visit", "continue", "info threads", "next", "print total", "continue", "info threads", "backtrace 2",
			"set var total = 100", "continue")
	})
	t.Run("watches a variable on other kernels", func(t *testing.T) {
		debug(t, []string{program}, 14, `(?s)Hardware watchpoint 2: total.*Old value = 0\nNew value = 2\nvisit \(cpu=2\).*Old value = 2\nNew value = 4\n`+
			`.*Old value = 4\nNew value = 7\nvisit \(cpu=3\).*New value = 14\n.*read watchpoint 3: total\s+Value = 14\n.*main \(argc=1.*exited with code 016`,
			"break main", "continue", "watch total", "continue", "continue", "continue", "continue", "delete", "rwatch total", "continue", "continue")
	})
	t.Run("shows a crash", func(t *testing.T) {
		debug(t, []string{program, "crash"}, 128+11, `(?s)received signal SIGSEGV.*in main \(argc=2.*terminated with signal SIGSEGV`,
			"continue", "continue")
	})
	t.Run("leaves it running", func(t *testing.T) {
		debug(t, []string{program}, 14, `Breakpoint 1, visit`, "break visit", "continue", "detach")
	})
}

func TestGDBFollowsAndAttaches(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	onHost(t, dir, `printf %s '__thread int own = 42; int main(int n, char **v) { close(-1); write(1, "up\n", 3); return n > 1 ? read(0, &n, 1) + own : 5; }' | `+
		crossCompiler+` -include unistd.h -g -x c - -o tool`)
	t.Run("children and exec", func(t *testing.T) {
		for _, script := range []string{"./tool; exit 3", "(./tool); exit 3"} { // vfork and fork
			debugCommand(t, on(t, chip, "exec", "--dir", dir, "--gdb", "0", "sh", "-c", script), 3,
				`(?s)executing new program: \S*/tool.*\$1 = 42.*\$2 = 9.*Start Addr.*\[stack\].*exited with code 05`,
				"set follow-fork-mode child", "catch exec", "continue", "tbreak main", "continue", "tbreak write", "continue",
				"print own", "print (int)errno", "info proc mappings", "continue")
		}
	})
	t.Run("a running process", func(t *testing.T) {
		job := begin(t, on(t, chip, "exec", "--dir", dir, "sh", "-c", `taskset 4 sh -c 'echo $$; exec ./tool waits'; exit`))
		job.await("up\n")
		pid := strings.Fields(job.stdout.String())[0]
		lost := begin(t, on(t, chip, "gdb", pid))
		lost.awaitSaid("'\n")
		begin(t, on(t, chip, "gdb", pid)).ends(125, "has a debugger already")
		conn := must(net.Dial("tcp", loopback.FindString(lost.stderr.String())))(t)
		must(io.WriteString(conn, "+$?#3f"))(t)
		must(conn.Read(make([]byte, 1)))(t)
		conn.Close()
		lost.ends(0)
		debugCommand(t, on(t, chip, "gdb", pid), 0, `(?s)in main \(n=2.*\$1 = 42.*detached`, "backtrace", "print own", "set var own = 6")
		job.enter("\n")
		job.ends(7)
	})
}

func TestGDBReadsTheProgramThatRuns(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	onHost(t, dir, `mkdir -p image/opt/bin new; ln -s opt image/link
		program() { echo "$2 int main(void) { return 0; }" | `+crossCompiler+` -static -g -x c - -o $1; }
		program image/opt/bin/tool 'int level = 1;'; program new/tool 'int added = 99, level = 2;'`)
	for _, at := range []string{"/opt/bin", "/link/bin"} {
		cmd := rookery(t).Command(within(t, 1), "run", "--kernels", "3", "--image", dir+"/image", "--mount", dir+"/new:"+at+":ro", "--gdb", "0", "/opt/bin/tool")
		debugCommand(t, cmd, 0, `\$1 = 2`, "print level", "continue")
	}
}

func TestGDBReadsAProgramThatTheHostHasReplaced(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	onHost(t, dir, `mkdir job; echo 'int main(void) { return 0; }' | `+crossCompiler+` -static -x c - -o given; cp given job/tool`)
	cmd := rookery(t).Command(within(t, 1), "run", "--kernels", "3", "--dir", dir+"/job", "--gdb", "0", "./tool")
	debugCommand(t, cmd, 0, "exited normally", "shell cd "+dir+" && echo rebuilt >new && mv new job/tool", "remote get /job/tool "+dir+"/got", "continue")
	onHost(t, dir, "cmp given got || cmp job/tool got") // the change is on its way
}

func TestGDBReadsAProgramThatIsOnlyOnTheChip(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	onHost(t, dir, `echo 'int depth = 7; int deep(void) { return depth; }' | `+crossCompiler+` -shared -fPIC -g -x c - -o libdeep.so
		echo 'int level = 2, deep(void); int main(void) { return deep(); }' | `+crossCompiler+` -g -x c - -L. -ldeep -Wl,-rpath,/tmp -o tool`)
	run(t, on(t, chip, "exec", "--dir", dir, "taskset", "-c", "2", "sh", "-ec", "for f in *; do cat $f >/tmp/$f; done; chmod +x /tmp/tool"))
	debugCommand(t, on(t, chip, "exec", "--via", "0", "--gdb", "0", "/tmp/tool"), 7, `(?s)\$1 = 2.*\$2 = 7`,
		"break main", "continue", "print level", "print depth", "continue")
}

func TestGDBDoesOnlyWhatItIsAsked(t *testing.T) {
	t.Parallel()
	chip, program := up(t, 3), t.TempDir()+"/patient"
	onHost(t, ".", crossCompiler+" -g -static -pthread testdata/patient.c -o "+program)
	scene := func(name string) *exec.Cmd { return on(t, chip, "exec", "--gdb", "0", program, name) }
	// waiting starts a job, and has it run up to its read with a breakpoint set.
	waiting := func(t *testing.T) (*session, *exec.Cmd) {
		job := begin(t, scene("input"))
		job.awaitSaid("'\n")
		need.Programs(t, "gdb-multiarch")
		gdb := exec.CommandContext(within(t, 1), "gdb-multiarch", "-nx", "-batch", "-ex", "set remotetimeout 600",
			"-ex", "target remote "+loopback.FindString(job.stderr.String()), "-ex", "break marker", "-ex", "continue")
		must(0, gdb.Start())(t)
		t.Cleanup(func() { gdb.Process.Kill(); gdb.Wait() })
		job.await("reading\n")
		return job, gdb
	}
	t.Run("the job outlives its client", func(t *testing.T) { // first, so that it is the only one listed
		job, _ := waiting(t)
		id := regexp.MustCompile(`"id": *(\d+)`).FindStringSubmatch(run(t, on(t, chip, "jobs", "--json")))[1]
		job.cmd.Process.Kill()
		job.cmd.Wait()
		next := begin(t, on(t, chip, "attach", id))
		next.enter("\n")
		next.ends(0)
	})
	t.Run("the job outlives gdb", func(t *testing.T) {
		job, gdb := waiting(t)
		gdb.Process.Kill()
		gdb.Process.Wait()
		job.enter("\n")
		job.ends(0)
	})
	t.Run("children pass its breakpoints", func(t *testing.T) {
		debugCommand(t, scene("children"), 0, `(?s)Breakpoint 1, marker.*exited normally`, "break marker", "continue", "continue")
	})
	t.Run("a read outlasts a call of a function", func(t *testing.T) {
		debugCommand(t, scene("read"), 0, `\$1 = 4`, "break marker", "continue", "thread 2", "print twice(2)", "delete", "continue")
	})
	t.Run("it gives and withholds signals", func(t *testing.T) {
		debugCommand(t, scene("signals"), 0, `(?s)received signal SIGTERM.*exited normally`, "tbreak marker", "continue", "signal SIGUSR1", "signal 0")
	})
	t.Run("the one thread that it has resumed ends", func(t *testing.T) {
		debugCommand(t, scene("brief"), 0, `(?s)No unwaited-for children left.*exited normally`,
			"tbreak marker", "continue", "set scheduler-locking on", "continue", "thread 1", "set scheduler-locking off", "continue")
	})
	t.Run("a thread stops where its breakpoint is", func(t *testing.T) {
		debugCommand(t, scene("busy"), 0, `exited normally`, "break marker", "ignore 1 1000", "continue")
	})
}

// debug runs a job under gdb, and checks how it ends and what gdb says.
func debug(t *testing.T, job []string, status int, want string, commands ...string) {
	debugCommand(t, runInImage(t, append([]string{"--gdb", "0"}, job...)...), status, want, commands...)
}

func debugCommand(t *testing.T, cmd *exec.Cmd, status int, want string, commands ...string) {
	need.Programs(t, "gdb-multiarch")
	stderr := bufio.NewReader(must(cmd.StderrPipe())(t))
	must(0, cmd.Start())(t)
	address := regexp.MustCompile(`127\.0\.0\.1:\d+`).FindString(must(stderr.ReadString('\n'))(t))
	args := []string{"-nx", "-batch", "-ex", "set remotetimeout 600", "-ex", "target remote " + address}
	for _, command := range commands {
		args = append(args, "-ex", command)
	}
	said, _ := exec.CommandContext(within(t, 1), "gdb-multiarch", args...).CombinedOutput()
	if !regexp.MustCompile(want).Match(said) {
		t.Errorf("gdb said:\n%s", said)
	}
	rest, _ := io.ReadAll(stderr)
	if cmd.Wait(); cmd.ProcessState.ExitCode() != status {
		t.Errorf("the job ended with %v, and not %d:\n%s", cmd.ProcessState, status, rest)
	}
}
