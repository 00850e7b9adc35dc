package instance_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"rookery/internal/machine/toy"
	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/instance"
)

var busyJob = toy.Job{Hops: 6, Ticks: 3_000_000, Pages: 200, Cargo: make([]byte, 3000)}

func TestMessagesOfAnySize(t *testing.T) {
	for _, kernels := range []int{1, 2, 3, 9} {
		t.Run(fmt.Sprint(kernels), func(t *testing.T) {
			c := startChip(t, kernels, hostnet.Crash)
			a := c.attach(0, kernels-1)
			for i, size := range []int{0, 1, 70_000, 12 << 20, 5} {
				cargo := bytes.Repeat([]byte{1, 2, 3, 4, 5, 6, 7}, size)[:size]
				answer, err := call(c.ctx, a, toy.Job{ID: uint64(i), Hops: 3, Sleep: 1000, Cargo: cargo})
				if c.must(err); !bytes.Equal(answer.Cargo, cargo) {
					t.Errorf("a cargo of %d bytes came back changed", size)
				}
			}
			c.must(a.Close())
		})
	}
}

func TestFaultsUnderLoad(t *testing.T) {
	takenOver := func(c *testChip, id int) {
		if c.Layout().IsKeeper(id) { // it leads nothing, and all must go on without it
			_, err := call(c.ctx, c.attach(1, instance.AnyInstance), toy.Job{Hops: 100})
			c.must(err)
			return
		}
		for seat := 0; c.ctx.Err() == nil; seat = (seat + 1) % c.Size() {
			if seat == id {
				continue
			}
			status, _ := instance.Query(c.ctx, c.Chip, seat)
			for _, k := range status.Kernels {
				if k.ID == id && k.State == instance.Running {
					return
				}
			}
			time.Sleep(5 * time.Millisecond)
		}
		c.t.Fatalf("kernel %d was never taken over", id)
	}
	withDisk := func(change func(c *testChip, dir, image string)) func(*testChip, int) {
		return func(c *testChip, id int) {
			image := filepath.Join(c.t.TempDir(), "image")
			c.signal(id, syscall.SIGSTOP)
			c.awaitStopped(id)
			c.must(os.CopyFS(image, os.DirFS(c.Dir(id))))
			c.signal(id, syscall.SIGCONT)
			time.Sleep(300 * time.Millisecond)
			c.kill(id)
			change(c, c.Dir(id), image)
			takenOver(c, id)
			c.restart(id)
		}
	}
	withNetwork := func(faults func(id int) hostnet.Faults) func(*testChip, int) {
		return func(c *testChip, id int) {
			c.must(hostnet.SetFaults(c.Chip, faults(id)))
			takenOver(c, id)
			c.must(hostnet.SetFaults(c.Chip, hostnet.Faults{}))
		}
	}
	faults := map[string]func(c *testChip, id int){
		"kill": withDisk(func(*testChip, string, string) {}),
		"wipe": withDisk(func(c *testChip, dir, _ string) { c.must(os.RemoveAll(dir)) }),
		"old disk": withDisk(func(c *testChip, dir, image string) {
			c.must(errors.Join(os.RemoveAll(dir), os.Rename(image, dir)))
		}),
		"corrupt disk": withDisk(func(c *testChip, dir, _ string) { c.corrupt(dir) }),
		"pause": func(c *testChip, id int) {
			c.signal(id, syscall.SIGSTOP)
			takenOver(c, id)
			c.signal(id, syscall.SIGCONT)
		},
		"cut":  withNetwork(func(id int) hostnet.Faults { return hostnet.Faults{Cuts: [][]int{{id}}} }),
		"mute": withNetwork(func(id int) hostnet.Faults { return hostnet.Faults{Mute: []int{id}, Delay: time.Millisecond} }),
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			if runtime.NumCPU() > 8 {
				t.Parallel()
			}
			c := startChip(t, 3+6*(len(name)%2), hostnet.Crash)
			stop, stopOther := c.load(0, busyJob), c.load(2, toy.Job{Hops: 20})
			c.awaitWhole()
			for id := range 2 {
				fault(c, id)
				c.await(id, func(s instance.Status) bool {
					return len(s.Kernels) == 1 && s.Kernels[0].ID == id && s.Kernels[0].Takeovers > 0
				})
				c.awaitWhole()
			}
			if c.Size() > c.Kernels {
				fault(c, c.Kernels)
				c.awaitWhole()
			}
			stop()
			stopOther()
		})
	}
}

func (c *testChip) corrupt(dir string) {
	names, err := filepath.Glob(filepath.Join(dir, "*"))
	c.must(err)
	for _, name := range names {
		data, err := os.ReadFile(name)
		if c.must(err); len(data) > 0 {
			data[len(data)/2] ^= 0x10
			c.must(os.WriteFile(name, data, 0o600))
		}
	}
}

// addLostWrite ends each log with the zeros of a later write that was lost. The damaged record may still be the log's
// last, but it no longer ends the file. One that does, and has zeros where a sector may be missing, is taken for the
// work of a loss of power and not for corruption. TestZeroedTails* in sim have those cases.
func (c *testChip) addLostWrite(dir string) {
	names, err := filepath.Glob(filepath.Join(dir, "*.log.*"))
	c.must(err)
	for _, name := range names {
		data, err := os.ReadFile(name)
		c.must(err)
		c.must(os.WriteFile(name, append(data, make([]byte, 512)...), 0o600))
	}
}

func TestAllEndAtOnce(t *testing.T) {
	for _, durability := range []hostnet.Durability{hostnet.Power, hostnet.Crash} {
		for _, kernels := range []int{1, 5, 8} {
			t.Run(fmt.Sprint(durability, kernels), func(t *testing.T) {
				c := startChip(t, kernels, durability)
				stop := c.load(0, busyJob)
				for _, sig := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM, syscall.SIGKILL} {
					c.awaitWhole()
					time.Sleep(200 * time.Millisecond)
					c.endAll(sig)
					c.restartAll()
				}
				stop()
			})
		}
	}
}

func TestRefusesTwoBadDisks(t *testing.T) {
	c := startChip(t, 3, hostnet.Power)
	a := c.attach(0, instance.AnyInstance)
	_, err := call(c.ctx, a, busyJob)
	c.must(err)
	c.awaitWhole()
	c.endAll(syscall.SIGTERM)
	aside := c.Dir(1) + ".aside"
	c.must(os.Rename(c.Dir(1), aside))
	c.corrupt(c.Dir(2))
	c.addLostWrite(c.Dir(2))
	c.restartAll()
	status := c.await(0, func(s instance.Status) bool { return s.State == instance.Refused })
	if !strings.Contains(status.Reason, "instance 1's is empty") || !strings.Contains(status.Reason, "instance 2's is corrupt") {
		t.Errorf("the refusal does not name the disks: %s", status.Reason)
	}
	if _, err := a.Recv(c.ctx); err == nil || !strings.Contains(err.Error(), "cannot be recovered") {
		t.Errorf("the client is told %v", err)
	}

	c.kill(1)
	c.must(errors.Join(os.RemoveAll(c.Dir(1)), os.Rename(aside, c.Dir(1))))
	c.restart(1)
	c.awaitWhole()
	answer, err := call(c.ctx, c.attach(0, instance.AnyInstance), toy.Job{})
	if c.must(err); answer.Count != 2 {
		t.Errorf("with the disk back, the kernel counts %d jobs and not 2", answer.Count)
	}
}

func TestMinorityWaits(t *testing.T) {
	c := startChip(t, 5, hostnet.Crash)
	minority, majority := c.attach(0, 0), c.attach(3, 3)
	c.must(hostnet.SetFaults(c.Chip, hostnet.Faults{Cuts: [][]int{{0, 1}}}))
	c.must(minority.Send(c.ctx, toy.Job{ID: 7}.Encode()))
	_, err := call(c.ctx, majority, toy.Job{Hops: 50})
	c.must(err)
	brief, cancel := context.WithTimeout(c.ctx, 300*time.Millisecond)
	defer cancel()
	if _, err := minority.Recv(brief); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("the minority side answered: %v", err)
	}
	c.must(hostnet.SetFaults(c.Chip, hostnet.Faults{}))
	_, err = receive(c.ctx, minority, 7)
	c.must(err)
}

func TestPanicHaltsOneKernel(t *testing.T) {
	c := startChip(t, 3, hostnet.Crash)
	if _, err := call(c.ctx, c.attach(1, instance.AnyInstance), toy.Job{Panic: true}); err == nil || !strings.Contains(err.Error(), "asked for it") {
		t.Fatalf("the client is told %v", err)
	}
	c.await(1, func(s instance.Status) bool { return len(s.Kernels) == 1 && s.Kernels[0].State == instance.Halted })
	_, err := call(c.ctx, c.attach(2, 1), toy.Job{})
	c.must(err)
	if err := instance.Replay(c.Chip, 1, 1, toy.Factory(3, true)); err == nil || !strings.Contains(err.Error(), "asked for it") {
		t.Errorf("replaying the bundle gives %v", err)
	}
}

// The toy counts the ends of attachments as unknown calls.
func TestAttachmentsEnd(t *testing.T) {
	c := startChip(t, 3, hostnet.Crash)
	c.must(c.attach(0, instance.AnyInstance).Close())
	c.await(0, func(s instance.Status) bool { return s.Kernels[0].Counters.UnknownCalls == 1 })
	instance.Abandon(c.attach(0, 2))
	c.await(0, func(s instance.Status) bool { return s.Kernels[0].Counters.UnknownCalls == 2 })
}

func TestBusyHostSeesNoTakeover(t *testing.T) {
	kernels := 8 * min(runtime.NumCPU(), 2)
	confine(t, 2)
	c := startChip(t, kernels, hostnet.Crash)
	c.awaitWhole()
	var stops []func()
	for id := range kernels {
		stops = append(stops, c.load(id, toy.Job{Hops: 1, Ticks: 100_000_000, Pages: 500}))
	}
	time.Sleep(4 * time.Second)
	for _, stop := range stops {
		stop()
	}
	if takeovers := c.awaitWhole(); takeovers != 0 {
		t.Errorf("there were %d take-overs", takeovers)
	}
}

func TestSlowWindowSeesNoTakeover(t *testing.T) {
	c := startChip(t, 3, hostnet.Crash)
	c.awaitWhole()
	a := c.attach(0, instance.AnyInstance)
	for _, cargo := range [][]byte{nil, dawdle, nil, dawdle, nil} {
		_, err := call(c.ctx, a, toy.Job{Cargo: cargo})
		c.must(err)
	}
	if takeovers := c.awaitWhole(); takeovers != 0 {
		t.Errorf("there were %d take-overs", takeovers)
	}
}
