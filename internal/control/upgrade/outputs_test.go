package upgrade_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

// leaveJobWithOutputFile returns the id of a job whose stdout was a file, and whose client was killed before it wrote there.
func leaveJobWithOutputFile(s site, act string) string {
	client := s.command("exec", guest(s.t), act)
	client.Stdout = newOutputFile(s.t)
	check(s.t, client.Start())
	s.guest("await", "/tmp/"+act)
	check(s.t, client.Process.Kill())
	_ = client.Wait() // it was killed
	s.guest("write", "/tmp/go", "")
	var jobs []struct{ ID uint64 }
	await(s.t, "the other jobs to go", func() bool {
		check(s.t, json.Unmarshal([]byte(s.do("jobs", "--json")), &jobs))
		return len(jobs) == 1
	})
	return fmt.Sprint(jobs[0].ID)
}

func newOutputFile(t *testing.T) *os.File {
	f, err := os.Create(filepath.Join(t.TempDir(), "output"))
	check(t, err)
	t.Cleanup(func() { f.Close() })
	return f
}

func TestAnOutputThatWasSyncedIsCarriedExactly(t *testing.T) {
	t.Parallel()
	first, file := newChip(t, thisVersion(t)), filepath.Join(t.TempDir(), "backup")
	id := leaveJobWithOutputFile(first, "sync-output")
	first.do("export", file)
	second := newSite(t, first.binary)
	second.do("up", "--from", file, "--host-memory", "1GiB")
	same(t, "the output", second.do("attach", id), "headtail")
}

func TestAnOutputThatWasPatchedIsCarriedExactly(t *testing.T) {
	t.Parallel()
	old := newChip(t, otherVersion(t))
	id := leaveJobWithOutputFile(old, "patch-output")
	now := old.with(thisVersion(t))
	now.do("upgrade")
	now.start("attach", id).ends(125, "give `rookery attach` a file", "the chip keeps job")

	attach, output := now.command("attach", id), newOutputFile(t)
	attach.Stdout = output
	_, err := output.WriteString("before ")
	check(t, err)
	check(t, attach.Run())
	got, err := os.ReadFile(output.Name())
	check(t, err)
	same(t, "the output", string(got), "before HEADtail")
}
