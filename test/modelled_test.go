package test

import (
	"math"
	"os"
	"slices"
	"strings"
	"testing"

	"rookery/internal/observe/insight"
)

// No host comes near this chip, so any of the host's time that gets into the model stands out.
const swiftChip = `latency = "1ns"
[[cores]]
type = "swift"
count = 4
clock = "100GHz"
`

// testdata/waiting.c has the work.
func TestModelledTimeIsNotTheHosts(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	onHost(t, ".", crossCompiler+" -O2 -static -pthread testdata/waiting.c -o "+dir+"/waiting")
	must(0, os.WriteFile(dir+"/chip.toml", []byte(swiftChip), 0o644))(t)
	report := func(how, file string) []byte {
		run(t, rookery(t).Command(within(t, 1), "run", "--chip", dir+"/chip.toml", "--report", dir+"/"+file, "--", dir+"/waiting", how))
		return must(os.ReadFile(dir + "/" + file))(t)
	}
	const want = 200e6 / 100e9
	for _, how := range []string{"timed-wait", "poll", "no-hang", "sleeps", "confined"} {
		r := must(insight.ParseReport(report(how, "report.json")))(t)
		t.Logf("%s: modelled %.5f s, by hand %.5f s, on the host %.3f s, unsound %v", how, r.ModelledSeconds, want, r.WallSeconds, r.Unsound)
		if math.Abs(r.ModelledSeconds/want-1) > 0.1 || len(r.Unsound) > 0 {
			t.Errorf("%s is more than a tenth out, or is said to be unsound", how)
		}
	}
	for how, cause := range map[string]string{"flag": "sleeps", "clock": "busy", "socket": "unseen"} {
		r := must(insight.ParseReport(report(how, "report.json")))(t)
		if !slices.ContainsFunc(r.Unsound, func(d insight.Doubt) bool { return d.Cause == cause }) {
			t.Errorf("%s: %.5f s is said to be unsound for %+v, and not for %q", how, r.ModelledSeconds, r.Unsound, cause)
		}
	}
	if text := string(report("flag", "report.txt")); !strings.Contains(text, "(unsound)") || !strings.Contains(text, "sleep again and again") {
		t.Errorf("the report is\n%s", text)
	}
}
