package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"rookery/internal/harness/rig"
)

// A dossier is what a test has used. If the test fails, all that is kept as evidence before any of it is cleaned up.
type dossier struct {
	t    *testing.T
	once sync.Once

	mu       sync.Mutex
	chips    []*rig.Chip // which may be those of its parent
	folders  []string    // its own
	sessions []*session
}

var dossiers sync.Map // by *testing.T

// noting adds to a test's dossier. Clean-ups run last first, so the evidence is kept before any that the test has so far.
func noting(t *testing.T, add func(*dossier)) *dossier {
	found, _ := dossiers.LoadOrStore(t, &dossier{t: t})
	d := found.(*dossier)
	d.mu.Lock()
	defer d.mu.Unlock()
	add(d)
	t.Cleanup(func() {
		d.keepIfFailed()
		dossiers.Delete(t)
	})
	return d
}

func noteChip(t *testing.T, chip *rig.Chip) {
	noting(t, func(d *dossier) {
		if !slices.Contains(d.chips, chip) {
			d.chips = append(d.chips, chip)
		}
	})
}

func (d *dossier) keepIfFailed() {
	if d.t.Failed() {
		d.once.Do(d.keep)
	}
}

func (d *dossier) keep() {
	e, err := rig.NewEvidence(d.t.Name())
	if err != nil {
		d.t.Logf("no evidence is kept: %v", err)
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	var asking sync.WaitGroup
	for _, chip := range d.chips {
		asking.Go(func() { e.Status(chip) })
	}
	asking.Wait()
	folders := append(d.folders, filepath.Dir(d.t.TempDir()))
	e.Stacks(folders...)
	for _, folder := range folders {
		e.Files(folder)
	}
	for i, s := range d.sessions {
		e.Note(fmt.Sprintf("command-%d.txt", i), fmt.Sprintf("%q\n== stdout\n%.100000s\n== stderr\n%.1000000s", s.cmd.Args, &s.stdout, &s.stderr))
	}
	d.t.Logf("evidence: %s (the harness has ended the test's processes with SIGABRT, for their stacks)", e)
}

func TestAFailedTestKeepsItsEvidence(t *testing.T) {
	t.Parallel()
	const failing = "ROOKERY_TEST_FAILS_ON_PURPOSE"
	if os.Getenv(failing) != "" {
		chip := upWith(t, rookery(t), "--kernels", "1", "--image", smallImage(t))
		s := begin(t, on(t, chip, "exec", "cat"))
		s.enter("last words\n")
		s.await("last words")
		t.Fatal("on purpose")
	}
	rookery(t)
	kept := t.TempDir()
	cmd := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), failing+"=1", rig.EvidenceVariable+"="+kept)
	if said, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(said), "evidence: "+kept) {
		t.Fatalf("the test that fails ended with %v, and said:\n%s", err, said)
	}
	for pattern, words := range map[string][]string{
		"status*":           {`"kernels"`, "cat"},
		"processes.txt":     {"_instance", "_supervisor"},
		"command-0.txt":     {"last words", "goroutine "},
		"*/processes/0.log": {"goroutine "},
	} {
		found := must(filepath.Glob(filepath.Join(kept, "*", pattern)))(t)
		if len(found) != 1 {
			t.Fatalf("the evidence has %q for %s", found, pattern)
		}
		for _, word := range words {
			if text := must(os.ReadFile(found[0]))(t); !strings.Contains(string(text), word) {
				t.Errorf("%s lacks %q:\n%.2000s", pattern, word, text)
			}
		}
	}
}
