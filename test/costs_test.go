package test

import (
	"math"
	"os"
	"strings"
	"testing"

	"rookery/internal/observe/insight"
)

// A cycle of this chip is a nanosecond.
const costlyChip = `[costs]
call_cycles = 500
fault_cycles = 2000
thread_cycles = 200000
fork_cycles = 1000000
exec_cycles = 3000000
copy_cycles_per_kib = 100
page_transfer = "2us"

[[cores]]
type = "plain"
count = 5
clock = "1GHz"
`

// reportOnCostlyChip builds testdata/costly.c, and returns a function that runs one kind of its work.
func reportOnCostlyChip(t *testing.T) func(t *testing.T, work string) insight.Report {
	dir := t.TempDir()
	onHost(t, ".", crossCompiler+" -O2 -static -pthread testdata/costly.c -o "+dir+"/costly")
	must(0, os.WriteFile(dir+"/chip.toml", []byte(costlyChip), 0o644))(t)
	return func(t *testing.T, work string) insight.Report {
		file := dir + "/" + work + ".json"
		run(t, rookery(t).Command(within(t, 1), "run", "--chip", dir+"/chip.toml", "--report", file, "--", dir+"/costly", work))
		return must(insight.ParseReport(must(os.ReadFile(file))(t)))(t)
	}
}

func wantMilliseconds(t *testing.T, what string, seconds, want, tolerance float64) {
	t.Helper()
	t.Logf("%s: %.2f ms, and %.2f by arithmetic", what, 1e3*seconds, want)
	if math.Abs(1e3*seconds/want-1) > tolerance {
		t.Errorf("that is more than %.0f%% out", 100*tolerance)
	}
}

// Four workers each compute for 40 ms. The last starts after four clones.
func TestSharedPagesTakeModelledTime(t *testing.T) {
	t.Parallel()
	report := reportOnCostlyChip(t)
	const each, start = 40, 4 * 0.2
	for work, want := range map[string]float64{
		"own-pages":     start + each,
		"readers":       start + each,
		"false-sharing": 4 * each,
		"pinned":        4 * each,
		"processes":     4 * each,
		"one-writer":    2 * each, // the readers take their turn together
		"phases":        4*each/2 + each/2,
		"seldom":        start + each + 2000*0.002,
		"hand-off":      2*0.2 + 5000*0.002 + 5000*0.002, // the faults, and then the transfers
	} {
		t.Run(work, func(t *testing.T) {
			r := report(t, work)
			wantMilliseconds(t, "the modelled time", r.ModelledSeconds, want, 0.05)
			if named := len(r.SharedPages) > 0 && r.SharedPages[0].Seconds > 0.005; named != (want > start+each) {
				t.Errorf("the pages that are fought over are %+v", r.SharedPages)
			}
		})
	}
	t.Run("lock", func(t *testing.T) {
		r := report(t, "lock")
		wantMilliseconds(t, "the modelled time", r.ModelledSeconds, float64(r.Counters.Instructions)/1e6, 0.1)
		if len(r.SharedPages) == 0 || !strings.HasPrefix(r.SharedPages[0].Symbol, "lock") {
			t.Errorf("the pages that are fought over are %+v", r.SharedPages)
		}
	})
}

// Each of four workers holds one mutex for all, a half or a fortieth of its 40 ms, and fetches its page a thousand times.
func TestAMutexServesOneThreadAtATime(t *testing.T) {
	t.Parallel()
	report := reportOnCostlyChip(t)
	for work, want := range map[string]float64{"held": 4 * 40, "half-held": 4 * 20, "seldom-held": 4*0.2 + 40 + 1000*0.002} {
		wantMilliseconds(t, work, report(t, work).ModelledSeconds, want, 0.15)
	}
}

// Four workers do all of their 40 ms under a spin lock. How long they spin in a run follows the host.
func TestTheTimeOfASpinLockIsRightOrMarked(t *testing.T) {
	t.Parallel()
	report := reportOnCostlyChip(t)
	for _, work := range []string{"swapped", "spun"} {
		r := report(t, work)
		if len(r.Unsound) == 0 {
			wantMilliseconds(t, work, r.ModelledSeconds, 4*40, 0.15)
		}
	}
}

func faultsOf(r insight.Report) int {
	for _, call := range r.Calls {
		if call.Name == insight.PageFault {
			return call.Count
		}
	}
	return 0
}

func TestTheKernelsWorkTakesModelledTime(t *testing.T) {
	t.Parallel()
	report := reportOnCostlyChip(t)
	idle := report(t, "nothing")
	for work, want := range map[string]float64{
		"calls":   20_000 * 0.0005,
		"faults":  5000 * 0.002,
		"copies":  1000 * (0.0005 + 64*0.0001),
		"threads": 50 * 0.2,
		"forks":   20 * 1,
		"execs":   20 * (1 + 3),
	} {
		t.Run(work, func(t *testing.T) {
			r := report(t, work)
			wantMilliseconds(t, "the kernels' work", r.KernelSeconds-idle.KernelSeconds, want, 0.05)
			besides := float64(r.Counters.Instructions-idle.Counters.Instructions)/1e6 + 1e3*(r.PageSeconds-idle.PageSeconds)
			wantMilliseconds(t, "the modelled time", r.ModelledSeconds-idle.ModelledSeconds, want+besides, 0.05)
			if len(r.Programs) != 1 || r.Programs[0].Name != "costly" {
				t.Errorf("the programs are %v", r.Programs)
			}
			if made := faultsOf(r) - faultsOf(idle); work == "faults" && (made < 5000 || made > 5050) {
				t.Errorf("5,000 new pages took %d faults", made)
			}
		})
	}
}
