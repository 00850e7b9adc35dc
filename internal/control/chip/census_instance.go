package chip

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/node"
	"rookery/internal/machine"
	"rookery/internal/replication/instance"
	"rookery/internal/replication/replica"
	"rookery/internal/riscv"
	"rookery/internal/riscv/jit"
	"rookery/internal/storage/sieve"
	"rookery/internal/storage/store"
	"rookery/internal/wait"
)

// instanceCensus is an instance's part in one.
type instanceCensus struct {
	chip   *Chip
	on     instance.OnNode
	disk   *store.Disk
	engine riscv.Engine

	census *replica.FileCensus
	rests  *replica.Node // once its kernels have been told to
	leave  func()
	sieve  sieve.Sieve
	// heard belongs to the Node's goroutine.
	saved, heard sieve.Found
	checkpoints  []replica.OpenCheckpoint
}

func (c *Chip) takePartAsInstance(ctx context.Context, caller io.ReadWriter, on instance.OnNode, disk *store.Disk, engine riscv.Engine) {
	ctx, leave := context.WithCancel(ctx)
	defer leave()
	i := &instanceCensus{leave: leave, chip: c, on: on, disk: disk, engine: engine, saved: sieve.Found{}, heard: sieve.Found{}}
	takePart(ctx, caller, i.do)
	i.end()
}

func (i *instanceCensus) end() {
	if i.rests != nil {
		i.on(func(n *replica.Node) { n.Rest(false) })
	}
	if i.census != nil {
		i.on(func(*replica.Node) { i.census.End() })
	}
	for _, k := range i.checkpoints {
		k.Close()
	}
	_ = unix.Munmap(i.sieve) // there may be none
	i.census, i.checkpoints, i.sieve = nil, nil, nil
}

func (i *instanceCensus) do(ctx context.Context, step censusMessage) (answer censusMessage, err error) {
	if step.Step == rest {
		return answer, i.rest(ctx)
	}
	if (i.census == nil) != (step.Step == saveFirst || step.Step == siftAsItIs) {
		return answer, fmt.Errorf("a census cannot %s now", step.Step)
	}
	switch step.Step {
	case saveFirst:
		if err = i.begin(); err == nil {
			answer.Checkpoints, err = i.save(ctx, func() (err error) {
				i.checkpoints, err = i.census.Checkpoints()
				return err
			})
		}
	case awaitFirst:
		if err = i.siftCheckpoints(); err == nil {
			err = i.await(ctx, func() bool { return i.census.HasCheckpoints(step.Checkpoints) })
		}
	case saveAgain:
		answer.Found = i.saved
		answer.Checkpoints, err = i.save(ctx, func() error {
			maps.Copy(i.saved, i.heard)
			return nil
		})
	case awaitSecond:
		if err = i.await(ctx, func() bool { return i.census.HasCheckpoints(step.Checkpoints) }); err == nil {
			i.on(func(*replica.Node) { i.census.ForgetEntries() })
		}
	case dropRest:
		i.end()
		if i.sieve, err = i.chip.mapSieve(); err == nil {
			i.forget()
		}
	case siftAsItIs:
		if err = i.begin(); err == nil {
			var showEntries func(replica.Listener)
			i.on(func(*replica.Node) {
				i.checkpoints, err = i.census.Checkpoints()
				showEntries = i.census.Entries()
			})
			showEntries(i.listener(i.saved))
			err = errors.Join(err, i.siftCheckpoints())
		}
	case tellFound:
		i.on(func(*replica.Node) {
			answer.Checkpoints, err = i.census.Saved()
			maps.Copy(i.saved, i.heard)
		})
		answer.Found = i.saved
	}
	return answer, err
}

func (i *instanceCensus) begin() (err error) {
	if i.sieve, err = i.chip.mapSieve(); err == nil {
		i.on(func(n *replica.Node) { i.census, err = n.BeginFileCensus(i.listener(i.heard)) })
	}
	return err
}

func (i *instanceCensus) siftCheckpoints() (err error) {
	for _, k := range i.checkpoints {
		err = errors.Join(err, k.Show(func(data []byte) { i.sieve.Sift(data, i.saved) }, i.listener(i.saved)))
		k.Close()
	}
	i.checkpoints = nil
	return err
}

// forget has the process let go of the files in the sieve. Each keeps its room on the disk until it is unmapped, which takes a collection.
func (i *instanceCensus) forget() {
	if files := i.disk.Forget(i.sieve.Has); len(files) > 0 {
		jit.Forget(i.engine, files)
		runtime.GC()
		runtime.GC() // for what pools have kept
	}
}

func (i *instanceCensus) listener(into sieve.Found) replica.Listener {
	return func(peer machine.Peer, payload []byte) {
		if !peer.IsClient() {
			payload = node.Plain(payload)
		}
		i.sieve.Sift(payload, into)
	}
}

// save has the instance's kernels saved, and calls then before the Node goes on.
func (i *instanceCensus) save(ctx context.Context, then func() error) (indexes map[int]uint64, err error) {
	i.on(func(*replica.Node) { i.census.Save() })
	ended := i.await(ctx, func() bool {
		if indexes, err = i.census.Saved(); indexes != nil {
			err = then()
		}
		return indexes != nil || err != nil
	})
	return indexes, errors.Join(err, ended)
}

// await asks on the Node's goroutine.
func (i *instanceCensus) await(ctx context.Context, done func() bool) error {
	for gap, is := 2*time.Millisecond, false; ; gap = min(gap*3/2, 200*time.Millisecond) {
		if i.on(func(*replica.Node) { is = done() }); is {
			return nil
		} else if !wait.Sleep(ctx, gap) {
			return errors.New("a checkpoint has not come, perhaps for want of room")
		}
	}
}

func (c *Chip) mapSieve() (sieve.Sieve, error) {
	f, err := os.Open(c.sieveFile())
	if err != nil {
		return nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	return unix.Mmap(int(f.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED)
}
