package upgrade_test

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/harness/need"
)

// newProject returns the folders that the guest's build expects.
func newProject(t *testing.T) (dir, data string) {
	dir = filepath.Join(t.TempDir(), "project")
	check(t, shell(`umask 022; mkdir -p "$0/tree/sub" "$0/becomes-file"; cd "$0"; touch was-empty; ln -s edited link
		for f in edited contested emptied removed removed-but-edited renamed script becomes-dir untouched tree/sub/f becomes-file/f; do printf given >$f; done
		find . -exec touch -hd @1500000000 {} +`, dir))
	t.Cleanup(func() { check(t, shell(`chmod -R u+w "$0"`, filepath.Dir(dir))) }) // or what jobs make could not be removed
	return dir, t.TempDir()
}

// editOnHost changes what the job changes too. One edit keeps the file's size.
func editOnHost(t *testing.T, dir string) {
	check(t, shell(`umask 022; cd "$0"; for f in contested removed-but-edited made-twice untouched; do printf HOSTS >$f; done`, dir))
}

// builtProject is the folder after the job's changes and those of editOnHost.
const builtProject = `becomes-dir drwxr-xr-x
becomes-dir/sub dr-xr-xr-x
becomes-dir/sub/file -rw-r--r-- inside
becomes-file -rw-r--r-- a file now
contested -rw-r--r-- the job's
contested.rookery-host -rw-r--r-- HOSTS
edited -rw-r--r-- the job's
emptied -rw-r--r--
link Lrwxrwxrwx new
made-twice -rw-r--r-- the job's
made-twice.rookery-host -rw-r--r-- HOSTS
moved -rw-r--r-- given
new -rw-r--r-- made by the job
new-too -rw-r--r-- made by the job
removed-but-edited.rookery-host -rw-r--r-- HOSTS
script -rwxr-xr-x given
sparse -rw-r--r-- island
untouched -rw-r--r-- HOSTS
was-empty -rw-r--r-- filled
`

func describeFolder(t *testing.T, dir string) (text string) {
	check(t, fs.WalkDir(os.DirFS(dir), ".", func(name string, e fs.DirEntry, err error) error {
		if err != nil || name == "." {
			return err
		}
		path := filepath.Join(dir, name)
		content, isNoLink := os.Readlink(path)
		if isNoLink != nil {
			data, _ := os.ReadFile(path)
			content = strings.Trim(string(data), "\x00")
		}
		info, err := e.Info()
		if err == nil {
			text += strings.TrimSpace(fmt.Sprint(name, " ", info.Mode(), " ", content)) + "\n"
		}
		return err
	}))
	return text
}

func checkBuilt(t *testing.T, dir, data string) {
	t.Helper()
	same(t, "the folder", without(describeFolder(t, dir), "log "), builtProject)
	same(t, "the mount", describeFolder(t, data), "out -rw-r--r-- in the mount\n")
	var made, sparse unix.Stat_t
	check(t, unix.Stat(dir+"/new", &made))
	check(t, unix.Stat(dir+"/sparse", &sparse))
	if made.Nlink != 2 || made.Mtim.Sec != 1e9 || sparse.Size != 2<<20 || sparse.Blocks*512 >= 1<<20 {
		t.Errorf("the links, the time or the holes are lost: %+v, %+v", made, sparse)
	}
	note := make([]byte, 4)
	if _, err := unix.Getxattr(dir+"/new", "user.note", note); err != unix.EOPNOTSUPP {
		same(t, "the attribute", string(note), "kept")
	}
}

func TestAJobOfTheFirstReleaseReachesItsFolders(t *testing.T) {
	t.Parallel()
	old := newChip(t, firstVersion(t))
	dir, data := newProject(t)
	calm, calmData := newProject(t)
	many := t.TempDir()
	builder := old.detach("--dir", dir, "--mount", data+":/data", guest(t), "build")
	undisturbed := old.detach("--dir", calm, "--mount", calmData+":/data", guest(t), "build")
	sprayer := old.detach("--dir", many, guest(t), "spray")
	before := describeFolder(t, dir)
	now := old.with(thisVersion(t))
	now.do("upgrade", "--old", old.binary)
	same(t, "the folder before attach", describeFolder(t, dir), before)

	editOnHost(t, dir)
	check(t, os.Rename(dir, dir+"-moved"))
	now.start("attach", builder).ends(125, "say where it is with --dir", "the chip keeps job")
	now.start("attach", "--dir", dir+"-moved", "--mount", data+":/typo", builder).ends(125, "no such folder")
	now.start("attach", "--dir", dir+"-moved", builder).ends(125, "built\n", "contested.rookery-host", "made-twice.rookery-host")
	checkBuilt(t, dir+"-moved", data)

	same(t, "what a job with no conflict says", now.start("attach", undisturbed).ends(0), "built\n")
	same(t, "its folder", without(describeFolder(t, calm), "untouched"), without(builtProject, "HOSTS"))

	for _, count := range []int{1, 1000} {
		doomed := now.start("attach", sprayer)
		await(t, "some files", func() bool { names, _ := os.ReadDir(many); return len(names) >= count })
		check(t, doomed.cmd.Process.Kill())
		_ = doomed.wait()
	}
	if strings.Contains(now.do("jobs"), "spray") { // unless the last client got there first
		same(t, "what the client after killed ones says", now.start("attach", sprayer).ends(0), "")
	}
	if got := describeFolder(t, many); strings.Count(got, "\n") != 3000 || !strings.Contains(got, "file-999 -rw-r--r-- 999\n") {
		t.Errorf("after killed clients the folder has %d names:\n%.500s", strings.Count(got, "\n"), got)
	}
}

// The first of several files in a directory cannot be put in place.
func TestAFailedCallOnACarriedFileIsNoConflict(t *testing.T) {
	t.Parallel()
	need.Programs(t, "strace")
	if err := exec.Command("strace", "-o", os.DevNull, "true").Run(); err != nil {
		t.Skip("strace does not work here: ", err)
	}
	old := newChip(t, firstVersion(t))
	dir, data := newProject(t)
	builder := old.detach("--dir", dir, "--mount", data+":/data", guest(t), "build")
	now := old.with(thisVersion(t))
	now.do("upgrade", "--old", old.binary)

	attach := now.with("strace").bare("-f", "-o", os.DevNull, "-P", "contested", "-e", "inject=%file:error=EIO", now.binary, "attach", "--state", now.state, builder)
	said, err := attach.CombinedOutput()
	if attach.ProcessState.ExitCode() != 125 || !strings.Contains(string(said), "contested could not be made (input/output error)") {
		t.Errorf("attach ends with %v: %s", err, said)
	}
	got := describeFolder(t, dir)
	if draft, _, _ := strings.Cut(got, "\n"); !strings.HasPrefix(draft, ".rookery-new-") || !strings.HasSuffix(draft, " the job's") ||
		!strings.Contains(got, "\ncontested -rw-r--r-- given\nedited -rw-r--r-- the job's\n") || strings.Contains(got, ".rookery-host") {
		t.Errorf("the folder has:\n%s", got)
	}
}

// buildInAbsence has two jobs of 0.3.0 or earlier change a live folder that is out of their chip's reach, and returns their ids.
func buildInAbsence(s site, dir, data string) (builder, appender string) {
	builder = s.detach("--dir", dir, "--mount", data+":/data", guest(s.t), "build-later")
	appender = s.detach("--dir", dir, guest(s.t), "append")
	s.loseFolders()
	s.guest("write", "/tmp/go", "")
	return builder, appender
}

// loseFolders puts all folders out of reach, once a job has fetched its own.
func (s site) loseFolders() {
	s.guest("await", "/tmp/fetched")
	s.do("down")
	check(s.t, os.RemoveAll(filepath.Join(s.state, "folders"))) // so that it does not find them again
	s.do("up")
}

func TestChangesThatALiveFolderMissedAreCarried(t *testing.T) {
	t.Parallel()
	old, reached := newChip(t, thirdVersion(t)), t.TempDir()
	dir, data := newProject(t)
	before := describeFolder(t, dir)
	builder, appender := buildInAbsence(old, dir, data)
	writer := old.detach("--dir", reached, guest(t), "write", "out", "live")
	now := old.with(thisVersion(t))
	now.do("upgrade")
	same(t, "the folder before attach", describeFolder(t, dir), before)
	same(t, "a folder that was in reach", describeFolder(t, reached), "out -rw-r--r-- live\n")
	check(t, os.RemoveAll(reached))
	now.do("attach", writer)

	editOnHost(t, dir)
	now.start("attach", builder).ends(125, "built\n", "contested.rookery-host")
	now.start("attach", appender).ends(125, "contested.rookery-host")
	checkBuilt(t, dir, data)
	log, err := os.ReadFile(dir + "/log")
	check(t, err)
	same(t, "what both jobs carried", string(log), "once")
}
