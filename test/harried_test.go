package test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"rookery/internal/harness/need"
	"rookery/internal/harness/rig"
)

var (
	// -harried puts all of the guests' own cases through real faults, and not just a sample: 15 gives about 1,000 runs and 450 faults.
	// It is off for its time. Turn it on for an audit. See journal/audit.md.
	harriedGuests = flag.Int64("harried", 0, "run each file of guest/tests again and again, through so many faults")
	harriedSeed   = flag.Uint64("harried-seed", 1, "what the faults of the harried tests follow from")
)

// harry does one short fault after another until the test ends, and returns their count. Each time it also
// wants `status` to answer, and to tell of the fault.
func harry(t *testing.T, chip *rig.Chip, kernels int) *atomic.Int64 {
	random, count, over, done := rand.New(rand.NewPCG(*harriedSeed, 2)), new(atomic.Int64), new(atomic.Bool), make(chan struct{})
	ctx, keepers := t.Context(), len(status(t, chip).Keepers)
	fault := func(args ...string) {
		if _, err := chip.Do(ctx, "fault", args...); err != nil && ctx.Err() == nil {
			t.Error(err)
		}
	}
	go func() {
		defer close(done)
		for ; !over.Load(); count.Add(1) {
			id := random.IntN(kernels + keepers)
			steps := [][2]string{{"kill", "restart"}, {"wipe", "restart"}, {"pause", "resume"}, {"cut", "heal"}}[random.IntN(4)]
			fault(steps[0], strconv.Itoa(id))
			if s, err := chip.Status(ctx); ctx.Err() == nil && (err != nil || steps[0] != "cut" && s.All()[id].State == "up") {
				t.Errorf("after %s %d, status gives %+v and %v", steps[0], id, s.All(), err)
			}
			time.Sleep(time.Duration(random.IntN(2000>>random.IntN(6))) * time.Millisecond)
			if steps[1] == "heal" {
				fault("heal")
			} else {
				fault(steps[1], strconv.Itoa(id))
			}
			eventually(func() bool { s, err := chip.Status(ctx); return ctx.Err() != nil || err == nil && s.Whole() })
		}
	}()
	t.Cleanup(func() {
		over.Store(true)
		<-done
		t.Logf("%d faults", count.Load())
	})
	return count
}

// TestStreamsAndStatusWhileHarried is promise 6 for stderr, and for jobs that fail or are killed.
func TestStreamsAndStatusWhileHarried(t *testing.T) {
	t.Parallel()
	const kernels, lines = 3, 30_000
	chip := up(t, kernels)
	for n, faults := 0, harry(t, chip, kernels); faults.Load() < 8; n++ {
		end, status := fmt.Sprint("exit ", n%120), n%120
		if n%3 == 0 {
			end, status = "kill -USR1 $$", 128+10
		}
		cmd := on(t, chip, "exec", "sh", "-c", "tee /dev/stderr; "+end)
		cmd.Stdin = strings.NewReader(counted(lines))
		s := begin(t, cmd)
		if s.ends(status); s.stdout.String() != counted(lines) || s.stderr.String() != counted(lines) {
			t.Fatalf("job %d gave %d bytes of stdout and %d of stderr, which are not its input", n, len(s.stdout.String()), len(s.stderr.String()))
		}
	}
}

// TestGuestsWhileHarried is promise 1 for what `rookery check` does not try: sockets, signals, futexes, exec, locks, timers and terminals.
func TestGuestsWhileHarried(t *testing.T) {
	rookery(t)
	need.Programs(t, "qemu-riscv64-static")
	const kernels = 8
	sources, leastFaults := must(filepath.Glob("../guest/tests/*.c"))(t), *harriedGuests
	if leastFaults == 0 {
		sources, leastFaults = []string{"../guest/tests/futex.c", "../guest/tests/pipe.c", "../guest/tests/signal.c"}, 10
	}
	for _, source := range sources {
		if subject := strings.TrimSuffix(filepath.Base(source), ".c"); subject != "hostile" && subject != "totals" { // these need little memory, and no silent kernel
			t.Run(subject, func(t *testing.T) {
				t.Parallel()
				program, chip := compile(t, crossCompiler, source), upWith(t, rookery(t), "--kernels", strconv.Itoa(kernels))
				cases, runs := run(t, exec.Command("qemu-riscv64-static", program, "--list")), 0
				for faults := harry(t, chip, kernels); faults.Load() < leastFaults; {
					for line := range strings.Lines(cases) {
						if _, err := rig.Output(on(t, chip, "exec", program, strings.Fields(line)[0])); err != nil {
							t.Error(err)
						}
						runs++
					}
				}
				t.Logf("%d cases run", runs)
			})
		}
	}
}
