package upgrade_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/archive"
)

func TestABackupMakesAnotherChip(t *testing.T) {
	t.Parallel()
	first, file := newChip(t, thisVersion(t)), filepath.Join(t.TempDir(), "backup")
	first.guest("populate")
	talker, dropped := first.detach(guest(t), "talk"), first.detach("true")
	want, files := first.contents(), first.files()
	first.do("export", file)
	same(t, "the chip that was exported", first.contents(), want)
	same(t, "its job", first.start("attach", talker).ends(7), talk)
	first.start("up", "--from", file).ends(125, "there is a chip already")

	second, root := newSite(t, first.binary), t.TempDir()
	check(t, os.WriteFile(root+"/motd", nil, 0o644))
	second.do("up", "--from", file, "--kernels", "8", "--host-memory", "2GiB", "--image", root)
	same(t, "a larger chip", second.files(), files)
	second.do("kill", "--discard", dropped)
	second.do("fault", "wipe", fmt.Sprint(number(t, talker)%8))
	second.do("up")
	second.do("down")

	salvaged := newSite(t, first.binary)
	second.do("salvage", "--into", root+"/salvaged")
	salvaged.home = second.home
	salvaged.do("up", "--from", filepath.Join(root, "salvaged", talker, "job.archive"), "--kernels", "3", "--host-memory", "1GiB")
	same(t, "the job, salvaged", salvaged.start("attach", talker).ends(7), talk)

	third := newSite(t, first.binary)
	third.home = second.home
	restore := third.command("up", "--from", "-", "--host-memory", "1GiB")
	restore.Stdin = strings.NewReader(second.do("export", "-"))
	start(t, restore).ends(0)
	second.start("jobs").ends(125, "is down")
	same(t, "a backup of that", third.files(), files)
	third.do("up", "--kernels", "8")
	third.guest("await", "/motd")
	same(t, "the job, twice carried", third.start("attach", talker).ends(7), talk)
	same(t, "the other jobs", third.do("jobs", "--json"), "[]\n")

	f := newFleet(t, 3)
	founder := f.host(first.binary, 1, "--from", file)
	f.serve(first.binary, 0, 2)
	founder.says("the chip is ready")
	same(t, "a chip on many hosts", f.sites[2].files(), files)
	same(t, "its job", f.sites[0].start("attach", talker).ends(7), talk)
}

func TestARefusedArchiveLeavesNoChip(t *testing.T) {
	t.Parallel()
	s, dir := newSite(t, thisVersion(t)), t.TempDir()
	const good = "testdata/format-1.archive"
	whole, err := os.ReadFile(good)
	check(t, err)
	for words, data := range map[string][]byte{
		"is not an archive":     []byte("hello"),
		"damaged or incomplete": whole[:len(whole)-1],
		"needs a later release": bytes.Replace(whole, []byte("archive 1"), []byte("archive 99"), 1),
	} {
		check(t, os.WriteFile(dir+"/bad", data, 0o600))
		s.start("up", "--from", dir+"/bad").ends(125, words)
	}
	// This one is refused only once the new chip runs: no name can be so long.
	var unfit bytes.Buffer
	r, err := archive.NewReader(bytes.NewReader(whole))
	check(t, err)
	w, err := archive.NewWriter(&unfit, r.Header)
	check(t, err)
	check(t, errors.Join(w.Put(&archive.Entry{Path: []byte("/tmp/" + strings.Repeat("n", 256)), Mode: 0o100644}), w.Close()))
	check(t, os.WriteFile(dir+"/bad", unfit.Bytes(), 0o600))
	s.start("up", "--from", dir+"/bad", "--host-memory", "1GiB").ends(125, "filling the new chip", "ENAMETOOLONG")
	s.start("status").ends(125, "there is no chip")
	if left, _ := os.ReadDir(s.state); len(left) > 0 {
		t.Errorf("it has left %v", left)
	}
}

var record = flag.Bool("record", false, "write the sample archive of the present format, if there is none")

// The samples stand for what users have stored, and must never be written again.
func TestAnArchiveOfEveryFormatOpens(t *testing.T) {
	t.Parallel()
	for format := 1; format <= archive.Format; format++ {
		sample := fmt.Sprintf("testdata/format-%d", format)
		if _, err := os.Stat(sample + ".archive"); err != nil && *record && format == archive.Format {
			recordSample(t, sample)
		}
		want, err := os.ReadFile(sample + ".txt")
		check(t, err)
		s := newSite(t, thisVersion(t))
		s.do("up", "--from", sample+".archive", "--host-memory", "1GiB")
		same(t, sample, describeSample(s), string(want))
		collectSample(t, s)
	}
}

// recordSample makes one with every kind of record.
func recordSample(t *testing.T, sample string) {
	old := newChip(t, firstVersion(t))
	dir, data := newProject(t)
	old.detach("--dir", dir, "--mount", data+":/data", guest(t), "build")
	s := old.with(thirdVersion(t))
	s.do("upgrade", "--old", old.binary)
	buildInAbsence(s, dir, data)
	s = s.with(thisVersion(t))
	s.do("upgrade")
	s.guest("populate")
	s.detach(guest(t), "talk")
	s.do("export", sample+".archive")
	check(t, os.WriteFile(sample+".txt", []byte(describeSample(s)), 0o644))
}

func describeSample(s site) string { return without(s.files(), "/tmp/many/") }

func collectSample(t *testing.T, s site) {
	var jobs []message.Job
	check(t, json.Unmarshal([]byte(s.do("jobs", "--json")), &jobs))
	var commands []string
	for _, j := range jobs {
		commands = append(commands, j.Args[1])
		switch id := fmt.Sprint(j.ID); j.Args[1] {
		case "talk":
			same(t, "the output", s.start("attach", id).ends(7), talk)
		case "build", "build-later":
			dir, data := newProject(t)
			editOnHost(t, dir)
			s.start("attach", "--dir", dir, "--mount", data+":/data", id).ends(125, "built\n")
			checkBuilt(t, dir, data)
		}
	}
	slices.Sort(commands)
	same(t, "the jobs", strings.Join(commands, " "), "append build build-later talk")
}
