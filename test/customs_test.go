package test

import (
	"math"
	"slices"
	"strings"
	"testing"

	"rookery/internal/harness/rig"
	"rookery/internal/observe/insight"
)

// customStudy has a guest with custom instructions, and their chip.toml.
func customStudy(t *testing.T) study {
	const data = "../internal/kernel/testdata/"
	s := newStudy(t, data+"customs.c", "-pthread")
	onHost(t, ".", crossCompiler+" -O2 -static -nostdlib -Wl,-e,0 "+data+"routines.c -o "+s.dir+"/routines; cp "+data+"customs.toml "+s.dir+"/chip.toml")
	return s
}

func TestCustomInstructionsAreChargedInReports(t *testing.T) {
	s := customStudy(t)
	s.run("run --chip chip.toml --report run.json --record job.rec ./guest timed")
	r := s.report("run.json")
	if !slices.Contains(r.Extensions, insight.Share{Name: "custom", Instructions: 200_000}) {
		t.Errorf("the mix is %+v", r.Extensions)
	}
	want := func(r insight.Report, function string, cycles float64) {
		if f := s.cyclesOf(r, function); math.Abs(f.Cycles/100_000/cycles-1) > 0.03 || math.Abs(f.Causes["custom"]+float64(f.Instructions)-f.Cycles) > 10 {
			t.Errorf("each should take %v cycles in %+v", cycles, f)
		}
	}
	want(r, "chained", 20)
	want(r, "apart", 4)
	wantMilliseconds(t, "the modelled time", r.ModelledSeconds-r.KernelSeconds, 2.4, 0.1)

	chip := string(s.read("chip.toml"))
	s.write("dear.toml", strings.ReplaceAll(chip, "cycles = 20", "cycles = 50"))
	s.run("model job.rec --chip dear.toml --report dear.json")
	want(s.report("dear.json"), "chained", 50)
	for text, why := range map[string]string{threeCores: "must define the same", strings.Replace(chip, `["dot8", `, "[", 1): "no core of this chip has all that"} {
		s.write("other.toml", text)
		if out, err := s.command("model job.rec --chip other.toml").CombinedOutput(); err == nil || !strings.Contains(string(out), why) {
			t.Errorf("a chip that lacks them gives %v and %q", err, out)
		}
	}
	s.write("alike.toml", strings.Replace(chip, `clock = "2GHz"`, `instructions = ["dot8", "leftover"]`, 1)) // a seeded job stays on one core
	if out := s.run("run --chip alike.toml --chaos 1 --memory-model rvwmo ./guest timed"); out != "ok\n" {
		t.Errorf("in a search for races it says %q", out)
	}
}

// An heir has no file of routines to read. One thread's slow routines keep neither it nor other threads from the core.
func TestCustomInstructionsOutliveTheirKernelsAndTheirFile(t *testing.T) {
	s := customStudy(t)
	chip := upWith(t, rookery(t), "--chip", s.dir+"/chip.toml")
	onHost(t, s.dir, "rm routines chip.toml")
	begin(t, chip.Command(within(t, 4), rig.Job{Dir: s.dir, Args: []string{"./guest", "slow"}})).await("slow")
	for _, kernel := range []string{"2", "3", "4", "0"} {
		run(t, on(t, chip, "fault", "kill", kernel))
		if out := run(t, chip.Command(within(t, 2), rig.Job{Dir: s.dir, Args: []string{"./guest", "20"}})); out != "ok\n" {
			t.Errorf("after the loss of instance %s the guest said %q", kernel, out)
		}
		run(t, on(t, chip, "fault", "restart", kernel))
		awaitWhole(t, chip)
	}
}
