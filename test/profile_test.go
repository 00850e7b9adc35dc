package test

import (
	"maps"
	"math"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/google/pprof/profile"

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

func TestEveryFunctionIsCountedExactly(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	onHost(t, ".", crossCompiler+" -O2 -shared -fPIC -DENTRY=in_library testdata/counted_twin.c -o "+dir+"/libtwin.so")
	onHost(t, ".", crossCompiler+" -O2 -pthread -DENTRY=in_program testdata/counted.c testdata/counted_twin.c -L"+dir+" -ltwin -o "+dir+"/counted")
	loop := func(rounds uint64) uint64 { return 2*rounds + 1 }
	want := []insight.Share{
		{Name: "tiny", File: "counted", Instructions: 30_000},
		{Name: "falls_through", File: "counted", Instructions: 2 * 30_000},
		{Name: "fallen_into", File: "counted", Instructions: 2 * 30_000},
		{Name: "moves", File: "counted", Instructions: 8 * loop(1_000_000)},
		{Name: "twin", File: "counted", Source: "counted.c", Instructions: loop(100)},
		{Name: "twin", File: "counted", Source: "counted_twin.c", Instructions: loop(200)},
		{Name: "twin", File: "libtwin.so", Instructions: loop(300)},
		{Name: "faults", File: "counted", Instructions: 4*500 + 2},
		{Name: "forked", File: "counted", Instructions: 4 * loop(50)},
		{Name: "execed", File: "counted", Instructions: 3 * loop(7)},
		{Name: "crashes", File: "counted", Instructions: 3},
		{Name: "threaded", File: "counted", Instructions: 2 * loop(1_500_000)},
		{Name: "(generated code)", Instructions: 10 * (3*100_000 + 1)},
		{Name: "floating-point divide or root", Instructions: 5 * 100_000},
	}
	for name, script := range map[string]string{
		"brought": "LD_LIBRARY_PATH=. ./counted",
		"written": "cat counted >/tmp/counted; cat libtwin.so >/tmp/libtwin.so; cd /tmp; chmod +x counted; LD_LIBRARY_PATH=. ./counted && rm counted libtwin.so",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			out := t.TempDir()
			begin(t, runInImage(t, "--dir", dir, "--report", out+"/report.json", "--profile", out+"/profile", "sh", "-c", script)).ends(0)
			r := must(insight.ParseReport(must(os.ReadFile(out + "/report.json"))(t)))(t)
			all := slices.Concat(r.Functions, r.Classes)
			for _, share := range want {
				if !slices.Contains(all, share) {
					t.Errorf("want %+v, got %+v", share, slices.DeleteFunc(slices.Clone(all), func(s insight.Share) bool { return s.Name != share.Name }))
				}
			}
			for _, list := range [][]insight.Share{r.Functions, r.Classes, r.Extensions} {
				var sum uint64
				for _, share := range list {
					if share.Name != "(not received)" {
						sum += share.Instructions
					}
				}
				if sum != r.Counters.Instructions {
					t.Errorf("the list that begins with %v has %d instructions, and the job %d", list[0], sum, r.Counters.Instructions)
				}
			}
			twins := map[string]int64{}
			for _, sample := range must(profile.ParseData(must(os.ReadFile(out + "/profile"))(t)))(t).Sample {
				if f := sample.Location[0].Line[0].Function; f.SystemName == "twin" {
					twins[f.Name] += sample.Value[0]
				}
			}
			if !slices.Equal(slices.Sorted(maps.Values(twins)), []int64{201, 401, 601}) {
				t.Errorf("the profile has %v", twins)
			}
		})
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
