package upgrade_test

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
)

func read(t *testing.T, path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	check(t, err)
	return string(data)
}

func TestACarriedJobMeetsConflictsAsALiveOneDoes(t *testing.T) {
	t.Parallel()
	old, dir := newChip(t, thirdVersion(t)), t.TempDir()
	large := strings.Repeat("0123456789", 250_000)
	for _, name := range []string{"clashes", "calm"} {
		check(t, os.WriteFile(dir+"/"+name, []byte(large), 0o644))
	}
	check(t, shell(`cd "$0"; for f in source steady edited-afterwards doomed; do printf given >$f; done`, dir))
	job := old.detach("--dir", dir, guest(t), "patch-later")
	old.loseFolders()
	check(t, shell(`cd "$0"; printf newer >source; printf made >appears; rm doomed`, dir))
	old.guest("write", "/tmp/go", "")
	now := old.with(thisVersion(t))
	now.do("upgrade")

	check(t, shell(`cd "$0"; printf HOSTS >clashes; printf later >edited-afterwards`, dir))
	said := now.start("attach", job).ends(125, "clashes.rookery-host", `/source" was changed`, `/appears" was changed`, `/doomed" was changed`)
	for _, word := range []string{"steady", "afterwards", "never", "calm", "only the bytes"} {
		if strings.Contains(said, word) {
			t.Errorf("attach speaks of %q", word)
		}
	}
	same(t, "the job's version", read(t, dir+"/clashed"), "0JOB"+large[4:])
	same(t, "the host's version", read(t, dir+"/clashes.rookery-host"), "HOSTS")
	same(t, "a file with no conflict", read(t, dir+"/calm"), "0JOB"+large[4:])
	if names, _ := os.ReadDir(dir); len(names) != 7 {
		t.Errorf("the folder has %v", names)
	}
}

func TestChangesThatBelongToNoJobAreCarried(t *testing.T) {
	t.Parallel()
	old, dir := newChip(t, thirdVersion(t)), t.TempDir()
	check(t, os.Mkdir(dir+"/inner", 0o755))
	outer := old.detach("--dir", dir, guest(t), "append-later", "inner/log", "first ")
	old.loseFolders()
	old.guest("write", "/tmp/go", "")
	old.contents()
	// This job's change waits for the other's, and it is collected all the same.
	old.start("exec", "--dir", dir+"/inner", guest(t), "append-later", "log", "second").ends(125, "wait for those of another job")
	now := old.with(thisVersion(t))
	now.start("upgrade").ends(0, "belong to no job")

	var jobs []struct{ ID uint64 }
	check(t, json.Unmarshal([]byte(now.do("jobs", "--json")), &jobs))
	if len(jobs) != 2 {
		t.Fatalf("the jobs are %v", jobs)
	}
	now.do("attach", outer)
	now.do("attach", fmt.Sprint(jobs[1].ID))
	same(t, "the file", read(t, dir+"/inner/log"), "first second")
}

func TestTheLastWordsOfAServerReachItsFolder(t *testing.T) {
	t.Parallel()
	old, dir := newChip(t, thirdVersion(t)), t.TempDir()
	old.do("exec", "--dir", dir, guest(t), "leave-logger")
	old.guest("write", "/tmp/go", "")
	await(t, "the log", func() bool { data, _ := os.ReadFile(dir + "/log"); return string(data) == "hello" })
	now := old.with(thisVersion(t))
	now.start("upgrade").ends(0, "belong to no job")
	var jobs []struct{ ID uint64 }
	check(t, json.Unmarshal([]byte(now.do("jobs", "--json")), &jobs))
	now.do("attach", fmt.Sprint(jobs[0].ID))
	same(t, "the log", read(t, dir+"/log"), "hello, goodbye")
}

// The last changes before a `down` have been made and not synced.
func TestFilesThatTheHostHasTakenDoNotComeAgain(t *testing.T) {
	t.Parallel()
	test := func(old site, startNew func(site)) {
		t, dir := old.t, old.t.TempDir()
		job := old.detach("--dir", dir, guest(t), "sprinkle")
		await(t, "the last file", func() bool { data, _ := os.ReadFile(dir + "/file-4"); return string(data) == "whole" })
		old.do("down")
		now := old.with(thisVersion(t))
		now.do("upgrade", "--end-jobs")
		startNew(now)
		check(t, shell(`rm "$0"/file-[0-3]`, dir))
		attach := now.start("attach", job)
		if err := attach.wait(); !slices.Contains([]int{143, 137}, attach.cmd.ProcessState.ExitCode()) { // a job that is slow to end is killed
			t.Fatalf("attach ended with %v", err)
		}
		same(t, "the folder", describeFolder(t, dir), "file-4 -rw-r--r-- whole\n")
	}
	for name, binary := range map[string]func(*testing.T) string{"second release": secondVersion, "third release": thirdVersion, "later release": otherVersion} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(newChip(t, binary(t)), func(now site) { now.do("up") })
		})
	}
	t.Run("a host of a later release", func(t *testing.T) { // which is not started again to end its jobs, so nothing syncs
		t.Parallel()
		f := newFleet(t, 1)
		f.serve(otherVersion(t), 0)
		test(f.sites[0].with(otherVersion(t)), func(now site) { f.serve(now.binary, 0) })
	})
}
