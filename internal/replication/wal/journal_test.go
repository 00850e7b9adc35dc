package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"rookery/internal/replication/diskio"
)

// folderDisk is a Disk in a folder.
type folderDisk string

type folderFile struct{ *os.File }

func (f folderFile) Size() (int64, error) { return f.Seek(0, io.SeekEnd) }

func (d folderDisk) Path(name string) string  { return filepath.Join(string(d), name) }
func (d folderDisk) Remove(name string) error { return os.Remove(d.Path(name)) }
func (d folderDisk) Sync() error              { return nil }
func (d folderDisk) List() ([]string, error)  { return fs.Glob(os.DirFS(string(d)), "*") }

func (d folderDisk) Open(name string) (diskio.File, error) {
	f, err := os.OpenFile(d.Path(name), os.O_RDWR|os.O_CREATE, 0o600)
	return folderFile{f}, err
}

// live is one process of a keeper. It writes a log, removes the others unless it is to keep them, and tidies.
func (d folderDisk) live(now int64, keep bool) {
	j := ReadJournal(d, "", Policy{})
	j.Start(1<<20, now)
	for name := range j.files {
		if !keep {
			diskio.Must(j.Remove(name))
		}
	}
	f, _ := j.Open(fmt.Sprint("k0.log.", now))
	_, _ = f.WriteAt([]byte("log"), 0)
	diskio.Must(j.Commit())
	j.Tidy(false)
	j.Close()
}

func (d folderDisk) copyOver(to folderDisk) {
	names, err := d.List()
	diskio.Must(err)
	for _, name := range names {
		data, err := os.ReadFile(d.Path(name))
		diskio.Must(errors.Join(err, os.WriteFile(to.Path(name), data, 0o600)))
	}
}

func TestOnlyWhatAJournalHasRemovedIsPassedOver(t *testing.T) {
	for _, c := range []struct {
		name string
		// later follows three processes and a backup, which is then refreshed.
		later func(d folderDisk)
		want  []string // nil if it is damaged
	}{
		{"no gap", func(d folderDisk) { d.live(4, false) }, []string{"k0.log.4"}},
		{"a gap", func(d folderDisk) { d.live(4, false); d.live(5, false); d.live(6, true) }, []string{"k0.log.5", "k0.log.6"}},
		{"the first that is needed is lost", func(d folderDisk) {
			d.live(4, false)
			d.live(5, true)
			diskio.Must(d.Remove("journal.4"))
		}, nil},
		{"one in the middle is lost", func(d folderDisk) {
			d.live(4, false)
			d.live(5, true)
			d.live(6, true)
			diskio.Must(d.Remove("journal.5"))
		}, nil},
		{"the numbers have begun again", func(d folderDisk) { diskio.Must(d.Remove("journal.3")); d.live(4, false) }, nil},
	} {
		disk, backup := folderDisk(t.TempDir()), folderDisk(t.TempDir())
		for now := range int64(3) {
			disk.live(now+1, false)
		}
		disk.copyOver(backup)
		c.later(disk)
		disk.copyOver(backup)
		for range 2 { // a process may end before it has removed anything
			j := ReadJournal(backup, "", Policy{})
			j.Start(1<<20, 9)
			if got := slices.Sorted(maps.Keys(j.files)); j.Damaged != (c.want == nil) || !j.Damaged && !slices.Equal(got, c.want) {
				t.Errorf("%s: it has %v, and damaged is %v", c.name, got, j.Damaged)
			}
			j.Close()
		}
	}
}

func (f folderFile) ReadStored(data []byte, at int64) (int, error) { return f.ReadAt(data, at) }
