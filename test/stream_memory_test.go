package test

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"os/exec"
	"sync"
	"testing"
	"time"

	"rookery/internal/harness/rig"
)

// peakWhile returns the most MiB that a host is seen to hold while so many calls of work run at once. The commands that they start are their user's.
func peakWhile(host *rig.Chip, count int, work func(i int)) (peak int) {
	pids := processesOfHost(host)
	var all sync.WaitGroup
	for i := range count {
		all.Go(func() { work(i) })
	}
	ended := make(chan struct{})
	go func() { all.Wait(); close(ended) }()
	for {
		select {
		case <-ended:
			return peak
		case <-time.After(100 * time.Millisecond):
			peak = max(peak, heldByAll(pids))
		}
	}
}

func TestStreamsKeepToTheHostsMemory(t *testing.T) {
	needDisk(t)
	const kernels, limit = 8, 256
	start := func(t *testing.T) *rig.Chip {
		return upWith(t, rookery(t), "--kernels", fmt.Sprint(kernels), "--host-memory", fmt.Sprint(limit, "m"))
	}
	check := func(t *testing.T, peak int) {
		if t.Logf("the host has held %d MiB", peak); peak > limit {
			t.Errorf("that is more than its %d", limit)
		}
	}
	for _, jobs := range []int{kernels, 3 * kernels} {
		t.Run(fmt.Sprint(jobs, " jobs pass their input on"), func(t *testing.T) {
			chip := start(t)
			check(t, peakWhile(chip, jobs, func(i int) {
				in, out := sha256.New(), sha256.New()
				cmd := on(t, chip, "exec", "--via", fmt.Sprint(i%kernels), "cat")
				cmd.Stdin, cmd.Stdout = io.TeeReader(io.LimitReader(rand.Reader, 240<<20/int64(jobs)), in), out
				if err := cmd.Run(); err != nil || string(in.Sum(nil)) != string(out.Sum(nil)) {
					t.Errorf("job %d ended with %v, or its output is not its input", i, err)
				}
			}))
		})
	}
	t.Run("the others read one kernel's file", func(t *testing.T) {
		chip, program := start(t), compile(t, crossCompiler, "testdata/far_reader.c")
		run(t, on(t, chip, "exec", "--via", "0", program, "0", "60", "write"))
		check(t, peakWhile(chip, kernels-1, func(i int) {
			core := fmt.Sprint(1 + i)
			if said, err := on(t, chip, "exec", "--via", core, program, core, "60").CombinedOutput(); err != nil {
				t.Errorf("the reader on core %s: %v: %s", core, err, said)
			}
		}))
	})
}

// Each call is for more than a stream may have under way.
func TestLargeCallsOnStreamsOfASmallHost(t *testing.T) {
	t.Parallel()
	debian(t)
	chip, dir := upWith(t, rookery(t), "--kernels", "4", "--host-memory", "200m", "--image", imageName), t.TempDir()
	onHost(t, dir, "head -c 3M /dev/urandom >in")
	for _, script := range []string{
		"job dd bs=1M count=3 status=none <in >out", // a read of a file is not short
		"job dd bs=100k status=none <in | cat >out",
		"job cat <in >out",
		"cat in | job dd bs=1M iflag=fullblock status=none >out",
		"job sh -c 'dd bs=1M count=1 status=none; dd bs=2M count=1 status=none >&2' <in >out 2>&1",
		`id=$(job --detach --dir . dd if=in bs=1M status=none </dev/null); "$0" attach --state "$state" $id </dev/null >out`,
	} {
		const job = `state=$1; job() { "$0" exec --state "$state" "$@"; }; `
		run(t, in(dir, exec.CommandContext(within(t, 1), "sh", "-ec", job+script+"; cmp in out; rm out", rookery(t).Path, chip.State)))
	}
}
