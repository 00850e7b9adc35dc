package client

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func shell(t *testing.T, dir, script string) {
	t.Helper()
	cmd := exec.Command("sh", "-ec", "umask 022; "+script)
	cmd.Dir = dir
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", script, err, out)
	}
}

// listing writes a folder as "dir/ file=text link->target".
func listing(t *testing.T, top string) string {
	var words []string
	check(t, filepath.WalkDir(top, func(path string, d fs.DirEntry, err error) error {
		name := strings.TrimPrefix(path, top+"/")
		if target, err := os.Readlink(path); err == nil {
			words = append(words, name+"->"+target)
		} else if text, err := os.ReadFile(path); err == nil {
			words = append(words, name+"="+strings.TrimSpace(string(text)))
		} else if path != top {
			words = append(words, name+"/")
		}
		return err
	}))
	return strings.Join(words, " ")
}

const jobTime = 1_500_000_000_123_456_789

// stageAll stages changes that are written like a listing, with "-name" for a removal.
func stageAll(t *testing.T, st *staging, changes string) {
	for word := range strings.FieldsSeq(changes) {
		c := message.Change{Mtime: jobTime}
		name, text, isFile := strings.Cut(word, "=")
		link, target, isLink := strings.Cut(word, "->")
		switch {
		case isFile:
			c.Path, c.Mode, c.Size = name, image.Regular|0o644, int64(len(text))
		case isLink:
			c.Path, c.Mode, c.Target = link, image.Symlink|0o777, target
		case word[0] == '-':
			c.Path = word[1:]
		default:
			c.Path, c.Mode = strings.TrimSuffix(word, "/"), image.Dir|0o755
		}
		check(t, st.add(c))
		if isFile {
			check(t, st.write(message.Data{Bytes: []byte(text)}))
		}
	}
}

// install copies back one folder that holds nothing of Rookery's.
func (st *staging) install(base *image.Tree) (notes []string, err error) {
	in, err := newInstaller(st, base, newLimits(nil, nil))
	if err != nil {
		return nil, err
	}
	installAll([]*installer{in})
	return in.notes, errors.Join(in.failures...)
}

// takeIn makes a folder by a script, beside another called outside.
func takeIn(t *testing.T, script string) (dir string, disk *store.Disk, base *image.Tree) {
	root := t.TempDir()
	shell(t, root, "mkdir job outside; echo secret >outside/f; cd job; "+script)
	s, err := store.Open(root + "/store")
	check(t, err)
	h, err := s.TakeIn(root + "/job")
	check(t, err)
	disk = s.Disk()
	return root + "/job", disk, disk.Tree(h)
}

func TestCopyBack(t *testing.T) {
	for _, c := range []struct {
		name, before, meanwhile, job, want string
		conflicts                          int
	}{
		{"create", ":", ":", "a=1 d/ d/e/ d/e/b=2 l->a", "a=1 d/ d/e/ d/e/b=2 l->a", 0},
		{"change", "echo 0 >a; ln -s x l; echo 0 >b", ":", "a=1 l->y", "a=1 b=0 l->y", 0},
		{"remove", "mkdir -p d/e; echo 0 >d/e/a; echo 0 >b", ":", "-d", "b=0", 0},
		{"file to directory", "echo 0 >a", ":", "a/ a/b=1", "a/ a/b=1", 0},
		{"directory to file", "mkdir -p a/b; echo 0 >a/b/c", ":", "a=1", "a=1", 0},
		{"both change", "echo 0 >a", "echo 2 >a", "a=1", "a=2 a.rookery=1", 1},
		{"both change, and the host hides it", "echo 0 >a; touch -d @5 a", "echo 2 >a; touch -d @5 a", "a=1", "a=2 a.rookery=1", 1},
		{"both create", ":", "echo 2 >a; echo 3 >a.rookery", "a=1", "a=2 a.rookery=3 a.rookery-2=1", 1},
		{"both create the same", ":", "printf 1 >a", "a=1", "a=1", 0},
		{"both make a directory", ":", "mkdir d; echo 2 >d/b", "d/ d/a=1", "d/ d/a=1 d/b=2", 0},
		{"the job removes what the host changes", "echo 0 >a", "echo 2 >a", "-a", "a=2", 1},
		{"the job removes where the host adds", "mkdir d; echo 0 >d/a", "echo 2 >d/b", "-d", "d/ d/b=2", 1},
		{"the host removes what the job changes", "mkdir d; echo 0 >d/a", "rm -r d", "d/a=1", "d/ d/a=1", 0},
		{"both remove", "mkdir d; echo 0 >d/a", "rm -r d", "-d", "", 0},
		{"a file where the host has filled a directory", "mkdir a", "echo 2 >a/b", "a=1", "a/ a/b=2 a.rookery=1", 2},
		{"the job turns a link into a directory", "ln -s ../outside d", ":", "d/ d/f=1", "d/ d/f=1", 0},
		{"the job turns a link into a file", "ln -s ../outside/f l", ":", "l=1", "l=1", 0},
		{"the host turns a directory into a link", "mkdir d; echo 0 >d/f", "rm -r d; ln -s ../outside d", "d/f=1", "d->../outside d.rookery/ d.rookery/f=1", 1},
		{"a removal through the host's new link", "mkdir d; cp -p ../outside/f d", "rm -r d; ln -s ../outside d", "-d/f", "d->../outside", 0},
		{"a write through the job's own link", ":", ":", "d->../outside d/f=1", "d->../outside d.rookery/ d.rookery/f=1", 1},
	} {
		t.Run(c.name, func(t *testing.T) {
			dir, disk, base := takeIn(t, c.before)
			shell(t, dir, c.meanwhile)
			st, err := newStaging(dir, disk)
			check(t, err)
			stageAll(t, st, c.job)
			check(t, st.sync())
			notes, err := st.install(base)
			check(t, err)
			if got := listing(t, dir); got != c.want || len(notes) != c.conflicts {
				t.Errorf("got %q with notes %q, want %q with %d", got, notes, c.want, c.conflicts)
			}
			if got := listing(t, filepath.Dir(dir)+"/outside"); got != "f=secret" {
				t.Errorf("outside the folder there is now %q", got)
			}
		})
	}
}

func TestCopyBackKeepsModesTimesAndLinks(t *testing.T) {
	dir, disk, base := takeIn(t, "echo moved >old")
	old, _ := base.Find("old")
	st, err := newStaging(dir, disk)
	check(t, err)
	for _, c := range []message.Change{
		{Path: "", Mode: image.Dir | 0o755},
		{Path: "d", Mode: image.Dir | 0o550},
		{Path: "d/new", Mode: image.Regular | 0o4751, Size: 6, Content: base.Content(old)},
		{Path: "d/same", Mode: image.Regular | 0o4751, Size: 6, Link: "d/new"},
		{Path: "hole\xff", Mode: image.Regular | 0o200, Size: 1 << 30},
	} {
		c.Mtime = jobTime
		check(t, st.add(c))
	}
	check(t, st.sync())
	_, err = st.install(base)
	check(t, err)
	defer os.Chmod(dir+"/d", 0o700)
	for name, want := range map[string]string{".": "drwxr-xr-x", "d": "dr-xr-x---", "d/new": "-rwxr-x--x 6", "hole\xff": "--w------- 1073741824"} {
		info, err := os.Stat(dir + "/" + name)
		check(t, err)
		if got := fmt.Sprint(info.Mode(), " ", info.Size()); !strings.HasPrefix(got, want) || info.ModTime().UnixNano() != jobTime {
			t.Errorf("%s is %s of %v, want %s", name, got, info.ModTime(), want)
		}
	}
	shell(t, dir, "test d/new -ef d/same; cmp old d/new")
}

func TestNamesThatLeaveTheFolderAreRefused(t *testing.T) {
	dir, disk, _ := takeIn(t, ":")
	st, err := newStaging(dir, disk)
	check(t, err)
	for _, path := range []string{"../outside/f", "/etc/passwd", "a/../../b", "a//b", ".", ""} {
		if st.add(message.Change{Path: path, Mode: image.Regular}) == nil {
			t.Errorf("%q was accepted", path)
		}
	}
	st.discard()
	if got := listing(t, dir); got != "" {
		t.Errorf("a copy that was given up left %q", got)
	}
}

// The change comes after the installer has looked, and keeps the file's size and time.
func TestALateChangeIsPutBack(t *testing.T) {
	for _, change := range []string{"echo 2 >a", "echo 2 >b; mv b a"} {
		dir, _, _ := takeIn(t, "echo 0 >a; touch -d @5 a; echo 1 >staged")
		f, err := os.Open(dir)
		check(t, err)
		defer f.Close()
		in, fd := &installer{staging: &staging{dir: stagingPrefix}}, int(f.Fd())
		taken, err := look(fd, "a", true)
		check(t, err)
		shell(t, dir, change+"; touch -d @5 a")
		if swapped, err := in.swap(dir+"/staged", fd, "a", taken); swapped || err != nil || listing(t, dir) != "a=2 staged=1" {
			t.Errorf("%s: swapped: %v, %v, leaving %q", change, swapped, err, listing(t, dir))
		}
		if gone, err := in.unlink(fd, "a", taken); gone || err != nil || listing(t, dir) != "a=2 staged=1" {
			t.Errorf("%s: removed: %v, %v, leaving %q", change, gone, err, listing(t, dir))
		}
	}
}

func TestAFileThatTheHostIsAboutToWriteIsKept(t *testing.T) {
	for job, want := range map[string]string{"-a": "a=2", "a=1": "a=2 a.rookery=1", "a/": "a=2 a.rookery/"} {
		dir, disk, base := takeIn(t, "echo 0 >a")
		writer, err := os.OpenFile(dir+"/a", os.O_WRONLY, 0)
		check(t, err)
		defer writer.Close()
		st, err := newStaging(dir, disk)
		check(t, err)
		stageAll(t, st, job)
		check(t, st.sync())
		notes, err := st.install(base)
		check(t, err)
		_, err = writer.WriteString("2")
		check(t, err)
		if got := listing(t, dir); got != want || len(notes) != 1 {
			t.Errorf("after %s there is %q with notes %q, want %q with one", job, got, notes, want)
		}
	}
}

func TestADirectoryKeepsATimeOfZero(t *testing.T) {
	dir, disk, base := takeIn(t, ":")
	st, err := newStaging(dir, disk)
	check(t, err)
	check(t, st.add(message.Change{Path: "d", Mode: image.Dir | 0o755}))
	_, err = st.install(base)
	check(t, err)
	info, err := os.Stat(dir + "/d")
	if check(t, err); info.ModTime().UnixNano() != 0 {
		t.Errorf("its time is %v", info.ModTime())
	}
}

// An earlier client of the job was killed when it had done as much.
func TestADirectoryThatIsReplacedAlreadyIsNoConflict(t *testing.T) {
	dir, disk, base := takeIn(t, "mkdir a; echo 0 >a/b")
	shell(t, dir, "rm -r a; printf 1 >a")
	st, err := newStaging(dir, disk)
	check(t, err)
	stageAll(t, st, "-a/b a=1")
	check(t, st.sync())
	notes, err := st.install(base)
	if got := listing(t, dir); got != "a=1" || len(notes) > 0 || err != nil {
		t.Errorf("got %q with notes %q and %v", got, notes, err)
	}
}

// Every file system refuses a link to what is not there. Some refuse them all.
func TestAHardLinkThatIsRefusedBecomesACopy(t *testing.T) {
	dir, disk, base := takeIn(t, ":")
	st, err := newStaging(dir, disk)
	check(t, err)
	stageAll(t, st, "l->a")
	check(t, os.Rename(st.path(0), dir+"/../aside"))
	check(t, st.add(message.Change{Path: "m", Mode: image.Symlink | 0o777, Target: "a", Link: "l"}))
	check(t, os.Rename(dir+"/../aside", st.path(0)))
	stageAll(t, st, "a=1")
	const mostLinks = 70000 // more than ext4 and btrfs allow
	links := t.TempDir()
	for i := 0; i < mostLinks && os.Link(st.path(2), fmt.Sprint(links, "/", i)) == nil; i++ {
	}
	check(t, st.add(message.Change{Path: "b", Mode: image.Regular | 0o644, Size: 1, Link: "a"}))
	check(t, st.sync())
	_, err = st.install(base)
	if got, want := listing(t, dir), "a=1 b=1 l->a m->a"; got != want || len(st.copyNotes()) != 1 || err != nil {
		t.Errorf("got %q with notes %q and %v, want %q with one", got, st.copyNotes(), err, want)
	}
}

func TestHardLinksThatAKilledClientLeftHalfInPlaceAreJoined(t *testing.T) {
	dir, disk, base := takeIn(t, ":")
	for _, names := range [][]string{nil, {"b", "c"}} {
		st, err := newStaging(dir, disk)
		check(t, err)
		stageAll(t, st, "a=1")
		for _, name := range names {
			check(t, st.add(message.Change{Path: name, Mode: image.Regular | 0o644, Size: 1, Link: "a"}))
		}
		check(t, st.sync())
		_, err = st.install(base)
		check(t, err)
	}
	shell(t, dir, "test a -ef b; test a -ef c")
}

// installing copies back some changes, and returns the notes.
func installing(t *testing.T, dir string, disk *store.Disk, base *image.Tree, again bool, changes ...message.Change) []string {
	st, err := newStaging(dir, disk)
	check(t, err)
	for _, c := range changes {
		check(t, st.add(c))
	}
	check(t, st.sync())
	in, err := newInstaller(st, base, newLimits(nil, nil))
	check(t, err)
	in.again = again
	installAll([]*installer{in})
	check(t, errors.Join(in.failures...))
	return in.notes
}

func TestTheModeOfADirectory(t *testing.T) {
	for _, c := range []struct {
		name, before, meanwhile string
		again                   bool
		job                     image.Mode
		want                    string
		conflicts               int
	}{
		{"the job changes it", "mkdir d", ":", false, 0o700, "700", 0},
		{"the host changes it", "mkdir d", "chmod 700 d", false, 0o755, "700", 0},
		{"both change it", "mkdir d", "chmod 700 d", false, 0o777, "700", 1},
		{"both make it", ":", "mkdir -m 700 d", false, 0o755, "700", 1},
		{"the host opens it", "mkdir -m 555 d", "chmod 755 d", false, 0o555, "755", 0},
		{"a killed client has opened it", "mkdir -m 555 d", "chmod 755 d", true, 0o555, "555", 0},
		{"a killed client has made it", ":", "mkdir d", true, 0o555, "555", 0},
	} {
		t.Run(c.name, func(t *testing.T) {
			dir, disk, base := takeIn(t, c.before)
			shell(t, dir, c.meanwhile)
			if notes := installing(t, dir, disk, base, c.again, message.Change{Path: "d", Mode: image.Dir | c.job}); len(notes) != c.conflicts {
				t.Errorf("the notes are %q", notes)
			}
			shell(t, dir, "stat -c %a d; test $(stat -c %a d) = "+c.want)
		})
	}
}

func TestAnAttributeThatTheHostSetsMeanwhileIsKept(t *testing.T) {
	for jobs, want := range map[string]string{"user.other": "f=", "user.hosts": "f=old f.rookery="} {
		dir, disk, base := takeIn(t, "echo old >f")
		if unix.Setxattr(dir+"/f", "user.hosts", []byte("h"), 0) != nil {
			t.Skip("the file system has no attributes")
		}
		installing(t, dir, disk, base, false, message.Change{Path: "f", Mode: image.Regular | 0o644, Xattrs: image.MakeXattrs(map[string]string{jobs: "j"})})
		if got, values := listing(t, dir), hostfile.Xattrs(dir+"/f"); got != want || values["user.hosts"] != "h" {
			t.Errorf("the job sets %s: the folder has %q, and the file %q", jobs, got, values)
		}
	}
}

// The client may be killed at any moment before it settles the modes.
func TestADirectoryIsClosedBeforeItIsFilled(t *testing.T) {
	for job, want := range map[image.Mode]string{0o700: "700", 0o500: "700", 0o770: "750", 0o1755: "1755"} {
		dir, disk, base := takeIn(t, "mkdir d")
		st, err := newStaging(dir, disk)
		check(t, err)
		changes := []message.Change{{Path: "d", Mode: image.Dir | job}, {Path: "d/secret", Mode: image.Regular | 0o644}}
		for _, c := range changes {
			check(t, st.add(c))
		}
		check(t, st.sync())
		in, err := newInstaller(st, base, newLimits(nil, nil))
		check(t, err)
		in.applyAll(false)
		in.dirs.close()
		st.discard()
		shell(t, dir, "stat -c %a d; test -e d/secret; test $(stat -c %a d) = "+want)
		if notes := installing(t, dir, disk, base, true, changes...); len(notes) > 0 {
			t.Errorf("the next client says %q", notes)
		}
		shell(t, dir, fmt.Sprintf("test $(stat -c %%a d) = %o; chmod 700 d", job))
	}
}

func TestTheTimeOfADirectoryThatTheHostHasChangedIsNotSetBack(t *testing.T) {
	for _, c := range []struct {
		name, meanwhile string
		again           bool
		later           string // the directories that are not to have the job's time
	}{
		{"the host does nothing", ":", false, ""},
		{"the host adds a file", "echo >d/new", false, "d"},
		{"the host replaces a file", "echo >d/new; mv d/new d/b", false, "d"},
		{"the host adds to the top", "echo >new", false, "."},
		{"a killed client has begun", "touch . d d/made", true, ""},
		{"a killed client has begun, and the host removes a file", "touch d/made; rm d/b", true, "d"},
	} {
		t.Run(c.name, func(t *testing.T) {
			dir, disk, base := takeIn(t, "mkdir d; touch d/b d/old; mkfifo d/fifo; touch -d @5 . d")
			shell(t, dir, c.meanwhile)
			installing(t, dir, disk, base, c.again, message.Change{Mode: image.Dir | 0o755, Mtime: jobTime},
				message.Change{Path: "d", Mode: image.Dir | 0o755, Mtime: jobTime},
				message.Change{Path: "d/made", Mode: image.Regular | 0o644}, message.Change{Path: "d/old"})
			for _, name := range []string{".", "d"} {
				info, err := os.Stat(dir + "/" + name)
				if check(t, err); info.ModTime().UnixNano() > jobTime != (name == c.later) {
					t.Errorf("%s has the time %v", name, info.ModTime())
				}
			}
		})
	}
}

func TestAModeThatAJobGivesThroughTwoMounts(t *testing.T) {
	for _, c := range []struct {
		name, before, meanwhile string
		first, second           image.Mode
		want                    string
		conflicts               int
	}{
		{"the same in both", "mkdir d", ":", 0o770, 0o770, "770", 0},
		{"the same for a new directory", ":", ":", 0o500, 0o500, "500", 0},
		{"in the second, after the first has opened it", "mkdir -m 555 d", ":", 0o555, 0o500, "500", 0},
		{"another in each", "mkdir d", ":", 0o710, 0o777, "710", 1},
		{"the host gives what the first would narrow it to", "mkdir d", "chmod 750 d", 0o770, 0o770, "750", 2},
	} {
		t.Run(c.name, func(t *testing.T) {
			dir, disk, base := takeIn(t, c.before)
			shell(t, dir, c.meanwhile)
			var all []*installer
			limits := newLimits(nil, nil)
			for _, mode := range []image.Mode{c.first, c.second} {
				st, err := newStaging(dir, disk)
				check(t, err)
				check(t, st.add(message.Change{Path: "d", Mode: image.Dir | mode}))
				in, err := newInstaller(st, base, limits)
				check(t, err)
				all = append(all, in)
			}
			installAll(all)
			check(t, errors.Join(append(all[0].failures, all[1].failures...)...))
			if notes := append(all[0].notes, all[1].notes...); len(notes) != c.conflicts {
				t.Errorf("it says %q", notes)
			}
			shell(t, dir, "stat -c %a d; test $(stat -c %a d) = "+c.want)
		})
	}
}

// The host leaves the names as they were.
func TestTheTimeOfTheTopIsNotSetBack(t *testing.T) {
	for _, c := range []struct {
		name, before, during string
		later                bool
	}{
		{"the host does nothing", ":", ":", false},
		{"the host replaces a file while the job runs", "echo >new; mv new a", ":", true},
		{"the host touches it while the files come", ":", "touch -d '1 minute ago' .", true},
	} {
		t.Run(c.name, func(t *testing.T) {
			dir, disk, base := takeIn(t, "touch a; touch -d @5 .")
			shell(t, dir, c.before)
			st, err := newStaging(dir, disk)
			check(t, err)
			check(t, st.add(message.Change{Mode: image.Dir | 0o755, Mtime: jobTime}))
			shell(t, dir, c.during)
			in, err := newInstaller(st, base, newLimits(nil, nil))
			check(t, err)
			installAll([]*installer{in})
			info, err := os.Stat(dir)
			if check(t, err); info.ModTime().UnixNano() > jobTime != c.later {
				t.Errorf("it has the time %v", info.ModTime())
			}
		})
	}
}

func TestTheTimeOfADirectoryThatAKilledClientHadNotBegunIsNotSetBack(t *testing.T) {
	for meanwhile, later := range map[string]bool{"touch d": true, "rm d/old": false, "touch d/b d": false, "mkdir d/made": false} {
		dir, disk, base := takeIn(t, "mkdir d; touch d/b d/old; touch -d @5 . d")
		shell(t, dir, meanwhile)
		installing(t, dir, disk, base, true, message.Change{Path: "d", Mode: image.Dir | 0o755, Mtime: jobTime},
			message.Change{Path: "d/b", Mode: image.Regular | 0o644}, message.Change{Path: "d/made", Mode: image.Dir | 0o755}, message.Change{Path: "d/old"})
		info, err := os.Stat(dir + "/d")
		if check(t, err); info.ModTime().UnixNano() > jobTime != later {
			t.Errorf("after %q it has the time %v", meanwhile, info.ModTime())
		}
	}
}

func TestADirectoryThatIsOpenedGetsItsModeBack(t *testing.T) {
	file := message.Change{Path: "d/f", Mode: image.Regular | 0o644}
	for _, c := range []struct {
		name, before, meanwhile string
		job                     []message.Change
		want                    string
	}{
		{"it cannot be searched", "mkdir -m 644 d", ":", []message.Change{{Path: "d", Mode: image.Dir | 0o644}, file}, "644"},
		{"the host has made it so", "mkdir d", "chmod 640 d", []message.Change{{Path: "d", Mode: image.Dir | 0o755}, file}, "640"},
		{"the job removes it, and the host has added to it", "mkdir d; touch d/f; chmod 555 d", "chmod 755 d; touch d/new; chmod 555 d", []message.Change{{Path: "d"}}, "555"},
	} {
		t.Run(c.name, func(t *testing.T) {
			dir, disk, base := takeIn(t, c.before)
			shell(t, dir, c.meanwhile)
			asUser(t, dir)
			installing(t, dir, disk, base, false, c.job...)
			shell(t, dir, "mode=$(stat -c %a d); chmod 700 d; echo $mode; test $mode = "+c.want)
		})
	}
}

// asUser has modes count for this process until the test ends, in a folder that takeIn has made.
func asUser(t *testing.T, dir string) {
	if os.Geteuid() == 0 {
		asNobody(t, func(string) { shell(t, dir, "chown -R 65534 ..") })
	}
}

func TestASecondClientEntersADirectoryThatTheFirstHasShut(t *testing.T) {
	for _, mode := range []image.Mode{0, 0o311, 0o644} {
		t.Run(fmt.Sprintf("%o", mode), func(t *testing.T) {
			dir, disk, base := takeIn(t, "mkdir d; touch d/old")
			asUser(t, dir)
			for _, again := range []bool{false, true} {
				notes := installing(t, dir, disk, base, again, message.Change{Path: "d", Mode: image.Dir | mode},
					message.Change{Path: "d/e", Mode: image.Dir | mode}, message.Change{Path: "d/e/f", Mode: image.Regular | 0o644}, message.Change{Path: "d/old"})
				if len(notes) > 0 {
					t.Errorf("it says %q", notes)
				}
			}
			shell(t, dir, fmt.Sprintf("for d in d d/e; do test $(stat -c %%a $d) = %o; chmod 700 $d; done", mode))
			if got := listing(t, dir); got != "d/ d/e/ d/e/f=" {
				t.Errorf("there is %q", got)
			}
		})
	}
}

func TestATimeThatIsGivenWellAfterAKilledClientsWorkIsNotSetBack(t *testing.T) {
	dir, disk, base := takeIn(t, "mkdir d; touch d/b; touch -d @5 . d")
	shell(t, dir, "touch d/b d/made; touch -d '1 minute' d")
	installing(t, dir, disk, base, true, message.Change{Path: "d", Mode: image.Dir | 0o755, Mtime: jobTime},
		message.Change{Path: "d/b", Mode: image.Regular | 0o644}, message.Change{Path: "d/made", Mode: image.Regular | 0o644})
	info, err := os.Stat(dir + "/d")
	if check(t, err); info.ModTime().UnixNano() <= jobTime {
		t.Errorf("it has the time %v", info.ModTime())
	}
}

// The job has moved a directory that has another name of d/f.
func TestADirectoryThatTheJobHasNotTouchedKeepsItsTime(t *testing.T) {
	for meanwhile, want := range map[string]string{":": "-eq", "touch d/new": "-gt", "touch d": "-gt"} {
		dir, disk, base := takeIn(t, "mkdir d; touch d/f; touch -d @1000 d")
		shell(t, dir, meanwhile)
		installing(t, dir, disk, base, false, message.Change{Path: "d/f", Mode: image.Regular | 0o644})
		shell(t, dir, "stat -c %Y d; test $(stat -c %Y d) "+want+" 1000")
	}
}
