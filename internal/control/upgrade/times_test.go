package upgrade_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestASalvageHasTheTimesThatAStatWouldCollect(t *testing.T) {
	t.Parallel()
	s, saved := newChip(t, thisVersion(t)), filepath.Join(t.TempDir(), "saved")
	s.do("exec", "--via", "0", guest(t), "leave", "/tmp")
	for _, kernel := range []string{"1", "2"} {
		s.do("exec", "--via", kernel, guest(t), "store", "/tmp/left/large")
		s.do("exec", "--via", kernel, guest(t), "write", "/tmp/left/inner/by-"+kernel, "")
		s.do("exec", "--via", kernel, guest(t), "write", "/var/tmp/by-"+kernel, "")
	}
	s.do("down")
	s.do("salvage", "--into", saved)
	s.do("up")
	next := newSite(t, s.binary)
	next.do("up", "--from", saved+"/chip.archive", "--host-memory", "1GiB")
	describe := func(s site) string { return s.guest("describe", "/tmp", "/var/tmp") }
	same(t, "the salvaged files", describe(next), describe(s))
}

func TestWhatACarriedJobUsedIsFoundUnderTheHostsNames(t *testing.T) {
	t.Parallel()
	old, dir := newChip(t, thirdVersion(t)), t.TempDir()
	check(t, shell(`cd "$0"; mkdir src; for f in config config.new src/main.c replaced; do echo "given as $f" >$f; done`, dir))
	job := old.detach("--dir", dir, guest(t), "rename-later")
	old.loseFolders()
	check(t, shell(`cd "$0"; echo newer >src/main.c; echo newer >draft; mv draft replaced`, dir))
	old.guest("write", "/tmp/go", "")
	now := old.with(thisVersion(t))
	now.do("upgrade")
	check(t, os.WriteFile(dir+"/replaced", []byte("and a later change"), 0o644))
	if said := now.start("attach", job).ends(125, `/src/main.c" was changed`); strings.Contains(said, "config") {
		t.Errorf("attach speaks of a file that the host has left alone: %s", said)
	} else if hasBirthTimes(dir) && !strings.Contains(said, `/replaced" was changed`) {
		t.Errorf("a later change has hidden that a file was replaced: %s", said)
	}
}

func hasBirthTimes(dir string) bool { return shell(`[ "$(stat -c %W "$0")" != 0 ]`, dir) == nil }
