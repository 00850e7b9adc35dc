package insight

import (
	"regexp"
	"strings"
	"testing"
)

func TestSuitesArePairedAndHaveAGeometricMean(t *testing.T) {
	job := func(command string, seconds float64, status int) Report {
		r := Report{Command: strings.Fields(command), ModelledSeconds: seconds, Status: &status}
		r.Counters.Instructions = 1000
		return r
	}
	a, b := Suite{}, Suite{}
	a.Add("11.json", job("gcc/sort", 1, 0))
	b.Add("12.json", job("clang/sort", 8, 0))
	a.Add("12.json", job("gcc/hash", 4, 0))
	b.Add("11.json", job("clang/hash", 2, 0))
	a.Add("same.json", job("one", 3, 0))
	b.Add("same.json", job("another", 6, 0))
	a.Add("broken.json", job("broken", 9, 0))
	b.Add("broken.json", job("broken", 1, 1))
	b.Add("new.json", job("new", 1, 0))
	var text strings.Builder
	err := WriteSuites(&text, a, b)
	for _, want := range []string{`8\.00 .* 11\.json`, `2\.000 +1\.000 +\(geometric mean of 3\)`, `broken\.json +a job failed`, `new\.json +it is only in the second`} {
		if err != nil || !regexp.MustCompile(want).MatchString(text.String()) {
			t.Errorf("%v: %s is not in\n%s", err, want, &text)
		}
	}
	if WriteSuites(&text, a, Suite{"other.json": b["new.json"]}) == nil {
		t.Error("suites with nothing in common are compared")
	}
}
