package test

import (
	"math"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"rookery/internal/observe/insight"
)

// The program is one that the job writes and then removes. testdata/mixed.c has the work.
func TestProfileAndMix(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	onHost(t, ".", crossCompiler+" -O2 -static -pthread testdata/mixed.c -o "+dir+"/mixed")
	run(t, runInImage(t, "--dir", dir, "--report", dir+"/report.json", "--profile", dir+"/profile", "sh", "-c", "cat mixed >/tmp/x; chmod +x /tmp/x; /tmp/x; rm /tmp/x"))
	r := must(insight.ParseReport(must(os.ReadFile(dir + "/report.json"))(t)))(t)
	all := slices.Concat(r.Functions, r.Classes, r.Extensions)
	for name, want := range map[string]float64{"leaf": 60.2e6, "loads": 39.8e6, "integer multiply": 60e6, "m": 60e6} {
		i := slices.IndexFunc(all, func(s insight.Share) bool { return s.Name == name })
		if i < 0 || math.Abs(float64(all[i].Instructions)/want-1) > 0.15 {
			t.Errorf("%s should have %.0f instructions: %v", name, want, all)
		}
	}
	if top := onHost(t, dir, "go tool pprof -top -tagfocus program=x profile"); !regexp.MustCompile(`(?s)Type: instructions.*% +leaf\n.*% +loads\n`).MatchString(top) {
		t.Errorf("pprof says\n%s", top)
	}
}

func TestCompareShowsWhatAFlagChanged(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	for _, isa := range []string{"rv64gc", "rv64gc_zba"} {
		onHost(t, ".", crossCompiler+" -O2 -static -pthread -march="+isa+" testdata/mixed.c -o "+dir+"/"+isa)
		run(t, rookery(t).Command(within(t, 1), "run", "--report", dir+"/"+isa+".json", dir+"/"+isa, "sum"))
	}
	out := run(t, rookery(t).Command(within(t, 1), "compare", dir+"/rv64gc.json", dir+"/rv64gc_zba.json"))
	const tenMillion = `(9|10),\d{3},\d{3}`
	for _, want := range []string{`\n +0 +` + tenMillion + ` +\+` + tenMillion + ` +zba\n`, `function\n +\S+ +\S+ +-(9|10),\d{3},\d{3} +0\.\d\d +sum\n`} {
		if !regexp.MustCompile(want).MatchString(out) {
			t.Errorf("there is no %s in\n%s", want, out)
		}
	}
}

// Without lockstep each of the four gets a quarter as far.
func TestAModelledJobsThreadsKeepPace(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	onHost(t, ".", crossCompiler+" -O2 -static -pthread testdata/mixed.c -o "+dir+"/mixed")
	laps := strings.Fields(run(t, rookery(t).Command(within(t, 1), "run", "--report", dir+"/report.json", dir+"/mixed", "race")))
	for runner := range 4 {
		if n := must(strconv.Atoi(laps[runner]))(t); n < 360 || n > 440 {
			t.Errorf("while one thread made 400 laps, the others made %v", laps)
		}
	}
}
