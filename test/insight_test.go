package test

import (
	"encoding/json"
	"math"
	"os"
	"regexp"
	"strings"
	"testing"

	"rookery/internal/observe/insight"
)

func TestStrace(t *testing.T) {
	t.Parallel()
	s := begin(t, runInImage(t, "--strace=execve,openat,write,signal,move", "sh", "-c", "taskset -c 3 cat /nothing; kill -USR1 $$"))
	s.ends(128 + 10)
	inOrder := `(?s)k\d\] --- moves to kernel 3 ---.*k3\] execve\("/usr/bin/cat", \["cat", "/nothing"\], 0x\w+\) = 0.*` +
		`openat\(AT_FDCWD, "/nothing", O_RDONLY, 0\) = -1 ENOENT.*write\(2, "cat: ", 5\) = 5.*--- SIGUSR1 ---`
	if lines := s.stderr.String(); !regexp.MustCompile(inOrder).MatchString(lines) || strings.Contains(lines, "mmap") {
		t.Errorf("got\n%s", lines)
	}
	begin(t, runInImage(t, "--strace=open", "true")).ends(125, `"open"`)
}

// The chip has one core at 3 GHz and three at 1.5 GHz. testdata/known.c has the work.
func TestModelledTime(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	onHost(t, ".", crossCompiler+" -O2 -pthread testdata/known.c -o "+dir+"/known")
	const big, little = 100e6 / 3e9, 100e6 / 1.5e9
	hottest := map[string]string{"threads": "hot_counter", "library": "optind (libc.so.6)"}
	for work, want := range map[string]float64{
		"forks": 2*little + big, "threads": little + big, "library": little + big, "turns": big + little,
		"free-crowd": 800e6 / 7.5e9, "free-pool": 600e6 / 4.5e9, "free-threads": 800e6 / 7.5e9,
	} {
		file := dir + "/" + work
		begin(t, runInImage(t, "--report", file+".html", "--trace", file+".json", dir+"/known", work)).ends(0)
		r := must(insight.ParseReport(must(os.ReadFile(file + ".html"))(t)))(t)
		if t.Logf("%s: modelled %.4f s, as run %.4f s, by hand %.4f s", work, r.ModelledSeconds, r.AsRunSeconds, want); math.Abs(r.ModelledSeconds/want-1) > 0.1 {
			t.Errorf("%s is more than a tenth out", work)
		}
		if sum := r.Types[0].Instructions + r.Types[1].Instructions; sum != r.Counters.Instructions {
			t.Errorf("%s: the cores ran %d instructions, and the job %d", work, sum, r.Counters.Instructions)
		}
		if strings.HasPrefix(work, "free-") {
			continue // where it ran is not known
		}
		if math.Abs(r.AsRunSeconds/want-1) > 0.1 {
			t.Errorf("%s took %.4f s where it ran", work, r.AsRunSeconds)
		}
		if symbol := hottest[work]; symbol != "" && (len(r.Pages) == 0 || r.Pages[0].Symbol != symbol) {
			t.Errorf("the most contended pages are %+v", r.Pages)
		}
		c := r.Counters.Causes
		if sum := c.Memory + c.Files + c.Descriptors + c.Processes + c.Placement + c.Communication + c.Other; sum != r.Counters.Messages ||
			c.Placement == 0 || work == "threads" && c.Memory == 0 || work == "turns" && c.Descriptors < 100 {
			t.Errorf("%s: the causes of %d messages are %+v", work, r.Counters.Messages, c)
		}
		var timeline struct{ TraceEvents []struct{ Ph string } }
		must(0, json.Unmarshal(must(os.ReadFile(file+".json"))(t), &timeline))(t)
		phases := map[string]int{}
		for _, e := range timeline.TraceEvents {
			phases[e.Ph]++
		}
		if phases["X"] == 0 || phases["s"] == 0 || phases["s"] != phases["f"] {
			t.Errorf("%s: the timeline has %v", work, phases)
		}
	}
	out := run(t, rookery(t).Command(within(t, 1), "compare", dir+"/threads.html", dir+"/forks.html"))
	if !regexp.MustCompile(`modelled time .* 1\.[5-8]\d`).MatchString(out) {
		t.Errorf("the comparison is\n%s", out)
	}
}
