package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"rookery/internal/harness/rig"
	"rookery/internal/wait"
)

// countingBuild is build.sh, with numbered lines on stdout for as long as it runs.
const countingBuild = `sh build.sh & build=$! n=0
while kill -0 $build 2>/dev/null; do seq $((n + 1)) $((n + 1000)); n=$((n + 1000)); sleep 0.1; done
wait $build && echo "end of $n"`

const (
	strikesOfEachKind = 12
	strikeEvery       = 2 * time.Second
	// A pause outlasts every timeout between instances, and the first one that of a client as well.
	shortPause, longPause = 12 * time.Second, 130 * time.Second
	// stuckAfter is how long anything may take that is promised to happen at all.
	stuckAfter = 10 * time.Minute
)

// quarry lists, in turn, the programs whose instance is struck. The job's own shell is the one that counts.
var quarry = []string{"make", "cc1", "sh -c sh build.sh"}

// survive runs build again and again while one instance after another is broken, in each of five ways.
func survive(s *session) error {
	b, err := s.newBuilds()
	if err != nil {
		return err
	}
	var fail context.CancelCauseFunc
	s.ctx, fail = context.WithCancelCause(s.ctx)
	defer fail(nil)
	return s.onChip(s.Binary, s.Chip, func(chip *rig.Chip) error {
		o := &ordeal{builds: b, chip: chip, fail: fail, random: rand.New(rand.NewPCG(s.Seed, 1))}
		o.endure("SIGKILL", o.kill)
		o.endure("SIGSTOP", o.pause)
		o.endure("emptied disk", o.wipe)
		o.endure("old disk", o.age)
		o.endure("corrupt disk", o.corrupt)
		if err := context.Cause(s.ctx); err != nil {
			return err
		}
		return s.addCounters("in all", chip)
	})
}

// An ordeal ends with its first error, which cancels the session. All its methods then return at once.
type ordeal struct {
	*builds
	chip   *rig.Chip
	fail   context.CancelCauseFunc
	random *rand.Rand
	// turn counts the strikes of the present kind, and undoing are those that still last.
	turn    int
	undoing sync.WaitGroup
}

func (o *ordeal) try(err error) bool {
	if err != nil {
		o.fail(err)
	}
	return o.ctx.Err() == nil
}

// endure builds until the strikes are over, and checks every build.
func (o *ordeal) endure(kind string, strike func()) {
	strikes, over, start := max(len(quarry), o.scaled(strikesOfEachKind)), make(chan struct{}), time.Now()
	go func() {
		defer close(over)
		for o.turn = 0; o.turn < strikes && o.sleep(strikeEvery); o.turn++ {
			strike()
		}
		o.undoing.Wait()
	}()
	var builds, lines int
	for going := true; going; builds++ {
		stuck := time.AfterFunc(stuckAfter, func() { o.fail(fmt.Errorf("%s: a build has not ended in %v", kind, stuckAfter)) })
		n, err := o.buildAndCount()
		if stuck.Stop(); err != nil {
			o.fail(fmt.Errorf("%s: %w", kind, err))
		}
		select {
		case <-over:
			going = false
		case <-o.ctx.Done():
			<-over
			return
		default:
		}
		lines += n
	}
	if o.awaitWhole() {
		o.add(kind, "instances struck", float64(strikes), "")
		o.add(kind, "builds equal to qemu-user's", float64(builds), "")
		o.add(kind, "lines of stdout in order", float64(lines), "")
		o.add(kind, "wall time", time.Since(start).Seconds(), "s")
	}
}

func (o *ordeal) buildAndCount() (lines int, err error) {
	c, made, err := o.runOnCopy(o.chip, o.source, "sh", "-c", countingBuild)
	if err != nil {
		return 0, err
	}
	for rest := c.output; rest != fmt.Sprintln("end of", lines) || lines == 0; lines++ {
		var inOrder bool
		if rest, inOrder = strings.CutPrefix(rest, fmt.Sprintln(lines+1)); !inOrder {
			return lines, fmt.Errorf("wrong answer: after line %d, stdout goes on with %.40q", lines, rest)
		}
	}
	return lines, made.mustEqual(o.want)
}

func (o *ordeal) sleep(d time.Duration) bool { return wait.Sleep(o.ctx, d) && o.ctx.Err() == nil }

// await polls the chip's status until it is as wanted.
func (o *ordeal) await(what string, holds func(rig.Status) bool) bool {
	for deadline := time.Now().Add(stuckAfter); time.Now().Before(deadline); o.sleep(100 * time.Millisecond) {
		if status, err := o.chip.Status(o.ctx); !o.try(err) || holds(status) {
			return o.ctx.Err() == nil
		}
	}
	return o.try(fmt.Errorf("waited %v for %s", stuckAfter, what))
}

func (o *ordeal) awaitWhole() bool { return o.await("every instance to be up", rig.Status.Whole) }

// A victim is an instance that has just been seen to run the quarry.
type victim struct {
	instance int
	disk     string
}

func (o *ordeal) findVictim() (v victim) {
	type process struct {
		Kernel int
		Args   []string
	}
	wanted := quarry[o.turn%len(quarry)]
	o.await("a build to run "+wanted, func(status rig.Status) bool {
		var all []process
		text, err := o.chip.Do(o.ctx, "ps", "--json", "--timeout", stuckAfter.String())
		o.try(errors.Join(err, json.Unmarshal([]byte(text), &all)))
		all = slices.DeleteFunc(all, func(p process) bool {
			k := status.Kernels[p.Kernel]
			return !strings.Contains("/"+strings.Join(p.Args, " "), "/"+wanted+" ") || k.State != "running" ||
				status.All()[k.Instance].State == "paused"
		})
		if len(all) > 0 {
			k := status.Kernels[all[o.random.IntN(len(all))].Kernel]
			v = victim{k.Instance, status.All()[k.Instance].Dir}
		}
		return len(all) > 0
	})
	return v
}

func (o *ordeal) fault(what string, v victim) bool {
	_, err := o.chip.Do(o.ctx, "fault", what, strconv.Itoa(v.instance))
	return o.try(err)
}

// kill waits for nothing, so the next may come while this instance is catching up.
func (o *ordeal) kill() {
	v := o.findVictim()
	o.fault("kill", v)
	o.sleep(time.Duration(o.random.IntN(2)) * strikeEvery / 2)
	o.fault("restart", v)
}

// pause leaves its victim stopped while others are struck.
func (o *ordeal) pause() {
	v, length := o.findVictim(), shortPause
	if o.turn == 0 {
		length = max(length, time.Duration(o.scaled(int(longPause))))
	}
	o.fault("pause", v)
	o.undoing.Go(func() {
		o.sleep(length)
		o.fault("resume", v)
	})
}

// spoil ruins a disk while every other instance is up.
func (o *ordeal) spoil(v victim, ruin func() error) {
	if o.awaitWhole() && o.fault("kill", v) && o.try(ruin()) {
		o.fault("restart", v)
	}
	o.awaitWhole()
}

func (o *ordeal) wipe() {
	v := o.findVictim()
	o.spoil(v, func() error { o.fault("wipe", v); return nil })
}

func (o *ordeal) corrupt() {
	v := o.findVictim()
	o.spoil(v, func() error { return rig.CorruptDisk(v.disk, o.random) })
}

// age puts back a copy that was whole when it was made, a second of building ago.
func (o *ordeal) age() {
	v := o.findVictim()
	backup, err := o.folder()
	if o.try(err) && o.fault("pause", v) && o.try(rig.CopyDisk(v.disk, backup)) && o.fault("resume", v) && o.sleep(time.Second) {
		o.spoil(v, func() error { return rig.CopyDisk(backup, v.disk) })
	}
}
