package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"rookery/internal/harness/rig"
)

func TestMain(m *testing.M) {
	playPart()
	m.Run()
}

// eachRunner tries a runner without namespaces, and one with them.
func eachRunner(t *testing.T, try func(t *testing.T, r *runner, said *strings.Builder)) {
	for _, namespaces := range []bool{false, true} {
		t.Run(fmt.Sprint("namespaces=", namespaces), func(t *testing.T) {
			t.Setenv("TMPDIR", t.TempDir())
			r, err := newRunner(t.Context(), options{})
			if err != nil {
				t.Fatal(err)
			}
			said := new(strings.Builder)
			r.tally.out = said
			if namespaces {
				if r.tryNamespaces(); !r.namespaces {
					t.Skip("needs root, for namespaces")
				}
			}
			try(t, r, said)
		})
	}
}

func script(name, text string) job { return job{name: name, command: []string{"sh", "-ec", text}} }

func TestARunEndsWithItsFailuresAndTheirEvidence(t *testing.T) {
	eachRunner(t, func(t *testing.T, r *runner, said *strings.Builder) {
		passed := r.stage("a stage", pool{r.cores, 1}, []job{
			script("bad", "echo state >$TMPDIR/left; echo wrong; exit 3"), script("killed", "kill -9 0"),
			script("good", "mkdir -p $TMPDIR/a/b; chmod 0 $TMPDIR/a"),
		})
		r.tally.printEnd(0)
		bad := filepath.Join(r.tally.evidence, "1-bad")
		want := fmt.Sprintf("FAILED: bad\n  evidence: %s\nFAILED: killed\n  evidence: %s/2-killed\n1 passed, 2 failed, 0 skipped\n", bad, r.tally.evidence)
		if passed || !strings.HasSuffix(said.String(), want) {
			t.Errorf("passed: %t, and it said:\n%s", passed, said)
		}
		for file, want := range map[string]string{"output": "wrong\n", "t/left": "state\n"} {
			if got, err := os.ReadFile(filepath.Join(bad, file)); string(got) != want {
				t.Errorf("the evidence has %q in %s: %v", got, file, err)
			}
		}
		if left, err := os.ReadDir(r.work); len(left) > 0 || err != nil {
			t.Errorf("the run's folder still has %v: %v", left, err)
		}
	})
}

func TestAllThatAJobStartedEndsWithIt(t *testing.T) {
	eachRunner(t, func(t *testing.T, r *runner, _ *strings.Builder) {
		daemon := `mkfifo $TMPDIR/up; setsid sh -c 'echo >$0; sleep 1000; :' $TMPDIR/up & read x <$TMPDIR/up; `
		if o := r.execute(script("ends", daemon), r.cores); o.ending != nil {
			t.Errorf("%v: %s", o.ending, o.output)
		}
		ctx, interrupt := context.WithCancel(t.Context())
		r.ctx = ctx
		go func() {
			defer interrupt()
			for t.Context().Err() == nil {
				if _, err := os.Stat(r.work + "/started"); err == nil {
					return
				}
				time.Sleep(10 * time.Millisecond)
			}
		}()
		if o := r.execute(script("is interrupted", daemon+": >$TMPDIR/../../started; sleep 1000"), r.cores); o.ending == nil {
			t.Error("a job that was interrupted has passed")
		}
		if left := rig.ProcessesNaming(r.work); len(left) > 0 {
			t.Errorf("the processes %v are left", left)
		}
	})
}

func TestABoxHasItsOwn(t *testing.T) {
	eachRunner(t, func(t *testing.T, r *runner, _ *strings.Builder) {
		look, want := "nproc", "1\n"
		if r.namespaces {
			look += "; echo $PPID; ls -A /dev/shm; xargs </proc/sys/net/ipv4/ip_local_port_range"
			want += "1\n" + fewPorts + "\n"
		}
		j := script("looks", look)
		j.hardship = spin
		if o := r.execute(j, r.cores[:1]); string(o.output) != want {
			t.Errorf("the box has %q, want %q: %v", o.output, want, o.ending)
		}
	})
}

// The shell sees one child held, and ends when it has seen that one go on. The other, which it has stopped, must stay so.
func TestAStallHoldsAProcessAndWakesNone(t *testing.T) {
	eachRunner(t, func(t *testing.T, r *runner, _ *strings.Builder) {
		if !r.namespaces {
			return
		}
		j := script("watches", `sleep 1000 & sleeper=$!; sleep 1000 & stopped=$!; kill -STOP $stopped
			await() { until read -r _ _ state _ </proc/$1/stat; [ $state = $2 ]; do :; done; }
			await $stopped T; for _ in 1 2 3; do await $sleeper t; await $sleeper S; done; await $stopped T`)
		j.hardship = stall
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		r.ctx = ctx
		if o := r.execute(j, r.cores); o.ending != nil {
			t.Errorf("%v: %s", o.ending, o.output)
		}
	})
}

func TestNoCoreHasMoreThanItsCrowd(t *testing.T) {
	for _, crowd := range []int{1, 3} {
		p := pool{[]int{2, 3, 5, 7, 11, 13}, crowd}
		var jobs []job
		for i := range 200 {
			jobs = append(jobs, job{need: need{cores: []int{2, 4, 0, 16, 1}[i%5]}})
		}
		var mu sync.Mutex
		load, ran := map[int]int{}, 0
		shift := func(cores []int, by int) {
			mu.Lock()
			defer mu.Unlock()
			ran += max(by, 0)
			for _, core := range cores {
				if load[core] += by; load[core] > crowd || !slices.Contains(p.cores, core) {
					t.Errorf("core %d has %d jobs", core, load[core])
				}
			}
		}
		p.run(t.Context(), jobs, func(j job, cores []int) {
			if want := map[int]int{0: 6, 1: 1, 2: 2, 4: 4, 16: 6}[j.cores]; len(slices.Compact(slices.Sorted(slices.Values(cores)))) != want {
				t.Errorf("a job that needs %d cores has %v", j.cores, cores)
			}
			shift(cores, 1)
			time.Sleep(time.Millisecond)
			shift(cores, -1)
		})
		if ran != len(jobs) {
			t.Errorf("%d of %d jobs ran", ran, len(jobs))
		}
	}
}

// A test that is renamed would otherwise lose its cores in silence.
func TestEachNeedIsATests(t *testing.T) {
	needs, err := parseNeeds(needsText)
	if err != nil {
		t.Fatal(err)
	}
	declared := map[string][]string{}
	for name := range needs {
		folder, test, _ := strings.Cut(name, " ")
		if declared[folder] == nil {
			declared[folder] = declaredTests("../../" + folder)
		}
		if tests := declared[folder]; len(tests) == 0 || test != "*" && !slices.Contains(tests, test) {
			t.Errorf("needs.txt names %s, which is no test", name)
		}
	}
}
