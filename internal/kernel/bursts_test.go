package kernel_test

import (
	"slices"
	"testing"

	"rookery/internal/codec"
	"rookery/internal/kernel"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
	"rookery/internal/riscv/jit"
)

// A loneKernel is a chip of one kernel with no survival layer, whose clock goes from timer to timer.
type loneKernel struct{ *kernel.Kernel }

func startAlone(guest *program, host kernel.Host, args ...string) loneKernel {
	host.Disk = &guest.disk
	k := loneKernel{kernel.New(guest.config(1, 0), 0, host, func(machine.Peer, []byte) {})}
	start := codec.Append(nil, message.Start{Args: append([]string{"/guest"}, args...)})
	k.Apply(node.Second, 0, 0, []machine.Input{{From: machine.FirstClient, Payload: start}})
	k.Run(1 << 62)
	return k
}

// wake runs the threads whose timers are next, until they sleep again.
func (k loneKernel) wake() {
	k.Apply(k.NextTimer(), 0, 0, nil)
	k.Run(1 << 62)
}

// BenchmarkBursts times the calls of the typical day that send no message. With many kernels, which take
// turns as instances do on a host, each finds little of its own in the processor's caches.
func BenchmarkBursts(b *testing.B) {
	guest, engine := compile(b, "testdata/bursts.c"), jit.New("")
	for _, size := range []struct {
		name      string
		kernels   int
		processes string
	}{{"hot", 1, "1"}, {"cold", 128, "156"}} {
		b.Run(size.name, func(b *testing.B) {
			var kernels []loneKernel
			for range size.kernels {
				k := startAlone(guest, kernel.Host{Engine: engine}, "-", size.processes)
				defer k.Close()
				for range 400 {
					k.wake()
				}
				kernels = append(kernels, k)
			}
			var changes uint64
			b.ReportAllocs()
			for turn := 0; b.Loop(); turn++ {
				k := kernels[turn%len(kernels)]
				before := k.Counters().StateChanges
				k.wake()
				changes += k.Counters().StateChanges - before
			}
			if changes < uint64(b.N) {
				b.Fatal("the guest has stopped")
			}
			b.ReportMetric(float64(b.Elapsed())/float64(changes), "ns/change")
		})
	}
}

// A bareChip has no survival layer either, and its messages take no time.
type bareChip struct {
	kernels []*kernel.Kernel
	mail    [][]machine.Input
	now     int64
}

func startBare(guest *program, config node.Config, host kernel.Host, args ...string) *bareChip {
	host.Disk = &guest.disk
	c := &bareChip{mail: make([][]machine.Input, len(config.Cores)), now: node.Second}
	for id := range config.Cores {
		c.kernels = append(c.kernels, kernel.New(config, id, host, func(to machine.Peer, payload []byte) {
			if !to.IsClient() {
				c.mail[to] = append(c.mail[to], machine.Input{From: machine.Peer(id), Payload: slices.Clone(payload)})
			}
		}))
	}
	start := codec.Append(nil, message.Start{Args: append([]string{"/guest"}, args...)})
	c.mail[0] = []machine.Input{{From: machine.FirstClient, Payload: start}}
	return c
}

// pass gives each kernel that has work a window, and moves the clock on.
func (c *bareChip) pass() {
	for id, k := range c.kernels {
		if inputs := c.mail[id]; len(inputs) > 0 || k.NextTimer() <= c.now || !k.Idle() {
			c.mail[id] = nil
			k.Apply(c.now, 0, 0, inputs)
			k.Run(1 << 62)
		}
	}
	c.now += 5 * node.Millisecond
}

func (c *bareChip) migrations() (count uint64) {
	for _, k := range c.kernels {
		count += k.Counters().Migrations
	}
	return count
}

// BenchmarkMoves is BenchmarkBursts with a forced move for nearly every burst. An op is one move, with its burst.
func BenchmarkMoves(b *testing.B) {
	guest := compile(b, "testdata/bursts.c")
	c := startBare(guest, guest.config(64, 900), kernel.Host{Engine: jit.New("")}, "-", "4000")
	for _, k := range c.kernels {
		defer k.Close()
	}
	for c.now < 60*node.Second {
		c.pass()
	}
	b.ReportAllocs()
	for due := c.migrations(); b.Loop(); due++ {
		for began := c.now; c.migrations() <= due; c.pass() {
			if c.now > began+node.Second {
				b.Fatal("nothing moves")
			}
		}
	}
}
