package upgrade_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"rookery/internal/storage/archive"
)

// remake gives a volume's name to a new one, which has a file f.
func (s site) remake(volume string) {
	s.do("volume remove", volume)
	s.do("exec", "--volume", volume+":/later", guest(s.t), "steps", "make /later/f")
}

func TestACarriedJobGetsNoLaterVolume(t *testing.T) {
	t.Parallel()
	s, file := newChip(t, thisVersion(t)), filepath.Join(t.TempDir(), "backup")
	s.detach("--name", "j", "--volume", "a:/a", "--volume", "b:/b", "--volume", "kept:/kept", guest(t), "steps", "make /kept/f")
	s.contents()
	for _, volume := range []string{"a", "b"} { // the second time, the job is a carried one
		s.remake(volume)
		s.do("export", file)
		s = s.restored(file)
		s.hasFile("j:/"+volume+"/f", "")
		s.hasFile("j:/kept/f", "/kept/f")
	}
}

func TestAJobWhoseVolumesAreRemovedIsUpgraded(t *testing.T) {
	t.Parallel()
	s := newChip(t, secondVersion(t))
	s.detach("--name", "j", "--volume", "gone:/job/gone", "--volume", "a:/job/a", "--volume", "b:/b",
		"--volume", "kept:/kept", guest(t), "steps", "make f", "make /kept/f")
	s.contents()
	s.do("volume remove", "gone")
	for _, volume := range []string{"a", "b"} {
		s.remake(volume)
	}
	s = s.with(thisVersion(t))
	s.do("upgrade")
	for _, file := range []string{"f", "/kept/f"} {
		s.hasFile("j:"+file, file)
	}
	for _, file := range []string{"a/f", "/b/f"} {
		s.hasFile("j:"+file, "")
	}
}

func TestExportFollowsLinks(t *testing.T) {
	t.Parallel()
	s, dir := newChip(t, thisVersion(t)), t.TempDir()
	isWhole := func(file string) {
		r, err := archive.NewReader(strings.NewReader(read(t, file)))
		check(t, err)
		check(t, r.CopyTo(new(archive.Inventory)))
	}
	check(t, shell(`cd "$0"; mkdir far; ln -s far/next backup; ln -s archive far/next; ln -s absent/archive lost; ln -s /proc/self/fd/1 stdout`, dir))
	s.do("export", dir+"/backup")
	isWhole(dir + "/far/archive")
	s.start("export", dir+"/lost").ends(125, "absent/archive")
	for _, named := range []bool{true, false} {
		out, err := os.CreateTemp(dir, "")
		check(t, err)
		defer out.Close()
		if !named {
			check(t, os.Remove(out.Name()))
		}
		export := s.command("export", dir+"/stdout")
		export.Stdout = out
		check(t, export.Run())
		isWhole(fmt.Sprint("/proc/self/fd/", out.Fd()))
	}
}
