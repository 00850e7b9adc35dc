package instance_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/machine"
	"rookery/internal/machine/toy"
	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/instance"
	"rookery/internal/replication/replica"
)

const configVariable = "ROOKERY_TEST_INSTANCE"

// TestMain makes the test binary an instance with toy kernels, or its rescuer, if it is started as one.
func TestMain(m *testing.M) {
	text := os.Getenv(configVariable)
	if text == "" {
		os.Exit(m.Run())
	}
	var cfg instance.Config
	if err := json.Unmarshal([]byte(text), &cfg); err != nil {
		log.Fatal(err)
	}
	if len(os.Args) > 1 {
		if err := instance.ServeRescues(cfg.Chip, os.Stdin, func(int) replica.Memo { return replica.Memo{} }); err != nil {
			log.Fatal(err)
		}
		return
	}
	cfg.StartRescuer = func(conn *os.File) (func(), error) {
		cmd := exec.Command(os.Args[0], "rescuer")
		cmd.Stdin, cmd.Stderr = conn, os.Stderr
		return func() {
			_ = cmd.Process.Kill()
			go func() { _ = cmd.Wait() }() // as a chip does, since that takes as long as a sync hangs
		}, cmd.Start()
	}
	log.SetFlags(log.Lmicroseconds)
	log.SetPrefix(fmt.Sprintf("[%d] ", cfg.ID))
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	factory := func(id int, send machine.Send) machine.Machine {
		return dawdler{toy.Factory(cfg.Chip.Kernels, true)(id, send)}
	}
	if err := instance.Serve(ctx, cfg, factory); err != nil {
		log.Fatal(err)
	}
}

// A dawdler takes longer than any timeout to apply a job whose cargo is dawdle.
type dawdler struct{ machine.Machine }

var dawdle = []byte("take your time over this")

func (d dawdler) Apply(now, set int64, seed uint64, inputs []machine.Input) {
	for _, in := range inputs {
		if bytes.Contains(in.Payload, dawdle) {
			time.Sleep(4 * time.Second)
		}
	}
	d.Machine.Apply(now, set, seed, inputs)
}

// testChip is a chip of real processes.
type testChip struct {
	hostnet.Chip
	t         testing.TB
	ctx       context.Context
	log       *os.File
	processes map[int]*exec.Cmd
	files     int // the most that a process may have open, unless zero
	inherited []*os.File
}

func startChip(t testing.TB, kernels int, durability hostnet.Durability) *testChip {
	c := newChip(t, kernels, durability)
	for id := range c.Size() {
		c.spawn(id, true)
	}
	return c
}

func newChip(t testing.TB, kernels int, durability hostnet.Durability) *testChip {
	state := filepath.Join(t.TempDir(), strings.Repeat("long", 30)) // more than a socket's address holds
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	c := &testChip{
		Chip: hostnet.Chip{State: state, Kernels: kernels, Durability: durability},
		t:    t, ctx: ctx, processes: map[int]*exec.Cmd{},
	}
	c.must(os.Mkdir(state, 0o700))
	var err error
	c.log, err = os.OpenFile(filepath.Join(state, "log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	c.must(err)
	t.Cleanup(func() {
		cancel()
		c.endAll(syscall.SIGKILL)
		c.log.Close()
		text, _ := os.ReadFile(c.log.Name())
		if strings.Contains(string(text), "DATA RACE") || strings.Contains(string(text), "\ngoroutine ") && !strings.Contains(string(text), "has halted") {
			t.Error("an instance crashed")
		}
		if t.Failed() {
			t.Logf("the instances said:\n%s", text)
		}
	})
	return c
}

// onHost is the chip as one of its hosts sees it.
func (c *testChip) onHost(host int) hostnet.Chip {
	chip := c.Chip
	if len(chip.Hosts) > 0 {
		chip.Here, chip.State = host, filepath.Join(c.State, strconv.Itoa(host))
	}
	return chip
}

func (c *testChip) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *testChip) spawn(id int, first bool) {
	text, err := json.Marshal(instance.Config{Chip: c.onHost(c.HostOf(id)), ID: id, First: first})
	c.must(err)
	cmd := exec.Command(os.Args[0])
	if c.files > 0 {
		cmd = exec.Command("sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$0"`, c.files), os.Args[0])
	}
	cmd.Env = append(os.Environ(), configVariable+"="+string(text), "GORACE=atexit_sleep_ms=0")
	cmd.ExtraFiles = c.inherited
	cmd.Stderr, cmd.SysProcAttr = c.log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	c.must(cmd.Start())
	c.processes[id] = cmd
}

func (c *testChip) restart(id int) { c.spawn(id, false) }

func (c *testChip) signal(id int, sig syscall.Signal) { c.must(c.processes[id].Process.Signal(sig)) }

// awaitStopped returns once SIGSTOP has reached all of an instance's threads, or the instance has ended.
func (c *testChip) awaitStopped(id int) {
	c.must(unix.Waitid(unix.P_PID, c.processes[id].Process.Pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil))
}

func (c *testChip) kill(id int) {
	c.signal(id, syscall.SIGKILL)
	_ = c.processes[id].Wait()
	c.processes[id] = nil
}

func (c *testChip) endAll(sig syscall.Signal) {
	for _, cmd := range c.processes {
		if cmd != nil {
			_ = cmd.Process.Signal(sig)
		}
	}
	for id, cmd := range c.processes {
		if cmd == nil {
			continue
		}
		if err := cmd.Wait(); err != nil && sig == syscall.SIGTERM {
			c.t.Errorf("instance %d did not stop cleanly: %v", id, err)
		}
		c.processes[id] = nil
	}
}

func (c *testChip) restartAll() {
	for id := range c.Size() {
		c.restart(id)
	}
}

// await polls an instance until its status is as wanted.
func (c *testChip) await(id int, wanted func(instance.Status) bool) instance.Status {
	c.t.Helper()
	for {
		status, err := instance.Query(c.ctx, c.Chip, id)
		if err == nil && wanted(status) {
			return status
		}
		if c.ctx.Err() != nil {
			c.t.Fatalf("instance %d never got to the state wanted: %+v, %v", id, status, err)
		}
		time.Sleep(5 * time.Millisecond)
	}
}

// awaitWhole waits until each instance is up and runs its own kernel, and counts the take-overs so far.
func (c *testChip) awaitWhole() (takeovers uint64) {
	c.t.Helper()
	for id := range c.Kernels {
		takeovers += c.await(id, func(s instance.Status) bool {
			return s.State == instance.Up && len(s.Kernels) == 1 && s.Kernels[0].ID == id && s.Kernels[0].State == instance.Running
		}).Kernels[0].Takeovers
	}
	for id := c.Kernels; id < c.Size(); id++ {
		c.await(id, func(s instance.Status) bool { return s.State == instance.Up })
	}
	return takeovers
}

func (c *testChip) attach(kernel, via int) *instance.Attachment {
	c.t.Helper()
	a, err := instance.Attach(c.ctx, c.Chip, kernel, via)
	c.must(err)
	c.t.Cleanup(func() { a.Close() })
	return a
}

func call(ctx context.Context, a *instance.Attachment, job toy.Job) (toy.Answer, error) {
	if err := a.Send(ctx, job.Encode()); err != nil {
		return toy.Answer{}, err
	}
	return receive(ctx, a, job.ID)
}

func receive(ctx context.Context, a *instance.Attachment, id uint64) (toy.Answer, error) {
	payload, err := a.Recv(ctx)
	if err != nil {
		return toy.Answer{}, err
	}
	answer, err := toy.DecodeAnswer(payload)
	if err == nil && answer.ID != id {
		err = fmt.Errorf("job %d was answered in place of job %d", answer.ID, id)
	}
	return answer, err
}

// load runs jobs on a kernel, one at a time, until the function that it returns is called. Each must
// be counted exactly once.
func (c *testChip) load(kernel int, job toy.Job) (stop func()) {
	a := c.attach(kernel, instance.AnyInstance)
	stopping, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	go func() {
		var err error
		for err == nil && stopping.Err() == nil {
			var answer toy.Answer
			job.ID++
			if answer, err = call(c.ctx, a, job); err == nil && answer.Count != job.ID {
				err = fmt.Errorf("kernel %d counts %d jobs after job %d", kernel, answer.Count, job.ID)
			}
		}
		done <- err
	}()
	return func() {
		c.t.Helper()
		cancel()
		c.must(<-done)
	}
}

// confine keeps the processes that this test starts to a few cores. The test's thread ends with it.
func confine(t testing.TB, cores int) {
	runtime.LockOSThread()
	var all, some unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil {
		t.Fatal(err)
	}
	for cpu := 0; some.Count() < min(cores, all.Count()); cpu++ {
		if all.IsSet(cpu) {
			some.Set(cpu)
		}
	}
	if err := unix.SchedSetaffinity(0, &some); err != nil {
		t.Fatal(err)
	}
}
