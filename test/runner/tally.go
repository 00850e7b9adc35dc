package main

import (
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	slow = 20 * time.Second // from which a job is listed
	// So many failures keep all their files, and are quoted again at the end. Later ones keep only their output.
	fullyKept = 20
	quoted    = 1500 // bytes
)

// A tally counts what the jobs report, and prints it.
type tally struct {
	mu                      sync.Mutex
	out                     io.Writer
	passed, failed, skipped int
	failures                []failure
	hunted                  map[string]*rate // by the test's name
	times                   strings.Builder
	evidence                string // a folder that outlives the run. It is made for the first failure
	kept                    int
}

type failure struct{ label, evidence, text string }

type rate struct{ failed, runs int }

func (t *tally) printf(format string, args ...any) {
	t.mu.Lock()
	defer t.mu.Unlock()
	fmt.Fprintf(t.out, format, args...)
}

func (t *tally) addSkip(what, why string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.skipped++
	fmt.Fprintf(t.out, "SKIP %s: %s\n", what, strings.TrimSpace(why))
}

func (t *tally) addFailure(what string, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.failed++
	t.failures = append(t.failures, failure{label: what + ": " + err.Error()})
}

func (t *tally) add(j job, o outcome, r *report, evidence string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.passed, t.failed, t.skipped = t.passed+r.passed, t.failed+r.failed, t.skipped+r.skipped
	figures := fmt.Sprintf("%4.0f s, %4.0f s of CPU on %2d cores: %s\n", o.took.Seconds(), o.cpu.Seconds(), o.cores, j)
	t.times.WriteString(figures)
	if o.took >= slow || r.failed > 0 {
		fmt.Fprint(t.out, figures)
	}
	fmt.Fprint(t.out, r.text.String())
	if r.failed > 0 {
		fmt.Fprintln(t.out, "evidence:", evidence)
		t.failures = append(t.failures, failure{r.label(j.String()), evidence, r.text.String()})
	}
	if j.round > 0 {
		if t.hunted == nil {
			t.hunted = map[string]*rate{}
		}
		if t.hunted[j.name] == nil {
			t.hunted[j.name] = &rate{}
		}
		t.hunted[j.name].runs++
		t.hunted[j.name].failed += min(r.failed, 1)
	}
}

// keep moves a failed job's box out of the run's folder, and says where it is.
func (t *tally) keep(j job, dir string) string {
	t.mu.Lock()
	defer t.mu.Unlock()
	var err error
	if t.evidence == "" {
		t.evidence, err = os.MkdirTemp("", "rookery-failed-")
	}
	t.kept++
	from, to := dir, filepath.Join(t.evidence, fmt.Sprint(t.kept, "-", fileName(j.name)))
	if t.kept > fullyKept {
		from = box{Dir: dir}.outputFile()
	}
	if err == nil {
		err = os.Rename(from, to)
	}
	if err != nil {
		return "none, for " + err.Error()
	}
	return to
}

func (t *tally) printEnd(took time.Duration) {
	t.printf("== all took %.0f s\n", took.Seconds())
	for _, f := range t.failures[:min(len(t.failures), fullyKept)] {
		if f.text != "" && t.hunted == nil {
			t.printf("-- %s\n%s\n", f.label, strings.TrimSpace(shorten(f.text, quoted)))
		}
	}
	for _, f := range t.failures {
		t.printf("FAILED: %s\n", f.label)
		if f.evidence != "" {
			t.printf("  evidence: %s\n", f.evidence)
		}
	}
	var total rate
	for _, name := range slices.Sorted(maps.Keys(t.hunted)) {
		r := t.hunted[name]
		total.failed, total.runs = total.failed+r.failed, total.runs+r.runs
		if r.failed > 0 {
			t.printf("%d of %d runs failed: %s\n", r.failed, r.runs, name)
		}
	}
	if total.runs > 0 {
		t.printf("%d of %d runs failed, of %d tests\n", total.failed, total.runs, len(t.hunted))
	}
	t.printf("%d passed, %d failed, %d skipped\n", t.passed, t.failed, t.skipped)
}

// shorten leaves out the middle of a text of more than so many bytes.
func shorten(text string, most int) string {
	if len(text) <= most {
		return text
	}
	return strings.ToValidUTF8(text[:most/2]+"\n[...]\n"+text[len(text)-most/2:], "")
}
