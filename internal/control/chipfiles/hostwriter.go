package chipfiles

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"rookery/internal/abi"
	"rookery/internal/storage/archive"
	"rookery/internal/storage/hostfile"
)

// A hostWriter is the archive.Sink of CopyOut. No name or link of the job's can lead it out of its root.
//
// Invariant: a file gets its name only when it is whole and on the disk. It may replace the only other copy, or the very
// file that the job has in a live folder.
type hostWriter struct {
	root     *os.Root
	from, to string
	// drafts have no names yet, and open has those that are regular files.
	drafts []draft
	open   []*os.File
	// entry is set while the last of them is being written.
	entry   *archive.Entry
	dirs    []*archive.Entry // that it has made
	changed map[string]bool  // the directories that have new names
	skipped error
	// vanishing has the files that have shrunk while they were read, too.
	vanishing *vanishing
}

func (w *hostWriter) name(e *archive.Entry) string {
	return path.Clean(w.to + strings.TrimPrefix(string(e.Path), w.from))
}

func (w *hostWriter) Put(record proto.Message) error {
	if data, isData := record.(*archive.Data); isData {
		_, err := w.open[len(w.open)-1].WriteAt(data.Bytes, data.Offset)
		return err
	}
	if err := w.finishFile(); err != nil {
		return err
	}
	if len(w.drafts) >= hostfile.SyncedAtOnce() {
		if err := w.publish(); err != nil {
			return err
		}
	}
	return w.create(record.(*archive.Entry))
}

func (w *hostWriter) create(e *archive.Entry) (err error) {
	name := w.name(e)
	if info, err := w.root.Lstat(name); err == nil && info.Mode().Type()&^(fs.ModeDir|fs.ModeSymlink) != 0 {
		return errInTheWay(name)
	}
	switch d := draftOf(name, NewDraftPrefix()); e.Type() {
	case abi.S_IFDIR:
		if info, err := w.root.Stat(name); err == nil && info.IsDir() {
			return nil
		}
		if err = w.root.Mkdir(name, 0o700); err == nil {
			w.dirs, w.changed[path.Dir(name)] = append(w.dirs, e), true
		}
	case abi.S_IFREG:
		var f *os.File
		if f, err = w.root.OpenFile(d.name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err == nil {
			w.drafts, w.open, w.entry = append(w.drafts, d), append(w.open, f), e
		}
	case abi.S_IFLNK:
		err = w.createLink(d, e)
	default:
		w.skipped = errSpecial(string(e.Path))
	}
	return err
}

// createLink first tries to date a link that leads nowhere. If that fails it dates none: sshfs would date the target.
func (w *hostWriter) createLink(d draft, e *archive.Entry) error {
	if err := w.root.Symlink(path.Base(d.name), d.name); err != nil {
		return err
	}
	datable := w.dateLink(d.name, e.Mtime) == nil
	if err := cmp.Or(w.root.Remove(d.name), w.root.Symlink(string(e.Target), d.name)); err != nil {
		return err
	}
	if w.drafts = append(w.drafts, d); !datable {
		return nil
	}
	return w.dateLink(d.name, e.Mtime)
}

func (w *hostWriter) dateLink(name string, mtime int64) error {
	dir, err := w.root.Open(path.Dir(name))
	if err != nil {
		return err
	}
	defer dir.Close()
	times := []unix.Timespec{{Nsec: unix.UTIME_OMIT}, unix.NsecToTimespec(mtime)}
	return os.NewSyscallError("utimensat", unix.UtimesNanoAt(int(dir.Fd()), path.Base(name), times, unix.AT_SYMLINK_NOFOLLOW))
}

func (w *hostWriter) finishFile() error {
	if w.entry == nil || w.vanishing.has(string(w.entry.Path)) {
		w.dropUnfinished()
		return nil
	}
	err := cmp.Or(w.open[len(w.open)-1].Truncate(w.entry.Size), w.setAttributes(w.drafts[len(w.drafts)-1].name, w.entry))
	if err == nil {
		w.entry = nil
	}
	return err
}

func (w *hostWriter) dropUnfinished() {
	if w.entry != nil {
		w.open[len(w.open)-1].Close()
		_ = w.root.Remove(w.drafts[len(w.drafts)-1].name) // the first failure is the one to tell
		w.drafts, w.open, w.entry = w.drafts[:len(w.drafts)-1], w.open[:len(w.open)-1], nil
	}
}

// publish gives the drafts their names. Those that a failure leaves without one are removed.
func (w *hostWriter) publish() error {
	err := hostfile.SyncAndClose(w.open)
	for _, d := range w.drafts {
		if err == nil {
			err, w.changed[path.Dir(d.file)] = w.root.Rename(d.name, d.file), true
		}
		if err != nil {
			_ = w.root.Remove(d.name) // the first failure is the one to tell
		}
	}
	w.drafts, w.open = nil, nil
	return err
}

func (w *hostWriter) setAttributes(name string, e *archive.Entry) error {
	return errors.Join(w.root.Chmod(name, fs.FileMode(e.Mode&ownBits)), w.root.Chtimes(name, time.Time{}, time.Unix(0, e.Mtime)))
}

func (w *hostWriter) syncDir(name string) error {
	dir, err := w.root.Open(name) // which takes a path of any length
	if err != nil {
		return err
	}
	return hostfile.SyncAndClose([]*os.File{dir})
}

// close keeps the last file only if the copy has not failed.
func (w *hostWriter) close(err error) error {
	if err == nil {
		err = w.finishFile()
	}
	w.dropUnfinished()
	err = errors.Join(err, w.publish())
	for name := range w.changed {
		err = cmp.Or(err, w.syncDir(name))
	}
	for _, dir := range slices.Backward(w.dirs) {
		err = errors.Join(err, w.setAttributes(w.name(dir), dir))
	}
	return errors.Join(err, w.skipped)
}
