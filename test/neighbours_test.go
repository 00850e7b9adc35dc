package test

import (
	"slices"
	"testing"
)

func TestAReportNamesBothVariablesOfAContendedPage(t *testing.T) {
	s := newStudy(t, "testdata/neighbours.c", "-pthread")
	s.run("run --kernels 3 --report r.json ./guest")
	r := s.report("r.json")
	if len(r.Pages) == 0 || len(r.SharedPages) == 0 {
		t.Fatalf("the pages are %+v and %+v", r.Pages, r.SharedPages)
	}
	for _, names := range [][]string{append(r.Pages[0].Beside, r.Pages[0].Symbol), append(r.SharedPages[0].Beside, r.SharedPages[0].Symbol)} {
		if slices.Sort(names); !slices.Equal(names, []string{"stats::hits", "stats::misses"}) {
			t.Errorf("the page has %q", names)
		}
	}
}
