package client

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

// takeInFolder takes a folder in as a job would, to a store beside it.
func takeInFolder(t *testing.T, dir string) (*store.Disk, *image.Tree) {
	s, err := store.Open(filepath.Dir(dir) + "/store")
	check(t, err)
	h, err := s.TakeIn(dir, stagingFolders(dir)...)
	check(t, err)
	disk := s.Disk()
	return disk, disk.Tree(h)
}

// copyBackUnderAWriter copies a job's changes back to dir, whose d/a holds 0, and only then lets write put a 2 in that
// file. It returns a listing in which the folder of old files is called OLD, and the notes.
func copyBackUnderAWriter(t *testing.T, dir, job string, write func()) (got string, notes []string) {
	disk, base := takeInFolder(t, dir)
	st, err := newStaging(dir, disk)
	check(t, err)
	st.refuge = func() (string, error) { return os.MkdirTemp(filepath.Dir(dir)+"/store", "") }
	stageAll(t, st, job)
	check(t, st.sync())
	notes, err = st.install(base)
	check(t, err)
	write()
	if _, again := takeInFolder(t, dir); again.Len() > 4 {
		t.Errorf("the next job would be given the old files: %s", listing(t, dir))
	}
	old := regexp.MustCompile(`\.rookery-old-\d+`)
	if name := old.FindString(listing(t, dir)); !strings.Contains(strings.Join(notes, ""), name) {
		t.Errorf("the notes %q do not name %s", notes, name)
	}
	return old.ReplaceAllString(listing(t, dir), "OLD"), notes
}

// What each job leaves, if the file that it replaces or removes is kept, and if it is not.
var displacements = []struct{ job, kept, gone string }{
	{"d/a=1", "OLD/ OLD/d/ OLD/d/a=2 d/ d/a=1", "d/ d/a=1"},
	{"-d/a", "OLD/ OLD/d/ OLD/d/a=2 d/", "d/"},
	{"-d", "OLD/ OLD/d/ OLD/d/a=2", ""},
	{"d/a/", "OLD/ OLD/d/ OLD/d/a=2 d/ d/a/", "d/ d/a/"},
}

// Linux does not tell whether another user's file has a writer.
func TestAFileOfAnotherUserIsKeptForItsWriter(t *testing.T) {
	const nobody = 65534
	if os.Geteuid() != 0 {
		t.Skip("it takes root to be two users")
	}
	for _, c := range displacements {
		t.Run(c.job, func(t *testing.T) {
			root := t.TempDir()
			shell(t, root, "mkdir -p job/d; echo 0 >job/d/a; chown 65534 . job job/d; chmod 755 ..")
			writer, err := os.OpenFile(root+"/job/d/a", os.O_WRONLY, 0)
			check(t, err)
			defer writer.Close()
			check(t, syscall.Seteuid(nobody))
			defer func() { check(t, syscall.Seteuid(0)) }()
			if _, err := os.Stat(root); err != nil {
				t.Skip(err)
			}
			got, notes := copyBackUnderAWriter(t, root+"/job", c.job, func() { writer.WriteString("2") })
			if got != c.kept || len(notes) != 1 {
				t.Errorf("there is %q with notes %q, want %q with one", got, notes, c.kept)
			}
		})
	}
}

// A container's files are on overlayfs, where a lease does not show a mapping. That must not make every file there stay.
func TestAMappedFileOnOverlayfsIsKeptForItsWriter(t *testing.T) {
	for _, c := range displacements {
		for _, stillMapped := range []bool{true, false} {
			for _, storeToo := range []bool{true, false} {
				t.Run(fmt.Sprint(c.job, stillMapped, storeToo), func(t *testing.T) {
					root := t.TempDir()
					dir, overlay := root+"/job", root
					if !storeToo {
						overlay = dir
						check(t, os.Mkdir(dir, 0o700))
					}
					options := fmt.Sprintf("lowerdir=%s,upperdir=%s,workdir=%s,volatile", t.TempDir(), t.TempDir(), t.TempDir())
					if err := syscall.Mount("overlay", overlay, "overlay", 0, options); err != nil {
						t.Skip("mounting: ", err)
					}
					defer func() { check(t, syscall.Unmount(overlay, syscall.MNT_DETACH)) }()
					shell(t, root, "mkdir -p job/d; echo 0 >job/d/a; echo >job/probe")
					_, seesAll := hostfile.Unused([]string{dir + "/probe"})
					shell(t, dir, "rm -f probe")
					f, err := os.OpenFile(dir+"/d/a", os.O_RDWR, 0)
					check(t, err)
					mapped, err := syscall.Mmap(int(f.Fd()), 0, 1, syscall.PROT_WRITE, syscall.MAP_SHARED)
					check(t, errors.Join(err, f.Close()))
					write, want, wantNotes, wantStored := func() { mapped[0] = '2'; check(t, syscall.Munmap(mapped)) }, c.kept, 1, 0
					if !stillMapped {
						check(t, syscall.Munmap(mapped))
						write = func() {}
						// Where /proc hides a process, the old file must be kept somewhere.
						switch {
						case seesAll:
							want, wantNotes = c.gone, 0
						case storeToo:
							want, wantNotes, wantStored = c.gone, 0, 1
						default:
							want = strings.ReplaceAll(c.kept, "=2", "=0")
						}
					}
					got, notes := copyBackUnderAWriter(t, dir, c.job, write)
					stored, _ := filepath.Glob(root + "/store/[0-9]*/d/a")
					if got != want || len(notes) != wantNotes || len(stored) != wantStored {
						t.Errorf("there is %q with notes %q and %q in the store, want %q with %d and %d", got, notes, stored, want, wantNotes, wantStored)
					}
				})
			}
		}
	}
}

// asNobody makes this process that user until the test ends, and returns a folder that root has prepared for it.
func asNobody(t *testing.T, prepare func(root string)) (root string) {
	const nobody = 65534
	if os.Geteuid() != 0 {
		t.Skip("it takes root to be two users")
	}
	root = t.TempDir()
	shell(t, root, "chown 65534 .; chmod 755 ..")
	prepare(root)
	check(t, syscall.Seteuid(nobody))
	t.Cleanup(func() { check(t, syscall.Seteuid(0)) })
	if _, err := os.Stat(root); err != nil {
		t.Skip(err)
	}
	return root
}

// With the top of the job's folder closed to the user, there is nowhere for a folder of old files.
func TestAnOldFileIsKeptBesideItsPlace(t *testing.T) {
	for job, want := range map[string]string{"d/a=1": "d/ d/a=1 d/a.old.rookery=2", "-d/a": "d/ d/a.old.rookery=2"} {
		t.Run(job, func(t *testing.T) {
			var writer *os.File
			root := asNobody(t, func(root string) {
				shell(t, root, "mkdir -p job/d; echo 0 >job/d/a; chown 65534 job/d")
				var err error
				writer, err = os.OpenFile(root+"/job/d/a", os.O_WRONLY, 0)
				check(t, err)
			})
			defer writer.Close()
			t.Setenv("TMPDIR", root) // where the files are staged instead; root's own may be closed to this user
			got, notes := copyBackUnderAWriter(t, root+"/job", job, func() { writer.WriteString("2") })
			if got != want || len(notes) != 1 || !strings.Contains(notes[0], "d/a.old.rookery") {
				t.Errorf("there is %q with notes %q, want %q with one that names the old file", got, notes, want)
			}
		})
	}
}

// TestMapper is the other process of the next test. It maps a file, says so, and writes to it when its input ends.
func TestMapper(t *testing.T) {
	name := os.Getenv("FILE_TO_MAP")
	if name == "" {
		t.Skip("it is only a helper")
	}
	f, err := os.OpenFile(name, os.O_RDWR, 0)
	check(t, err)
	mapped, err := syscall.Mmap(int(f.Fd()), 0, 1, syscall.PROT_WRITE, syscall.MAP_SHARED)
	check(t, errors.Join(err, f.Close()))
	fmt.Println()
	_, _ = os.Stdin.Read(make([]byte, 1))
	mapped[0] = '2'
}

// mappedOutOfSight mounts an overlay at job, in the folder that it returns. There it runs one script, has root map a file,
// and runs another. Then this process is nobody.
func mappedOutOfSight(t *testing.T, before, file, after string) (root string, write func()) {
	mapper := exec.Command(os.Args[0], "-test.run=^TestMapper$")
	input, err := mapper.StdinPipe()
	check(t, err)
	t.Cleanup(func() { input.Close() })
	root = asNobody(t, func(root string) {
		shell(t, root, "mkdir job lower upper work")
		options := fmt.Sprintf("lowerdir=%s/lower,upperdir=%[1]s/upper,workdir=%[1]s/work,volatile", root)
		if err := syscall.Mount("overlay", root+"/job", "overlay", 0, options); err != nil {
			t.Skip("mounting: ", err)
		}
		t.Cleanup(func() { check(t, syscall.Unmount(root+"/job", syscall.MNT_DETACH)) })
		shell(t, root+"/job", before+"; chown -R 65534 .")
		mapper.Env = append(os.Environ(), "FILE_TO_MAP="+root+"/job/"+file)
		output, err := mapper.StdoutPipe()
		check(t, errors.Join(err, mapper.Start()))
		_, err = output.Read(make([]byte, 1))
		check(t, err)
		shell(t, root+"/job", after)
	})
	return root, func() { check(t, errors.Join(input.Close(), mapper.Wait())) }
}

// /proc does not show this user the mappings of root's processes.
func TestAFileOnOverlayfsIsKeptForAWriterThatCannotBeSeen(t *testing.T) {
	for _, c := range displacements {
		t.Run(c.job, func(t *testing.T) {
			root, write := mappedOutOfSight(t, "mkdir d; echo 0 >d/a", "d/a", ":")
			got, notes := copyBackUnderAWriter(t, root+"/job", c.job, write)
			if got != c.kept || len(notes) != 1 {
				t.Errorf("there is %q with notes %q, want %q with one", got, notes, c.kept)
			}
		})
	}
}

// Nothing at all shows such a mapping. The old file is kept in the store if that is on the same mount, and else in the folder.
func TestAFileIsKeptForAWriterThatMappedALostName(t *testing.T) {
	for _, home := range []string{"/job/store", "/store"} {
		t.Run(home, func(t *testing.T) {
			root, write := mappedOutOfSight(t, "mkdir src; echo 0 >src/a; echo 0 >src/b; ln src/a lost", "lost", "rm lost")
			dir := root + "/job/src"
			s, err := store.Open(root + home)
			check(t, err)
			taken, err := s.TakeIn(dir)
			check(t, err)
			st, err := newStaging(dir, s.Disk())
			check(t, err)
			st.refuge = func() (string, error) { return s.PlaceForDisplaced(dir, taken) }
			stageAll(t, st, "a=1 b=1")
			check(t, st.sync())
			notes, err := st.install(s.Disk().Tree(taken))
			check(t, err)
			write()
			got, late := listing(t, dir), s.WrittenLate(dir)
			if home == "/store" {
				if !strings.Contains(got, "/a=2") || len(notes) != 1 {
					t.Errorf("there is %q with notes %q, want the old file and a note", got, notes)
				}
				return
			}
			if got != "a=1 b=1" || len(notes) != 0 || len(late) != 1 || listing(t, filepath.Dir(late[0])) != "a=2 b=0" {
				t.Fatalf("there is %q with notes %q, and written late %q", got, notes, late)
			}
			if _, err := s.Prune(); err == nil || !strings.Contains(err.Error(), late[0]) {
				t.Errorf("pruning gave %v", err)
			}
			check(t, os.Remove(late[0]))
			_, err = s.Prune()
			check(t, err)
		})
	}
}
