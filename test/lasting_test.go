package test

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"rookery/internal/harness/rig"
)

// listedJob is what `rookery jobs --json` says of a job.
type listedJob struct {
	ID       json.Number
	State    string
	Status   *int
	Attached bool
	Kernel   int
	Output   int    `json:"output_bytes"`
	WaitsFor string `json:"waits_for"`
	Args     []string
}

func jobsOf(t *testing.T, chip *rig.Chip) (jobs []listedJob) {
	t.Helper()
	must(0, json.Unmarshal([]byte(run(t, on(t, chip, "jobs", "--json"))), &jobs))(t)
	return jobs
}

// awaitJob returns the id of the chip's only job, once that is in a state and has no client.
func awaitJob(t *testing.T, chip *rig.Chip, state string) string {
	t.Helper()
	var jobs []listedJob
	if !eventually(func() bool {
		jobs = jobsOf(t, chip)
		return len(jobs) == 1 && jobs[0].State == state && !jobs[0].Attached
	}) {
		t.Fatalf("waited for one job that is %s and has no client, and there are %+v", state, jobs)
	}
	return jobs[0].ID.String()
}

// awaitLostLink is for a job that reads its stdin. That is blocked if bytes had been sent ahead, and otherwise waits for input.
func awaitLostLink(t *testing.T, chip *rig.Chip) {
	t.Helper()
	waitUntil(t, "one job that has no client, and runs or waits for one", func() bool {
		jobs := jobsOf(t, chip)
		return len(jobs) == 1 && !jobs[0].Attached && (jobs[0].State == "running" || jobs[0].State == "blocked" && jobs[0].WaitsFor == "client")
	})
}

func awaitNoJobs(t *testing.T, chip *rig.Chip) {
	t.Helper()
	if !eventually(func() bool { return len(jobsOf(t, chip)) == 0 }) {
		t.Fatalf("jobs are left: %s", run(t, on(t, chip, "jobs")))
	}
}

// detach starts a job with no client, and returns its id.
func detach(t *testing.T, chip *rig.Chip, args ...string) string {
	t.Helper()
	return strings.TrimSpace(run(t, on(t, chip, "exec", append([]string{"--detach"}, args...)...)))
}

// The job's kernel loses its instance and its disk at each stage, and in the end the whole chip is restarted.
func TestAJobOutlivesItsClient(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	wipe := func() {
		run(t, on(t, chip, "fault", "wipe", "1"))
		run(t, on(t, chip, "fault", "restart", "1"))
		awaitWhole(t, chip)
		// A new leader has not seen a client's socket close, and would wait two minutes for it.
		eventually(func() bool { return status(t, chip).Kernels[1].Instance == 1 })
	}
	onHost(t, dir, "echo old >moved")
	first := begin(t, on(t, chip, "exec", "--via", "1", "--dir", dir, "sh", "-c",
		`seq 100000; echo early >&2; mv moved here; read a; echo "heard $a"; read b; echo $a $b >said
		until test -e /tmp/go; do sleep 0.05; done; seq 500000; echo late >&2; exit 7`))
	first.enter("one\n")
	first.await("heard one")
	_ = first.cmd.Process.Kill()
	id := awaitJob(t, chip, "running")
	wipe()

	second := begin(t, on(t, chip, "attach", id))
	second.await("heard one")
	third := begin(t, on(t, chip, "attach", id))
	second.ends(125, "another client")
	third.enter("two\n")
	if !eventually(func() bool { return strings.Contains(run(t, on(t, chip, "ps")), "  sleep 0.05") }) {
		t.Fatal("the job did not get its input")
	}
	_ = third.cmd.Process.Kill()
	awaitJob(t, chip, "running")
	run(t, on(t, chip, "exec", "touch", "/tmp/go"))
	awaitJob(t, chip, "finished")
	wipe()
	run(t, on(t, chip, "down"))
	run(t, on(t, chip, "up"))
	if job := jobsOf(t, chip)[0]; job.Status == nil || *job.Status != 7 || job.Kernel != 1 {
		t.Errorf("the job is listed as %+v", job)
	}
	expect(t, "the folder, before the job is collected", onHost(t, dir, "ls -A"), "here\nsaid\n")

	last := begin(t, on(t, chip, "attach", id))
	expect(t, "stdout", last.ends(7), counted(100000)+"heard one\n"+counted(500000))
	expect(t, "stderr", last.stderr.String(), "early\nlate\n")
	expect(t, "the folder", onHost(t, dir, "ls -A; cat *"), "here\nsaid\nold\none two\n")
	awaitNoJobs(t, chip)
	begin(t, on(t, chip, "attach", id)).ends(125, "there is no job "+id)
}

func TestDetach(t *testing.T) {
	t.Parallel()
	chip := up(t, 4)
	attach := chip.Binary.Path + " attach --state " + chip.State + " "
	begin(t, on(t, chip, "exec", "--detach", "nothing")).ends(127, "not found")
	begin(t, on(t, chip, "exec", "--detach", "--strace", "true")).ends(125, "detach")
	begin(t, on(t, chip, "kill", "12345")).ends(125, "no job 12345")
	awaitNoJobs(t, chip)

	id := detach(t, chip, "wc", "-c")
	awaitJob(t, chip, "running")
	expect(t, "input, which waits for a client", onHost(t, "/", "echo abc | "+attach+id), "4\n")

	id = detach(t, chip, "sh", "-c", "for n in $(seq 2 2 2000); do echo $((n-1)); echo $n >&2; done; seq 2001 400000")
	awaitJob(t, chip, "finished")
	begin(t, on(t, chip, "kill", id)).ends(0, "finished already")
	expect(t, "a look, which costs the job nothing", onHost(t, "/", attach+id+" | head -1"), "1\n")
	expect(t, "both streams in one log", onHost(t, "/", attach+id+" 2>&1"), counted(400000))

	dir := t.TempDir()
	onHost(t, dir, "mkdir a")
	id = detach(t, chip, "--dir", dir+"/a", "sh", "-c", "trap 'echo x >made; exit 3' TERM; touch /tmp/ready; sleep 1000 & wait")
	run(t, on(t, chip, "exec", "sh", "-c", "until test -e /tmp/ready; do sleep 0.01; done"))
	run(t, on(t, chip, "kill", id))
	onHost(t, dir, "mv a b")
	begin(t, on(t, chip, "attach", "--dir", dir+"/b", id)).ends(3)
	expect(t, "the file", onHost(t, dir, "cat b/made"), "x\n")

	s := begin(t, on(t, chip, "attach", detach(t, chip, "sh", "-c", "echo ready; exec sleep 1000")))
	s.await("ready")
	_ = s.cmd.Process.Signal(syscall.SIGINT)
	s.ends(130)
	awaitNoJobs(t, chip)
	if version := run(t, chip.Binary.Command(within(t, 1), "--version")); !strings.HasPrefix(version, "rookery version ") {
		t.Errorf("--version says %q", version)
	}
}

// Each kernel here has room for 4 MiB of output.
func TestKeptOutputIsBounded(t *testing.T) {
	t.Parallel()
	debian(t)
	file := t.TempDir() + "/chip.toml"
	must(0, os.WriteFile(file, []byte("[[cores]]\ntype = 'a'\ncount = 3\nmemory = '32MiB'\n"), 0o600))(t)
	chip, all := upWith(t, rookery(t), "--image", imageName, "--chip", file), counted(1500000)

	id := detach(t, chip, "seq", "1500000")
	awaitJob(t, chip, "blocked")
	if kept := jobsOf(t, chip)[0].Output; kept < 3<<20 || kept > 4<<20 {
		t.Errorf("the writer waits after %d bytes", kept)
	}
	s := begin(t, on(t, chip, "attach", id))
	expect(t, "output that was held up", s.ends(0)+s.stderr.String(), all)

	s = begin(t, on(t, chip, "exec", "sh", "-c", "seq 1500000; read x; exit 0"))
	s.await("\n1500000\n")
	_ = s.cmd.Process.Kill()
	s = begin(t, on(t, chip, "attach", awaitJob(t, chip, "running")))
	s.enter("\n")
	rest := s.ends(0)
	if len(rest) < 3<<20 || len(rest) > 5<<20 || !strings.HasSuffix(all, rest) {
		t.Errorf("got %d bytes, which should be the last 4 MiB", len(rest))
	}
	s.awaitSaid(fmt.Sprintf("the first %d bytes of the job's stdout are left out", len(all)-len(rest)))
}

// A tap stands in for an instance's socket. Breaking it looks to the chip like the death of the client.
type tap struct {
	lastWord string // unless it is empty, breaks it just after it has passed
	mu       sync.Mutex
	conns    []net.Conn
	broken   bool
	// left is how many more bytes may come from the client before the tap breaks by itself.
	left int
}

func newTap(t *testing.T, socket string) *tap {
	must(0, os.Rename(socket, socket+".real"))(t)
	l, tp := must(net.Listen("unix", socket))(t), new(tap)
	t.Cleanup(func() {
		l.Close()
		_ = os.Rename(socket+".real", socket)
	})
	go func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			if far, err := net.Dial("unix", socket+".real"); err == nil {
				tp.join(near, far)
			}
		}
	}()
	return tp
}

func (tp *tap) join(near, far net.Conn) {
	tp.mu.Lock()
	defer tp.mu.Unlock()
	onward := io.Writer(far)
	if !isFromAnInstance(near) {
		if tp.conns, onward = append(tp.conns, near, far), io.MultiWriter(tp, far); tp.broken {
			tp.hangUp()
		} else if tp.lastWord != "" {
			onward = io.MultiWriter(far, tp)
		}
	}
	go func() { _, _ = io.Copy(near, far); near.Close() }()
	go func() { _, _ = io.Copy(onward, near); far.Close() }()
}

// isFromAnInstance tells the calls that a tap spares. To cut those too would cause a take-over, and a new leader gives a client
// that it has not heard two minutes.
func isFromAnInstance(conn net.Conn) (is bool) {
	if raw, err := conn.(*net.UnixConn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if caller, err := syscall.GetsockoptUcred(int(fd), syscall.SOL_SOCKET, syscall.SO_PEERCRED); err == nil {
				args, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", caller.Pid))
				is = strings.Contains(string(args), "\x00_instance\x00")
			}
		})
	}
	return is
}

func (tp *tap) Write(b []byte) (int, error) {
	tp.mu.Lock()
	defer tp.mu.Unlock()
	if tp.left -= len(b); (tp.left <= 0 || tp.lastWord != "" && strings.Contains(string(b), tp.lastWord)) && !tp.broken {
		tp.broken = true
		tp.hangUp()
	}
	return len(b), nil
}

func (tp *tap) hangUp() {
	for _, conn := range tp.conns {
		conn.Close()
	}
	tp.conns = nil
}

func (tp *tap) mendFor(bytes int) {
	tp.mu.Lock()
	defer tp.mu.Unlock()
	tp.broken, tp.left = false, bytes
}

// The client's attachment expires twice, each time with input and output on their way.
func TestAClientResumesWithNoGapAndNoRepeat(t *testing.T) {
	t.Parallel()
	chip, dir, input := up(t, 5), t.TempDir(), make([]byte, 12<<20)
	rand.Read(input)
	tap := newTap(t, chip.State+"/sockets/4") // `jobs` talks to the seats of kernel 0
	tap.mendFor(3 << 20)
	cmd := on(t, chip, "exec", "--via", "4", "--dir", dir, "tee", "copy")
	cmd.Stdin = strings.NewReader(string(input))
	s := begin(t, cmd)
	awaitLostLink(t, chip)
	tap.mendFor(4 << 20)
	eventually(func() bool { return len(s.stdout.String()) > 3<<20 })
	awaitLostLink(t, chip)
	tap.mendFor(1 << 30)
	expect(t, "the output", s.ends(0)+s.stderr.String(), string(input))
	expect(t, "the file", string(must(os.ReadFile(dir+"/copy"))(t)), string(input))
	awaitNoJobs(t, chip)
}

// A chip that is put back to a backup gives out the same numbers again.
func TestAClientDoesNotResumeAnotherJobOfItsNumber(t *testing.T) {
	t.Parallel()
	chip, backup := up(t, 3), t.TempDir()
	restart := func(script string) {
		run(t, on(t, chip, "down"))
		onHost(t, chip.State, script)
		run(t, on(t, chip, "up"))
	}
	start := func(name string) *session {
		s := begin(t, on(t, chip, "exec", "--via", "0", "sh", "-c", "echo ready; read x; echo "+name))
		s.await("ready")
		return s
	}
	restart("cp -a instances " + backup)
	old := start("old")
	_ = old.cmd.Process.Signal(syscall.SIGSTOP)
	restart("rm -r instances; cp -a " + backup + "/instances .")
	fresh := start("new")
	old.enter("\n")
	_ = old.cmd.Process.Signal(syscall.SIGCONT)
	expect(t, "the old client's output", old.ends(125), "ready\n")
	fresh.enter("\n")
	expect(t, "the new client's output", fresh.ends(0), "ready\nnew\n")
}

func TestABackupIsPutBackUnderALiveClient(t *testing.T) {
	t.Parallel()
	chip, backup := up(t, 3), t.TempDir()
	restart := func(script string) {
		run(t, on(t, chip, "down"))
		onHost(t, chip.State, script)
		run(t, on(t, chip, "up"))
	}
	s := begin(t, on(t, chip, "exec", "--via", "0", "cat"))
	s.enter("before\n")
	s.await("before\n")
	restart("cp -a instances " + backup)
	s.enter("after\n")
	s.await("after\n")
	restart("rm -r instances; cp -a " + backup + "/instances .")
	s.ends(125, "lost")
	id := strings.Fields(strings.Split(run(t, on(t, chip, "jobs")), "\n")[1])[0]
	s = begin(t, on(t, chip, "attach", id))
	s.await("before\n")
	s.enter("anew\n")
	s.await("before\nanew\n")
}

// One client lives through the loss of all that its host had. Another's job is collected on a host that never had its folder.
func TestAClientOutlivesItsHostsFolder(t *testing.T) {
	t.Parallel()
	root, dir := t.TempDir(), t.TempDir()
	hosts, _ := threeHosts(t, root, 3)
	image := smallImage(t)
	run(t, runInImage(t, "--dir", image, "sh", "-c", "cp /bin/mv bin; cd /lib/riscv64-linux-gnu; cp -L libselinux.so.1 libacl.so.1 libattr.so.1 libpcre2-8.so.0 /job/lib"))
	var running [3]*session
	start := func(i int) {
		running[i] = begin(t, on(t, hosts[i], "host", "--image", image, "--chip", root+"/chip.toml", "--name", fmt.Sprint("h", i)))
	}
	for i := range hosts {
		start(i)
	}
	running[0].awaitSaid("ready")
	onHost(t, dir, "mkdir live detached; echo one >live/a; echo two >detached/a")
	s := begin(t, on(t, hosts[0], "exec", "--dir", dir+"/live", "sh", "-c", "echo ready; read x; mv a b; echo done"))
	s.await("ready")
	id := detach(t, hosts[0], "--dir", dir+"/detached", "sh", "-c", "read x; cat a >b; echo done")

	_ = running[0].cmd.Process.Kill()
	eventually(func() bool { return len(processesNaming("\x00_instance\x00"+hosts[0].State)) == 0 })
	eventually(func() bool { return os.RemoveAll(root+"/0") == nil })
	s.awaitSaid("has been removed")
	s.enter("\n")
	expect(t, "the output", s.ends(0), "ready\ndone\n")
	other := begin(t, on(t, hosts[1], "attach", id))
	other.enter("\n")
	expect(t, "the output on another host", other.ends(0), "done\n")
	expect(t, "the files", onHost(t, dir, "cat live/b detached/b"), "one\ntwo\n")
	for _, host := range running[1:] {
		_ = host.cmd.Process.Signal(syscall.SIGTERM)
		host.ends(0)
	}
}

// With no majority a client says why it waits, and Ctrl-C gets the user out, however often it is pressed.
func TestAHeldUpClientSaysWhyAndCanBeLeft(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	s := begin(t, on(t, chip, "exec", "--dir", dir, "sh", "-c", "trap '' INT; echo ready; read x; echo $x >said"))
	s.await("ready")
	run(t, on(t, chip, "fault", "pause", "1,2"))
	late := begin(t, on(t, chip, "exec", "true"))
	for _, client := range []*session{s, late} {
		client.awaitSaid("instances 1-2 are paused; there is no majority")
		go func() {
			for client.cmd.Process.Signal(syscall.SIGINT) == nil {
				time.Sleep(200 * time.Millisecond)
			}
		}()
	}
	late.ends(130)
	s.ends(130, "does not answer", "rookery attach")
	run(t, on(t, chip, "fault", "resume", "1,2"))
	again := begin(t, on(t, chip, "attach", regexp.MustCompile(`keeps job (\d+)`).FindStringSubmatch(s.stderr.String())[1]))
	again.enter("word\n")
	again.ends(0)
	expect(t, "the file", onHost(t, dir, "cat said"), "word\n")
}

// The disk that holds a build's log fills up. That is the client's trouble, and the job must not get SIGPIPE for it.
func TestAJobOutlivesItsFullOutput(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	cmd := on(t, chip, "exec", "sh", "-c", `until test -e /tmp/go; do echo waiting; sleep 0.05; done; echo done`)
	full := must(os.OpenFile("/dev/full", os.O_WRONLY, 0))(t)
	defer full.Close()
	var said strings.Builder
	cmd.Stdout, cmd.Stderr = full, &said
	if _ = cmd.Run(); cmd.ProcessState.ExitCode() != 125 || !strings.Contains(said.String(), "no space left") {
		t.Fatalf("the client ended with %v, and said %q", cmd.ProcessState, &said)
	}
	id := awaitJob(t, chip, "running")
	run(t, on(t, chip, "exec", "touch", "/tmp/go"))
	if out := begin(t, on(t, chip, "attach", id)).ends(0); !strings.HasPrefix(out, "waiting\n") || !strings.HasSuffix(out, "done\n") {
		t.Errorf("the job's output is %q", out)
	}
}
