package upgrade_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"rookery/internal/abi"
	"rookery/internal/storage/archive"
)

// An oddJob takes some of the guest's steps. Then `cp` gets each of its files, or finds none where the text is empty.
type oddJob struct {
	name, flags, steps string
	files              map[string]string
}

var oddJobs = []oddJob{
	{"linked", "--volume a:/job/build/cache", "make build/cache/f; mv build build-1; ln build-1 build",
		map[string]string{"build/cache/f": "build/cache/f", "build-1/cache/f": "build/cache/f"}},
	{"remade", "--volume b:/job/build/cache --volume c:/job/build/cache/in", "make build/cache/in/f; mv build old; make build/cache/new",
		map[string]string{"old/cache/in/f": "build/cache/in/f", "build/cache/new": "build/cache/new", "build/cache/in": "", "old/cache/new": ""}},
	{"folder", "--mount FOLDER:/job/src/lib", "make src/lib/out; mv src old; make src/lib/new", map[string]string{"src/lib/new": "src/lib/new"}},
	{"over-link", "--writable-root --volume d:/opt/d/cache", "make /opt/d/cache/f; rm /link; mv /opt/d /link",
		map[string]string{"/link/cache/f": "/opt/d/cache/f", "/link/given": "given", "/opt/d": "", "/root/cache": ""}},
	{"covered-link", "--writable-root --mount FOLDER:/linked/a", "make /linked/z", map[string]string{"/linked/z": "/linked/z"}},
	{"covered-link-too", "--writable-root --volume f:/linked/a", "make /linked/z", map[string]string{"/linked/z": "/linked/z", "/linked/y": "/linked/z"}},
	{"var", "--writable-root", "make /var/tmp/shared; mv /var /old; make /var/tmp/own",
		map[string]string{"/old/tmp/shared": "/var/tmp/shared", "/var/tmp/own": "/var/tmp/own", "/old/tmp/own": ""}},
	{"no-var", "--writable-root", "mv /var /old", map[string]string{"/var": "", "/old/lib/given": "given"}},
	{"volume-at-host", "--volume e:/host", "make f", map[string]string{"f": "f"}},
	{"host", "--writable-root", "make /host/x/f; make f", map[string]string{"f": "f"}},
	{"job", "--writable-root --dir FOLDER", "rm /job; make /job/f", nil},
	{"root", "--writable-root", "rm /root; ln opt /root", map[string]string{"/root/d/given": "given"}},
	{"fifo", "--writable-root", "rm /opt/d/given; mkfifo /opt/d/given", map[string]string{"/opt/d/given": ""}},
	{"no-proc", "", "umount /proc; make f", map[string]string{"f": "f"}},
}

// withOddJobs returns a chip on which they have finished.
func withOddJobs(t *testing.T, binary string) site {
	root, folder := t.TempDir(), t.TempDir()
	check(t, shell(`cd "$0"; ln -s root link; for d in opt/d root var/lib; do mkdir -p $d; printf given >$d/given; done; cp "$1" guest
		mkdir -p linked/a; echo >linked/a/f; ln linked/a/f linked/y; ln linked/a/f linked/z`, root, guest(t)))
	s := newChip(t, binary, "--image", root)
	for _, j := range oddJobs {
		flags := strings.Fields(strings.ReplaceAll(j.flags, "FOLDER", folder))
		s.detach(slices.Concat(flags, []string{"--name", j.name, "/guest", "steps"}, strings.Split(j.steps, ";"))...)
	}
	s.contents()
	return s
}

func (s site) hasFile(from, want string) {
	s.t.Helper()
	to := filepath.Join(s.t.TempDir(), "copy")
	if want == "" {
		s.start("cp", from, to).ends(125, "ENOENT")
		return
	}
	s.do("cp", from, to)
	same(s.t, from, read(s.t, to), want)
}

func (s site) hasOddJobs() {
	for _, j := range oddJobs {
		for file, want := range j.files {
			s.hasFile(j.name+":"+file, want)
		}
	}
	s.hasFile("job:/job.rookery/f", "/job/f")
	s.start("cp", "folder:old/lib/out", s.t.TempDir()).ends(125, "is a folder of the host's")
}

// restored stops a chip, and makes another with the same store from an archive. That must say some words.
func (s site) restored(file string, words ...string) site { return s.restoredWith(0, file, words...) }

func (s site) restoredWith(status int, file string, words ...string) site {
	s.do("down")
	next := newSite(s.t, s.binary)
	next.home = s.home
	next.start("up", "--from", file, "--host-memory", "1GiB").ends(status, words...)
	return next
}

func TestOddJobsGoThroughBackups(t *testing.T) {
	t.Parallel()
	s, file := withOddJobs(t, thisVersion(t)), filepath.Join(t.TempDir(), "backup")
	s.detach("--name", "deep", guest(t), "steps", "make f", "dig")
	s.start("export", file).ends(3, "/host.rookery", "/job.rookery", "too long")
	s = s.restored(file, "the volume e")
	s.hasOddJobs()
	s.hasFile("deep:f", "f")
	s.hasFile("host:/host.rookery/x/f", "/host/x/f")
	s.do("export", file)
	s.restored(file).hasOddJobs()
	newSite(t, s.binary).start("up", "--from", file, "--host-memory", "1GiB", "--image", t.TempDir()).ends(0, "the store lacks the image of job")
}

func TestOddJobsGoThroughAnUpgrade(t *testing.T) {
	t.Parallel()
	s := withOddJobs(t, secondVersion(t)).with(thisVersion(t))
	s.start("upgrade").ends(3, "/job.rookery", "/host is left out", "alone has the files")
	s.hasOddJobs()
}

func TestAJobWhoseFilesCannotBeMadeCostsNoOther(t *testing.T) {
	t.Parallel()
	s, file := newChip(t, thisVersion(t)), filepath.Join(t.TempDir(), "backup")
	s.detach("--name", "spoilt", guest(t), "steps", "make spoil-me", "make f")
	s.detach("--name", "sound", guest(t), "steps", "make f")
	r, err := archive.NewReader(strings.NewReader(s.do("export", "-")))
	check(t, err)
	var spoilt strings.Builder
	w, err := archive.NewWriter(&spoilt, r.Header)
	check(t, err)
	check(t, r.CopyTo(spoiler{w}))
	check(t, w.Close())
	check(t, os.WriteFile(file, []byte(spoilt.String()), 0o600))
	s = s.restoredWith(3, file, "its own files are left out")
	s.hasFile("sound:f", "f")
	s.start("cp", "spoilt:f", t.TempDir()).ends(125, "no files of it")
	s.do("attach", "spoilt")
}

// A spoiler moves a file to where none can be made.
type spoiler struct{ archive.Sink }

func (s spoiler) Put(record proto.Message) error {
	if e, isEntry := record.(*archive.Entry); isEntry && e.Type() == abi.S_IFREG && string(e.Path) == "job/spoil-me" {
		e.Path = []byte("proc/spoilt")
	}
	return s.Sink.Put(record)
}

func TestAChangingFileOfAJobIsNamed(t *testing.T) {
	t.Parallel()
	s := newChip(t, thisVersion(t))
	job := s.detach(guest(t), "leave-churner", "/job/db")
	await(t, "an export during which the file changes", func() bool {
		export := s.start("export", filepath.Join(t.TempDir(), "backup"))
		if export.wait() == nil { // the writer got no turn
			return false
		}
		export.ends(1, job+":/job/db changed")
		return true
	})
}

func TestAKernelFullOfJobsIsUpgraded(t *testing.T) {
	t.Parallel()
	s := newChip(t, secondVersion(t))
	s.detach("--via", "0", "--name", "first", "--volume", "v:/v", guest(t), "steps", "make f")
	s.fill(1)
	s = s.with(thisVersion(t))
	s.do("upgrade")
	s.hasFile("first:f", "f")
	if count := strings.Count(s.do("jobs", "--json"), `"finished"`); count != 256 {
		t.Errorf("%d jobs have been carried", count)
	}
}

func TestSalvagedJobsMakeTheirChangesOnce(t *testing.T) {
	t.Parallel()
	s, dir, saved := newChip(t, thirdVersion(t)), t.TempDir(), t.TempDir()
	var jobs []string
	for range 3 {
		jobs = append(jobs, s.detach("--dir", dir, guest(t), "append-later", "log", "once "))
	}
	s.loseFolders()
	s.guest("write", "/tmp/go", "")
	s.do("export", saved+"/backup")
	s = s.with(thisVersion(t)).restored(saved + "/backup")
	s.do("down")
	s.start("salvage", "--into", saved+"/first").ends(0, saved+"/first/jobs.archive")
	s = s.restored(saved + "/first/jobs.archive")
	s.do("attach", jobs[0])
	s.do("attach", jobs[1])
	s.do("down")
	s.do("salvage", "--into", saved+"/second")
	s.restored(filepath.Join(saved, "second", jobs[2], "job.archive")).do("attach", jobs[2])
	same(t, "the file", read(t, dir+"/log"), "once once once ")
}
