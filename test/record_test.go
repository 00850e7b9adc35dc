package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"rookery/internal/observe/insight"
)

// A study is a folder in which jobs are recorded and modelled.
type study struct {
	*testing.T
	dir string
}

// newStudy builds a guest there, under the name "guest".
func newStudy(t *testing.T, source, flags string) study {
	t.Parallel()
	rookery(t)
	s := study{t, t.TempDir()}
	onHost(t, ".", crossCompiler+" -O2 -static "+flags+" "+source+" -o "+s.dir+"/guest")
	return s
}

func (s study) command(args string) *exec.Cmd {
	cmd := rookery(s.T).Command(within(s.T, 2), strings.Fields(args)...)
	cmd.Dir = s.dir
	return cmd
}

func (s study) run(args string) string { return run(s.T, s.command(args)) }

func (s study) write(name, text string) {
	must(0, os.WriteFile(filepath.Join(s.dir, name), []byte(text), 0o644))(s.T)
}

func (s study) read(name string) []byte { return must(os.ReadFile(filepath.Join(s.dir, name)))(s.T) }

func (s study) report(name string) insight.Report {
	return must(insight.ParseReport(s.read(name)))(s.T)
}

func (s study) cyclesOf(r insight.Report, function string) insight.FunctionCycles {
	i := slices.IndexFunc(r.Cycles[0].Functions, func(f insight.FunctionCycles) bool { return f.Name == function })
	if i < 0 {
		s.Fatalf("%s is not among %+v", function, r.Cycles[0].Functions)
	}
	return r.Cycles[0].Functions[i]
}

const threeCores = "[[cores]]\ntype = 'a'\ncount = 3\n"

func TestCoresWithAModelRankCodeAsHardwareDoes(t *testing.T) {
	s := newStudy(t, "testdata/paces.c", "")
	s.write("timed.toml", threeCores+"model = 'minor'\ncycles.divide = 30\n")
	s.write("roomy.toml", threeCores+"model = 'minor'\nl2 = '4MiB'\n")
	s.write("plain.toml", threeCores)
	if got := s.run("run --chip timed.toml --report run.json --record job.rec ./guest"); got != "ok\n" {
		t.Fatalf("the guest said %q", got)
	}
	r := s.report("run.json")
	for _, c := range []struct {
		slow, fast, cause string
		least             float64
	}{{"dividing", "multiplying", "division", 2}, {"by_columns", "by_rows", "memory", 4}} {
		slow, fast := s.cyclesOf(r, c.slow), s.cyclesOf(r, c.fast)
		if slow.Cycles < c.least*fast.Cycles || slow.Causes[c.cause] < 0.8*slow.Cycles {
			t.Errorf("%+v stands against %+v", slow, fast)
		}
	}
	// Each load of a column misses: 68 ns of memory, and the load itself.
	if each := s.cyclesOf(r, "by_columns").Cycles / (512 * 512); each < 68 || each > 68*1.15 {
		t.Errorf("an element of a column takes %.1f cycles", each)
	}
	wantMilliseconds(t, "the modelled time", r.ModelledSeconds, r.Cycles[0].Cycles/1e6+1e3*r.KernelSeconds, 0.1)

	s.run("model job.rec --report again.json")
	if !reflect.DeepEqual(s.report("again.json"), r) {
		t.Errorf("the record gives\n%s\nand the run\n%s", s.read("again.json"), s.read("run.json"))
	}
	table := s.run("model job.rec --chip roomy.toml --chip plain.toml --report r.html --trace t.json")
	roomy, plain := s.report("r-roomy.html"), s.report("r-plain.html")
	if f := s.cyclesOf(roomy, "by_columns"); f.Causes["l2 and l3"] < 0.7*f.Cycles || len(plain.Cycles) > 0 || len(s.read("t-plain.json")) == 0 {
		t.Errorf("with a large cache it has %+v, and with no model %+v", f, plain.Cycles)
	}
	wantMilliseconds(t, "with no model", plain.ModelledSeconds-plain.KernelSeconds, float64(r.Counters.Instructions)/1e6, 0.01)
	if !regexp.MustCompile(`\n +roomy +\S+ +1\.00\n +plain +\S+ +0\.\d\d\n`).MatchString(table) {
		t.Errorf("the table is\n%s", table)
	}
	if text := s.run("compare run.json r-roomy.html"); !regexp.MustCompile(`by cause\n.*\n.* -\S+ .*memory\n`).MatchString(text) {
		t.Errorf("the comparison is\n%s", text)
	}
}

func TestModelAndCompareSayWhatIsWrong(t *testing.T) {
	s := newStudy(t, "testdata/paces.c", "")
	s.run("run --kernels 3 --record job.rec --report job.json ./guest")
	whole := string(s.read("job.rec"))
	s.write("short.rec", whole[:len(whole)/2])
	s.write("changed.rec", whole[:100]+"junk"+whole[104:])
	s.write("typo.toml", threeCores+"modle = 'x60'")
	s.write("huge.rec", "")
	must(0, os.Truncate(s.dir+"/huge.rec", 1<<40))(t)
	onHost(t, s.dir, "mkdir a b empty; cp job.json a/1.json; cp job.json b/2.json")
	for args, want := range map[string]string{
		"model short.rec":                      "short.rec: the record is cut short",
		"model changed.rec":                    "changed.rec: the record is damaged",
		"model a":                              "a is not a regular file",
		"model job.rec --plot a.png":           "only SVG",
		"model job.json":                       "job.json: it is not a record",
		"model huge.rec":                       "huge.rec: it is not a record",
		"model job.rec --chip typo.toml":       `"cores.modle"`,
		"model job.rec --report ./job.rec":     "would be written over job.rec",
		"model job.rec --call munmap":          "[fabric]",
		"run --record x --report x ./guest":    "name the same file",
		"compare a job.json":                   "two reports, or two folders",
		"compare a empty":                      "no report in it",
		"run --record job.rec ./no-such-guest": "no-such-guest",
	} {
		if out, err := s.command(args).CombinedOutput(); err == nil || !strings.Contains(string(out), want) {
			t.Errorf("%s gives %v and %q, and not %q", args, err, out, want)
		}
	}
	if string(s.read("job.rec")) != whole {
		t.Error("the record has been written over")
	}
	if text := s.run("compare a b"); !regexp.MustCompile(`1\.000 +1\.000 +\(geometric mean of 1\)`).MatchString(text) {
		t.Errorf("the comparison is\n%s", text)
	}
}

// The commands are the tutorial's, as they stand there.
func TestTheTutorialStudiesTheThreeFailures(t *testing.T) {
	s := newStudy(t, "../guest/examples/failures.c", "-pthread")
	must(0, os.Rename(s.dir+"/guest", s.dir+"/failures"))(t)
	_, section, _ := strings.Cut(string(must(os.ReadFile("../docs/tutorial.md"))(t)), "\n## Study the three failures\n")
	section, _, _ = strings.Cut(section, "\n## ")
	blocks := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1)
	for _, block := range blocks[1:] { // the first builds the guest
		for line := range strings.Lines(block[1]) {
			if args, is := strings.CutPrefix(line, "rookery "); is {
				s.run(args)
			} else {
				onHost(t, s.dir, line)
			}
		}
	}
	waits := func(record, chip, call string) (insight.Report, insight.Latency) {
		s.run("model " + record + ".rec --chip " + chip + ".toml --report r.json")
		r := s.report("r.json")
		if i := slices.IndexFunc(r.Fabric.Latencies, func(l insight.Latency) bool { return l.Name == call }); i >= 0 {
			return r, r.Fabric.Latencies[i]
		}
		return r, insight.Latency{}
	}
	_, few := waits("unmap", "ours", "munmap")
	storm, all := waits("unmap", "naive", "munmap")
	if all.Calls < 64*200 || all.Messages != 126*all.Calls || few.Calls < 64*4 || few.Messages > all.Messages/100 || slices.Max(storm.Fabric.Handling) < 0.5 {
		t.Errorf("%d unmaps send %d messages to all, and %d send %d to holders", all.Calls, all.Messages, few.Calls, few.Messages)
	}
	held, _ := waits("hot", "ours", "")
	bounced, _ := waits("hot", "naive", "")
	if bounced.ModelledSeconds < 1.5*held.ModelledSeconds || bounced.Fabric.Messages < 10*held.Fabric.Messages {
		t.Errorf("a page that bounces takes %g s and %d messages, and one that is held %g and %d", bounced.ModelledSeconds, bounced.Fabric.Messages, held.ModelledSeconds, held.Fabric.Messages)
	}
	moving, ours := waits("revoke", "ours", "cap_revoke")
	_, naive := waits("revoke", "naive", "cap_revoke")
	_, replicated := waits("revoke", "replicated", "cap_revoke")
	if ours.Calls != 100 || ours.Messages < 100*2*4 || moving.Counters.Migrations < 800 || naive.Seconds < 1.5*ours.Seconds || replicated.Messages < 2*ours.Messages || replicated.Seconds <= ours.Seconds {
		t.Errorf("%d revokes send %d messages in %g s. Naive ones take %g s, and replicated ones %g", ours.Calls, ours.Messages, ours.Seconds, naive.Seconds, replicated.Seconds)
	}
	for _, plot := range []string{"unmap", "hot", "revoke"} {
		if !strings.Contains(string(s.read(plot+".svg")), ">naive<") {
			t.Errorf("the plot of %s lacks a chip", plot)
		}
	}
}

func TestAnOpenMPStencilOn64CoresHasASoundTime(t *testing.T) {
	s := newStudy(t, "testdata/stencil.c", "-fopenmp")
	const cores = "[[cores]]\ntype = 'a'\ncount = 64\n"
	s.write("usual.toml", cores)
	s.write("free.toml", "latency = '1ns'\n[costs]\nthread_cycles = 0\nfault_cycles = 0\n"+cores)
	s.run("run --chip usual.toml --report usual.json --record job.rec ./guest 2050 6")
	s.run("model job.rec --chip free.toml --report free.json")
	usual, free := s.report("usual.json"), s.report("free.json")
	if len(usual.Unsound)+len(free.Unsound) > 0 {
		t.Errorf("it is unsound for %+v and %+v", usual.Unsound, free.Unsound)
	}
	var work uint64 // the rest is mostly spinning
	for _, f := range free.Functions {
		if strings.HasPrefix(f.Name, "main._omp_fn") {
			work += f.Instructions
		}
	}
	wantMilliseconds(t, "where threads and pages are free", free.ModelledSeconds, float64(work)/64/1e6, 0.1)
}
