// Package rig runs real work the way a user would, for benchmarks and end-to-end tests: on a chip,
// through the rookery command alone, and on qemu-user, which is the peer and the reference.
package rig

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// Job is a program to run in the image.
type Job struct {
	Args []string
	// Dir is the host folder that the job sees as /job, and Cwd the job's own, below that.
	Dir, Cwd string
	Env      []string
}

// Shell makes a job of a script.
func Shell(dir, script string) Job { return Job{Dir: dir, Args: []string{"sh", "-ec", script}} }

// A Runner is a Chip or a Peer.
type Runner interface {
	Command(ctx context.Context, job Job) *exec.Cmd
}

// Output runs a command, and returns its stdout. The error of one that fails quotes its last words.
func Output(cmd *exec.Cmd) (string, error) {
	var stdout, stderr bytes.Buffer
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	if err := cmd.Run(); err != nil {
		return stdout.String(), fmt.Errorf("%.300s: %w\n%s%s", strings.Join(cmd.Args, " "), err, tail(stdout.String()), tail(stderr.String()))
	}
	return stdout.String(), nil
}

func tail(text string) string { return text[max(0, len(text)-4000):] }

// Binary is a rookery executable, and what to add to its environment.
type Binary struct {
	Path string
	Env  []string
}

// Command prepares a run of the binary. When ctx is done it gets a moment to clean up.
func (b Binary) Command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, b.Path, args...)
	cmd.Env = append(os.Environ(), b.Env...)
	cmd.Cancel = func() error {
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			log.Printf("the harness ends %.300q, whose time is up: SIGTERM now, and SIGKILL in %v", args, cmd.WaitDelay)
		}
		return cmd.Process.Signal(syscall.SIGTERM)
	}
	cmd.WaitDelay = 3 * time.Second
	return cmd
}

// With returns the binary with one more environment variable.
func (b Binary) With(key, value string) Binary {
	return Binary{b.Path, append(slices.Clip(b.Env), key+"="+value)}
}

// Chip is a chip that is up.
type Chip struct {
	Binary Binary
	State  string
	// Connect, if set, has the flags that take the place of --state.
	Connect []string
}

// command is the start of a command line for the chip.
func (c *Chip) command(name string) []string {
	if c.Connect != nil {
		return append([]string{name}, c.Connect...)
	}
	return []string{name, "--state", c.State}
}

// Up starts a chip in a new temporary folder. The flags are those of `rookery up`.
func (b Binary) Up(ctx context.Context, flags ...string) (*Chip, error) {
	state, err := os.MkdirTemp("", "rookery-rig-")
	if err != nil {
		return nil, err
	}
	c := &Chip{Binary: b, State: state}
	if _, err := c.Do(ctx, "up", flags...); err != nil {
		c.Down()
		return nil, err
	}
	return c, nil
}

// Do runs one of rookery's commands on the chip.
func (c *Chip) Do(ctx context.Context, command string, args ...string) (string, error) {
	return Output(c.Binary.Command(ctx, append(c.command(command), args...)...))
}

// Down stops the chip, and removes its state.
func (c *Chip) Down() error {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	_, err := c.Do(ctx, "down")
	return errors.Join(err, os.RemoveAll(c.State))
}

// Command prepares `rookery exec`.
func (c *Chip) Command(ctx context.Context, job Job) *exec.Cmd {
	args := c.command("exec")
	if job.Dir != "" {
		args = append(args, "--mount", job.Dir+":/job") // outputs may hold this path, and must equal those of a Peer
	}
	args = append(args, "--cwd", path.Join("/job", job.Cwd))
	for _, setting := range job.Env {
		args = append(args, "-e", setting)
	}
	return c.Binary.Command(ctx, slices.Concat(args, []string{"--"}, job.Args)...)
}

// Status is what `rookery status --json` prints.
type Status struct {
	Kernels            []Kernel
	Instances, Keepers []Instance
	Counters, Uses     map[string]float64
	// FolderServer is the process that serves the folders of the host that was asked.
	FolderServer int `json:"folder_server"`
	// Supervisor starts that process again.
	Supervisor int `json:"supervisor"`
	// HostCPU is the processor time that the living instances had used. It is read from the host.
	HostCPU time.Duration `json:"-"`
}

// Kernel is one of a chip's.
type Kernel struct {
	ID, Instance int
	State        string
	Instructions uint64
	Takeovers    uint64
}

// Instance is one process of a chip.
type Instance struct {
	ID, PID          int
	Host, Dir, State string
}

// All lists the instances by number, keepers included.
func (s Status) All() []Instance { return slices.Concat(s.Instances, s.Keepers) }

// Status asks the chip how it is.
func (c *Chip) Status(ctx context.Context) (s Status, err error) {
	text, err := c.Do(ctx, "status", "--json")
	if err == nil {
		err = json.Unmarshal([]byte(text), &s)
	}
	s.HostCPU = s.readHostCPU()
	return s, err
}

// Whole reports whether every replica has caught up and votes.
func (s Status) Whole() bool {
	for _, instance := range s.All() {
		if instance.State != "up" {
			return false
		}
	}
	return true
}

func (s Status) readHostCPU() time.Duration {
	const userTime, systemTime, tick = 11, 12, 10 * time.Millisecond // fields after the name
	var total time.Duration
	for _, instance := range s.All() {
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", instance.PID))
		if fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:])); len(fields) > systemTime {
			user, _ := strconv.Atoi(fields[userTime])
			system, _ := strconv.Atoi(fields[systemTime])
			total += time.Duration(user+system) * tick
		}
	}
	return total
}

// HostMemory is the bytes that the living instances have resident, with shared pages counted once.
func (s Status) HostMemory() (total int64) {
	for _, instance := range s.All() {
		total += Resident(instance.PID)
	}
	return total
}

// Resident is a process's share of the host's memory, in bytes, or 0 if it has gone.
func Resident(pid int) int64 {
	rollup, _ := os.ReadFile(fmt.Sprintf("/proc/%d/smaps_rollup", pid))
	_, rest, _ := strings.Cut(string(rollup), "\nPss:")
	var kib int64
	fmt.Sscan(rest, &kib)
	return kib << 10
}
