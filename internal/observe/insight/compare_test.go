package insight

import (
	"strings"
	"testing"
)

// changedFunctions returns the rows of a comparison's table of functions, with single spaces.
func changedFunctions(t *testing.T, a, b Report) string {
	t.Helper()
	var out strings.Builder
	if err := WriteComparison(&out, &a, &b); err != nil {
		t.Fatal(err)
	}
	_, table, _ := strings.Cut(out.String(), "second / first  function\n")
	table, _, _ = strings.Cut(table, "\n\n")
	return strings.Join(strings.Fields(strings.ReplaceAll(table, "\n", ";")), " ")
}

func TestComparisonOfFunctions(t *testing.T) {
	t.Parallel()
	exact := func(functions ...Share) Report { return Report{Functions: functions} }
	f := func(file string, instructions uint64) Share {
		return Share{Name: "f", File: file, Instructions: instructions}
	}
	overload := func(symbol string, instructions uint64) Share {
		return Share{Name: "f", Symbol: symbol, Instructions: instructions}
	}
	large := Share{Name: "large", Instructions: 1e12}
	for name, c := range map[string]struct {
		first, second Report
		want          string
	}{
		"one instruction":   {exact(large, f("a", 10)), exact(large, f("renamed", 11)), "10 11 +1 1.10 f"},
		"in two files":      {exact(f("a", 10), f("b", 20)), exact(f("a", 20), f("b", 10)), "10 20 +10 2.00 f (a); 20 10 -10 0.50 f (b)"},
		"overloads":         {exact(overload("_Z1fi", 10), overload("_Z1fd", 20)), exact(overload("_Z1fi", 30)), "20 0 -20 0.00 f(double); 10 30 +20 3.00 f(int)"},
		"cut from a list":   {exact(f("a", 90)), Report{UnlistedFunction: 100}, ""},
		"well below a cut":  {exact(f("a", 500)), Report{UnlistedFunction: 100}, "500 100 or less -400 at least f"},
		"some not received": {exact(f("a", 500), Share{Name: notReceived, Instructions: 100}), exact(f("a", 550), Share{Name: notReceived, Instructions: 100}), ""},
	} {
		if got := changedFunctions(t, c.first, c.second); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestAReportWithSampledCountsIsRefused(t *testing.T) {
	t.Parallel()
	_, err := ParseReport([]byte(`{"counters": {"instructions": 200000000}, "cores": [{}], "functions": [{"name": "f", "instructions": 2000000}]}`))
	if err == nil || !strings.Contains(err.Error(), "0.1.0") || !strings.Contains(err.Error(), "--report") {
		t.Errorf("it gives %v", err)
	}
}
