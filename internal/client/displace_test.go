package client

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"rookery/internal/image"
	"rookery/internal/image/store"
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
			t.Run(fmt.Sprint(c.job, stillMapped), func(t *testing.T) {
				dir := filepath.Join(t.TempDir(), "job")
				check(t, os.Mkdir(dir, 0o700))
				options := fmt.Sprintf("lowerdir=%s,upperdir=%s,workdir=%s,volatile", t.TempDir(), t.TempDir(), t.TempDir())
				if err := syscall.Mount("overlay", dir, "overlay", 0, options); err != nil {
					t.Skip("mounting: ", err)
				}
				defer func() { check(t, syscall.Unmount(dir, syscall.MNT_DETACH)) }()
				shell(t, dir, "mkdir d; echo 0 >d/a")
				f, err := os.OpenFile(dir+"/d/a", os.O_RDWR, 0)
				check(t, err)
				mapped, err := syscall.Mmap(int(f.Fd()), 0, 1, syscall.PROT_WRITE, syscall.MAP_SHARED)
				check(t, errors.Join(err, f.Close()))
				write, want, wantNotes := func() { mapped[0] = '2'; check(t, syscall.Munmap(mapped)) }, c.kept, 1
				if !stillMapped {
					check(t, syscall.Munmap(mapped))
					write, want, wantNotes = func() {}, c.gone, 0
				}
				if got, notes := copyBackUnderAWriter(t, dir, c.job, write); got != want || len(notes) != wantNotes {
					t.Errorf("there is %q with notes %q, want %q with %d", got, notes, want, wantNotes)
				}
			})
		}
	}
}
