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

// Its /job is a folder of the host's, so it has no file system of its own. The paths to two of its volumes lead through other mounts.
func TestAJobWithNoFilesOfItsOwnGetsNoLaterVolumeInAnUpgrade(t *testing.T) {
	t.Parallel()
	for name, version := range map[string]func(*testing.T) string{"second": secondVersion, "third": thirdVersion} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			upgradeWithLaterVolumes(t, newChip(t, version(t)))
		})
	}
}

func TestAJobThatTheThirdReleaseHasImportedGetsNoLaterVolume(t *testing.T) {
	t.Parallel()
	s, file := newChip(t, thirdVersion(t)), filepath.Join(t.TempDir(), "backup")
	s.detach("--name", "j", "--dir", t.TempDir(), "--volume", "a:/a", "--volume", "kept:/kept", guest(t), "steps", "make /kept/f")
	s.contents()
	s.do("export", file)
	s = s.restored(file)
	s.remake("a")
	s = s.with(thisVersion(t))
	s.do("upgrade")
	s.hasFile("j:/a/f", "")
	s.hasFile("j:/kept/f", "/kept/f")
}

func upgradeWithLaterVolumes(t *testing.T, s site) {
	s.detach("--name", "j", "--dir", t.TempDir(), "--volume", "a:/a", "--volume", "kept:/kept", "--volume", "inner:/kept/inner",
		"--volume", "deep:/kept/deep", guest(t), "steps", "make /kept/f", "make /kept/deep/f")
	s.detach("--name", "own", "--volume", "kept:/kept", "--volume", "inner:/kept/inner", guest(t), "steps", "make f", "umount /proc")
	s.contents()
	for _, volume := range []string{"a", "inner"} {
		s.remake(volume)
	}
	s = s.with(thisVersion(t))
	s.do("upgrade")
	for _, file := range []string{"/kept/f", "/kept/deep/f"} {
		s.hasFile("j:"+file, file)
	}
	s.hasFile("own:/kept/f", "/kept/f")
	for _, file := range []string{"j:/a/f", "j:/kept/inner/f", "own:/kept/inner/f"} {
		s.hasFile(file, "")
	}
}

// The job has made files where those volumes were first. Of the removed ones, one has a successor, and one had another in it.
func TestAJobThatHasMovedItsRemovedVolumesIsCarried(t *testing.T) {
	t.Parallel()
	t.Run("second", func(t *testing.T) {
		t.Parallel()
		carryMovedVolumes(t, newChip(t, secondVersion(t)), func(s site) site {
			s = s.with(thisVersion(t))
			s.do("upgrade")
			return s
		})
	})
	t.Run("export", func(t *testing.T) {
		t.Parallel()
		carryMovedVolumes(t, newChip(t, thisVersion(t)), func(s site) site {
			file := filepath.Join(t.TempDir(), "backup")
			s.do("export", file)
			return s.restored(file)
		})
	})
}

func carryMovedVolumes(t *testing.T, s site, carry func(site) site) {
	s.detach("--name", "j", "--volume", "first:/first", "--volume", "a:/job/old/a", "--volume", "inner:/job/old/a/inner", "--volume", "gone:/job/old/gone",
		"--volume", "kept:/job/old/kept", guest(t), "steps", "make old/kept/f", "mv old new", "make old/a/inner/mine", "make old/gone/mine")
	s.contents()
	s.remake("a")
	for _, volume := range []string{"first", "gone"} {
		s.do("volume remove", volume)
	}
	s = carry(s)
	for _, file := range []string{"old/a/inner/mine", "old/gone/mine"} {
		s.hasFile("j:"+file, file)
	}
	s.hasFile("j:new/kept/f", "old/kept/f")
	for _, file := range []string{"new/a/f", "old/a/f"} {
		s.hasFile("j:"+file, "")
	}
}
