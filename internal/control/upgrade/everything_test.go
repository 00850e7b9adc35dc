package upgrade_test

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// A furnished chip has some of all that a chip stores, but for users and changes that a folder lacks, which have their own tests:
//
//   - files in /tmp, /var/tmp, /dev/shm and a /root that the chip's image hides;
//   - a volume with files, an owner and a quota, and one that no job has had;
//   - jobs with output, a status and a name; with files in /job, in the image's /root and in a writable root; with a user, a volume, a
//     folder and an image of their own; and with an image to save, whose base has no name.
type furnished struct {
	site
	// plain is an image that hides nothing.
	plain, folder string
}

func furnish(t *testing.T, binary string) furnished {
	images := t.TempDir()
	check(t, shell(`cd "$0"; mkdir -p plain/etc base/root base/etc folder tools/opt; echo set >base/root/.vimrc; echo base >base/etc/name
		cd tools/opt; mkdir -p tree/sub becomes-file one other; echo 1 >one/f; echo 2 >other/f
		for f in edited removed renamed script becomes-dir untouched tree/sub/f becomes-file/f; do echo given >$f; done
		find . -exec touch -d @1500000000 {} +; cp -a "$0/tools" "$0/nameless"; echo own >"$0/nameless/opt/only-here"`, images))
	f := furnished{newChip(t, binary, "--image", images+"/base"), images + "/plain", images + "/folder"}
	f.do("exec", "--image", f.plain, guest(t), "populate")
	f.volume("create", "used", "--quota", "1GiB")
	f.volume("create", "unused", "--quota", "2GiB")
	for _, job := range [][]string{
		{"talker", guest(t), "talk"},
		{"plain", guest(t), "leave", "/job", "/root"},
		{"user", "--user", "1000:50", "--volume", "used:/job/ws", guest(t), "leave", "/job", "/job/ws"},
		{"idle", "--user", "1000", guest(t), "nothing"},
		{"folder", "--dir", f.folder, guest(t), "leave", "/root"},
		{"writable", "--image", images + "/tools", "--writable-root", "--mount", f.folder + ":/opt/host:ro", guest(t), "rework-image"},
		{"saver", "--image", images + "/nameless", "--save-image", "saved", guest(t), "rework-image"},
	} {
		f.detach(append([]string{"--name"}, job...)...)
	}
	f.contents()
	check(t, os.RemoveAll(images+"/nameless"))
	return f
}

func (s site) volume(command string, args ...string) string {
	s.t.Helper()
	return s.do("volume "+command, args...)
}

func (f furnished) in(s site) furnished {
	s.home = f.home
	f.site = s
	return f
}

// sharedFiles describes all that belongs to no job.
func (f furnished) sharedFiles() string {
	files := f.do("exec", "--image", f.plain, "--volume", "used:/ws", guest(f.t), "describe", "/root", "/tmp", "/var/tmp", "/dev/shm", "/ws")
	return files + f.volume("list")
}

// jobFiles describes what `cp` gives.
func (f furnished) jobFiles() string {
	var all strings.Builder
	for _, from := range []string{
		"plain:left", "plain:/root/left", "plain:/root/.vimrc", "plain:/etc", "plain:/var/tmp/cache", "user:left", "user:ws/left", "idle:/job", "folder:/root/left",
		"writable:/new/left", "writable:/opt/one", "writable:/opt/edited", "writable:/root/left", "saver:/opt", "saver:/new/left",
	} {
		into := f.t.TempDir()
		f.do("cp", from, into)
		check(f.t, filepath.WalkDir(into, func(path string, e fs.DirEntry, err error) error {
			if err != nil || path == into {
				return err
			}
			info, err := e.Info()
			if fmt.Fprint(&all, from, " ", path[len(into):], " ", info.Mode()); info.Mode().IsRegular() {
				fmt.Fprintf(&all, " %d %.8x", info.ModTime().UnixNano(), sha256.Sum256([]byte(read(f.t, path))))
			}
			target, _ := os.Readlink(path)
			fmt.Fprintln(&all, "", target)
			return err
		}))
	}
	f.start("cp", "writable:/opt/tree", f.t.TempDir()).ends(125, "ENOENT")
	return all.String()
}

func (f furnished) everything() string {
	var jobs string // which may come to have other kernels
	for line := range strings.Lines(f.do("jobs", "--json")) {
		jobs += without(line, `"kernel"`)
	}
	return f.sharedFiles() + f.jobFiles() + jobs
}

func (f furnished) prune() {
	for range 2 {
		start(f.t, f.bare("image", "prune")).ends(0)
	}
}

// useSharedFiles checks what no listing shows.
func (f furnished) useSharedFiles() {
	top := f.do("exec", "--user", "1234", "--volume", "unused:/ws", guest(f.t), "describe", "/ws")
	if !strings.Contains(top, " 1234:1234 ") {
		f.t.Errorf("the first job of a volume does not own it: %s", top)
	}
}

// useUp is useSharedFiles, and collects the jobs.
func (f furnished) useUp() {
	t := f.t
	f.useSharedFiles()
	given := filepath.Join(t.TempDir(), "given")
	check(t, os.WriteFile(given, []byte("by the host"), 0o600))
	f.do("cp", given, "idle:")
	f.do("cp", "idle:given", given+"-back")
	same(t, "a file that was copied in", read(t, given+"-back"), "by the host")
	f.start("cp", given, "folder:").ends(125, "is a folder of the host's")
	f.start("cp", given, "saver:/opt").ends(125, "cannot be changed")
	f.start("exec", "--in", "plain", "true").ends(125, "has ended")

	same(t, "the output", f.start("attach", "talker").ends(7), talk)
	for _, job := range []string{"plain", "user", "idle", "folder", "writable", "saver"} {
		f.do("attach", job)
	}
	same(t, "the jobs that are left", f.do("jobs", "--json"), "[]\n")
	saved := f.do("exec", "--image", "saved", guest(t), "describe", "/opt")
	if !strings.Contains(saved, "only-here") || !strings.Contains(saved, "moved") || strings.Contains(saved, "removed") {
		t.Errorf("the saved image has:\n%s", saved)
	}
	f.volume("remove", "used")
}

func TestEverythingGoesThroughBackups(t *testing.T) {
	t.Parallel()
	f, file := furnish(t, thisVersion(t)), filepath.Join(t.TempDir(), "backup")
	want := f.everything()
	first := f
	for round, kernels := range []string{"4", "3"} {
		f.do("export", file)
		if same(t, "the chip that was exported", f.everything(), want); round == 0 {
			first.useSharedFiles()
		}
		f.do("down")
		next := f.in(newSite(t, f.binary))
		next.do("up", "--from", file, "--kernels", kernels, "--host-memory", "1GiB")
		check(t, os.RemoveAll(f.state))
		f = next
		f.prune()
		same(t, "the new chip", f.everything(), want)
	}
	f.useUp()
}

func TestEverythingGoesThroughUpgrades(t *testing.T) {
	t.Parallel()
	f := furnish(t, secondVersion(t))
	want := strings.Replace(f.everything(), "used    4.6 MiB", "used    4.7 MiB", 1) // that release counts no block for a file's second name
	for _, name := range []string{"notes.txt", "reports/result"} {
		check(t, shell(`mkdir -p "$(dirname "$0")"; echo "the operator's" >"$0"`, filepath.Join(f.state, name)))
	}
	for round, binary := range []string{otherVersion(t), thisVersion(t)} {
		if round == 1 {
			f.do("down")
		}
		f.site = f.with(binary)
		f.do("upgrade")
		check(t, os.RemoveAll(f.state+"/previous"))
		f.prune()
		f.do("up")
		same(t, "the new chip", f.everything(), want)
		same(t, "the operator's files", read(t, f.state+"/notes.txt")+read(t, f.state+"/reports/result"), "the operator's\nthe operator's\n")
	}
	f.useUp()
}

func TestTheSecondReleasesArchiveOpens(t *testing.T) {
	t.Parallel()
	old, file := newChip(t, secondVersion(t)), filepath.Join(t.TempDir(), "backup")
	tools := t.TempDir()
	check(t, os.WriteFile(tools+"/given", []byte("of the base"), 0o644))
	old.guest("populate")
	old.do("exec", "--user", "1000", "--volume", "ws:/ws", guest(t), "leave", "/ws")
	talker, saver := old.detach(guest(t), "talk"), old.detach("--image", tools, "--save-image", "saved", guest(t), "write", "/added", "")
	describe := func(s site) string {
		return s.contents() + s.do("exec", "--volume", "ws:/ws", guest(t), "describe", "/ws")
	}
	want := describe(old)
	old.do("export", file)
	old.do("down")

	now := newSite(t, thisVersion(t))
	now.home = old.home
	now.do("up", "--from", file, "--host-memory", "1GiB")
	check(t, os.RemoveAll(old.state))
	furnished{site: now}.prune()
	same(t, "the chip", describe(now), want)
	now.start("cp", talker+":result", t.TempDir()).ends(125, "came from an archive that has no files of it")
	same(t, "the output", now.start("attach", talker).ends(7), talk)
	now.do("attach", saver)
	now.do("exec", "--image", "saved", guest(t), "extents", "/given")
	now.do("exec", "--image", "saved", guest(t), "extents", "/added")
}

func TestSharedFilesGoThroughGiveUps(t *testing.T) {
	t.Parallel()
	f := furnish(t, thisVersion(t))
	sharedFiles := func() string {
		return strings.ReplaceAll(f.sharedFiles(), "size=10000 sparse=true", "size=10000 sparse=false")
	} // zeros become a hole
	want := sharedFiles()
	check(t, os.WriteFile(f.state+"/notes.txt", []byte("the operator's"), 0o600))
	for round := range 2 {
		f.loseDisks()
		saved := filepath.Join(t.TempDir(), "saved")
		f.do("give-up", "--into", saved, "--yes")
		if results, _ := filepath.Glob(saved + "/*/left/inner/result"); round == 0 && len(results) != 2 {
			t.Errorf("of the jobs' own files it has saved %q", results)
		}
		check(t, os.RemoveAll(f.state+"/given-up"))
		f.prune()
		same(t, "the new chip", sharedFiles(), want)
		same(t, "the operator's file", read(t, f.state+"/notes.txt"), "the operator's")
	}
	f.useSharedFiles()
}

// loseDisks stops a chip of three kernels, and leaves it one disk. It returns the folder that has the others.
func (s site) loseDisks() (away string) {
	s.do("down")
	away = s.t.TempDir()
	check(s.t, shell(`mv "$0/instances/1" "$0/instances/2" "$1"`, s.state, away))
	return away
}

func TestAnImageThatHidesTheArchivesRootIsNamed(t *testing.T) {
	t.Parallel()
	s, images := newSite(t, thisVersion(t)), t.TempDir()
	check(t, shell(`mkdir -p "$0/hiding/root" "$0/plain/etc"; echo >"$0/hiding/root/own"`, images))
	s.start("up", "--from", "testdata/format-1.archive", "--host-memory", "1GiB", "--image", images+"/hiding").ends(0, "only a job with another --image")
	s.do("exec", "--image", images+"/plain", guest(t), "extents", "/root/plain")
}

// The sample stands for what users have stored, and must never be written again. Its store is gone, and with it the job's image.
func TestAnArchiveWithJobViewsOpens(t *testing.T) {
	t.Parallel()
	s, dir := newSite(t, thisVersion(t)), t.TempDir()
	s.start("up", "--from", "testdata/job-views.archive", "--host-memory", "1GiB").ends(0, "the store lacks the image of job")
	for from, want := range map[string]string{"own:left/inner/result": "of /job", "own:/ws/left/link": "", "own:/new/left/inner/result": "of /new"} {
		if s.do("cp", from, dir); want != "" {
			same(t, from, read(t, dir+"/result"), want)
		}
	}
	s.start("attach", "--dir", dir, "second").ends(0) // the first has made its changes
	if _, err := os.Stat(dir + "/log"); err == nil {
		t.Error("changes have been made again")
	}
}
