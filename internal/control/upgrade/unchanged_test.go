package upgrade_test

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"rookery/internal/control/backup"
	"rookery/internal/control/chip"
	"rookery/internal/control/chip/statedir"
	"rookery/internal/kernel/job/message"
)

// A removingSource removes a volume as soon as the export has listed it.
type removingSource struct {
	backup.Source
	remove func()
}

func (s *removingSource) Volumes(ctx context.Context) ([]message.Volume, error) {
	volumes, err := s.Source.Volumes(ctx)
	if remove := s.remove; remove != nil {
		s.remove = nil
		remove()
	}
	return volumes, err
}

func TestAnExportBringsNoVolumeBack(t *testing.T) {
	t.Parallel()
	s := newChip(t, thisVersion(t))
	s.do("exec", "--volume", "doomed:/a", "--volume", "kept:/b", "true")
	c, err := chip.Open(s.state)
	check(t, err)
	e := backup.Exporter{Source: &removingSource{backup.ThisRelease(c), func() { s.volume("remove", "doomed") }}}
	_, err = e.Export(t.Context(), io.Discard)
	check(t, err)
	if list := s.volume("list"); strings.Contains(list, "doomed") || !strings.Contains(list, "kept") {
		t.Errorf("the volumes are:\n%s", list)
	}
}

// slowExport returns once an export has begun to write, and its result lets that end.
func (s site) slowExport() (finish func()) {
	cmd := s.command("export", "-")
	out, err := cmd.StdoutPipe()
	check(s.t, err)
	check(s.t, cmd.Start())
	_, err = out.Read(make([]byte, 1))
	check(s.t, err)
	return func() {
		_, err := io.Copy(io.Discard, out)
		check(s.t, err)
		check(s.t, cmd.Wait())
	}
}

func TestAnExportStopsOnlyAChipThatNobodyElseUses(t *testing.T) {
	t.Parallel()
	s := newChip(t, thisVersion(t))
	s.guest("noise", "/tmp/noise", "6") // more than a pipe and the buffers of an export hold

	s.do("down")
	first := s.slowExport()
	second := s.start("export", filepath.Join(t.TempDir(), "backup")).says("waiting for jobs")
	first()
	second.ends(0)
	s.start("jobs").ends(125, "is down")

	finish := s.slowExport()
	s.do("up")
	finish()
	s.do("jobs")

	s.do("down")
	finish = s.slowExport()
	waiter := s.start("exec", guest(t), "sleep").says("asleep")
	finish()
	s.do("kill", "--all")
	waiter.ends(143)
}

func TestAnArchiveWithChangedFilesReplacesNoOther(t *testing.T) {
	t.Parallel()
	s, file := newChip(t, thisVersion(t)), filepath.Join(t.TempDir(), "backup")
	s.do("export", file)
	good := read(t, file)
	s.guest("leave-churner", "/tmp/churning")
	await(t, "an export during which the file changes", func() bool {
		export := s.start("export", file)
		if export.wait() == nil { // the writer got no turn
			good = read(t, file)
			return false
		}
		export.ends(1, "/tmp/churning changed", file+".changed")
		return true
	})
	if read(t, file) != good {
		t.Error("the last good archive has been replaced")
	}
	newSite(t, s.binary).do("up", "--from", file+".changed", "--host-memory", "1GiB")
}

func TestCarriedChangesAreMadeOnce(t *testing.T) {
	t.Parallel()
	for name, binary := range map[string]func(*testing.T) string{"second release": secondVersion, "third release": thirdVersion} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, dir, file := newChip(t, binary(t)), t.TempDir(), filepath.Join(t.TempDir(), "backup")
			var jobs []string
			for range 4 {
				jobs = append(jobs, s.detach("--dir", dir, guest(t), "append-later", "log", "once "))
			}
			s.loseFolders()
			s.guest("write", "/tmp/go", "")
			carry := func() {
				s.do("export", file)
				s.do("down")
				next := newSite(t, s.binary)
				next.home = s.home
				s = next
				s.do("up", "--from", file, "--host-memory", "1GiB")
			}
			carry()
			s.do("attach", jobs[0])
			same(t, "the file", read(t, dir+"/log"), "once once once once ")
			s = s.with(thisVersion(t))
			s.do("upgrade")
			carry()
			check(t, os.Rename(dir, dir+"-moved"))
			attach := func(job string) *process { return s.start("attach", "--dir", dir+"-moved", job) }
			attach(jobs[1]).ends(0)
			same(t, "the file, after another job", read(t, dir+"-moved/log"), "once once once once ")
			allEnd(0, []*process{attach(jobs[2]), attach(jobs[3])})
			same(t, "the folder", describeFolder(t, dir+"-moved"), "log -rw-r--r-- once once once once\n")
		})
	}
}

func TestAnUpgradeRemovesNoFileOfTheOperators(t *testing.T) {
	t.Parallel()
	old := newChip(t, otherVersion(t))
	now := old.with(thisVersion(t))
	now.do("upgrade")
	notes := filepath.Join(old.state, "previous", "notes.txt") // as release 0.2.0 leaves it
	check(t, os.WriteFile(notes, nil, 0o600))
	old.start("upgrade").ends(125, notes)
	check(t, os.Rename(notes, old.state+"/notes.txt"))
	old.do("upgrade")
	names, err := os.ReadDir(old.state)
	check(t, err)
	for _, e := range names {
		if name := e.Name(); chip.IsChips(name) == (name == "previous" || name == "notes.txt" || name == statedir.LockFile) {
			t.Errorf("whether %s is the chip's is misjudged", name)
		}
	}
}

// The folder is as a give-up leaves it that is killed before it has replaced the chip.
func TestAnOldSalvageReplacesNoChipThatHasGoneOn(t *testing.T) {
	t.Parallel()
	s, saved := newChip(t, thisVersion(t)), filepath.Join(t.TempDir(), "saved")
	s.guest("write", "/root/data", "monday")
	away := s.loseDisks()
	check(t, os.MkdirAll(s.state+"/upgrade/in-the-way", 0o700))
	s.start("give-up", "--into", saved, "--yes").ends(125, "is in the way")
	if _, err := os.Stat(s.state + "/given-up"); err == nil {
		t.Fatal("the old chip has been set aside, and there is no new one")
	}
	s.do("down")
	check(t, shell(`rm -r "$0/upgrade"; rm -rf "$0/instances/1" "$0/instances/2"; mv "$1"/* "$0/instances"`, s.state, away))
	s.do("up")
	s.guest("write", "/root/data", "friday")
	s.start("give-up", "--into", saved).ends(125, "no kernel is lost")
	same(t, "the file", s.do("exec", "cat", "/root/data"), "friday")

	s.loseDisks()
	s.do("give-up", "--into", saved, "--yes")
	same(t, "the file, after another loss", s.do("exec", "cat", "/root/data"), "friday")
	if _, err := os.Stat(saved + "/earlier-give-ups/1/chip.archive"); err != nil {
		t.Errorf("the first salvage is not kept: %v", err)
	}
}

func TestACarriedJobIsBoundedByTheDisk(t *testing.T) {
	t.Parallel()
	const mebibytes = 96
	first, file := newChip(t, thisVersion(t)), filepath.Join(t.TempDir(), "backup")
	first.detach("--save-image", "saved", guest(t), "noise", "/noise", strconv.Itoa(mebibytes))
	first.do("export", file)
	first.do("down")
	s := newSite(t, first.binary)
	s.home = first.home
	s.do("up", "--from", file, "--host-memory", "256MiB")
	s.do("down")
	s.do("up")
	pids := regexp.MustCompile(`"pid": (\d+)`).FindAllStringSubmatch(s.do("status", "--json"), -1)
	if len(pids) == 0 {
		t.Fatal("the status has no pid")
	}
	for _, pid := range pids {
		kibibytes := regexp.MustCompile(`RssAnon:\s*(\d+)`).FindStringSubmatch(read(t, "/proc/"+pid[1]+"/status"))[1]
		if number(t, kibibytes)>>10 >= mebibytes {
			t.Errorf("an idle instance has %s KiB", kibibytes)
		}
	}
}
