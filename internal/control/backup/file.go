package backup

import (
	"bufio"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"rookery/internal/control/chip"
	"rookery/internal/control/chipfiles"
	"rookery/internal/kernel/job/message"
	"rookery/internal/progress"
	"rookery/internal/storage/archive"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

// ChangedSuffix is added to the name of an archive that has half-changed files, in place of replacing an earlier one with that.
const ChangedSuffix = ".changed"

// ExportFile is Export to a path, and returns the one that it has written. A regular file is replaced only by a whole archive that
// is on the disk, and in which no file has changed.
func (e *Exporter) ExportFile(ctx context.Context, path string) (written string, changed []string, err error) {
	info, err := os.Stat(path)
	replaces := err == nil && info.Size() > 0
	if err == nil && (!info.Mode().IsRegular() || namesDescriptor(path)) {
		f, err := os.OpenFile(path, os.O_WRONLY|os.O_TRUNC, 0)
		if err != nil {
			return path, nil, err
		}
		changed, err = e.ExportTo(ctx, f)
		return path, changed, errors.Join(err, f.Close())
	}
	if real, err := filepath.EvalSymlinks(path); err == nil {
		path = real
	} else if _, err := os.Readlink(path); err == nil { // a link is never replaced, even if its target has yet to be made
		if real, _, err = hostfile.Resolve(path); err != nil {
			return path, nil, err
		}
		path = real
	}
	const tries = 3
	for failed := 0; failed < tries; {
		switch written, changed, err = e.exportByDraft(ctx, path, replaces); {
		case errors.Is(err, errCollected): // which is waited out, as running jobs are
			e.Say("beginning anew, since a job has been collected meanwhile")
		case chipfiles.IsDisturbed(err) || errors.As(err, new(Refusal)):
			failed++
		default:
			return written, changed, err
		}
	}
	return path, nil, fmt.Errorf("%w; something on the chip kept changing it through %d tries", err, tries)
}

// namesDescriptor reports whether a path stands for an open file, as /dev/stdout does. Its holder would not see one that took its name.
func namesDescriptor(path string) bool {
	_, way, _ := hostfile.Resolve(path) // which fails for a file with no name
	for _, step := range way {
		if strings.HasPrefix(step, "/proc/") && filepath.Base(filepath.Dir(step)) == "fd" {
			info, err := os.Stat(step)
			return err == nil && !info.IsDir()
		}
	}
	return false
}

func (e *Exporter) exportByDraft(ctx context.Context, path string, replaces bool) (written string, changed []string, _ error) {
	draft, err := newDraft(path)
	if err != nil {
		return path, nil, err
	}
	defer draft.Close() // ExportTo syncs it
	if changed, err = e.ExportTo(ctx, draft); len(changed) > 0 && replaces {
		path += ChangedSuffix
	}
	if err == nil {
		err = os.Rename(draft.Name(), path)
	}
	if err != nil {
		os.Remove(draft.Name())
		return path, nil, err
	}
	return path, changed, hostfile.SyncName(path)
}

// ExportTo is Export to an open file. If that is on a disk, it returns when the archive is.
func (e *Exporter) ExportTo(ctx context.Context, f *os.File) (changed []string, _ error) {
	out := bufio.NewWriterSize(f, 1<<20)
	changed, err := e.Export(ctx, out)
	if err == nil {
		err = out.Flush()
	}
	if err != nil {
		return nil, err
	}
	if err := f.Sync(); err != nil && !errors.Is(err, syscall.EINVAL) { // as for a pipe
		return nil, err
	}
	return changed, nil
}

// A File is an archive on the host that has been read once, and found whole.
type File struct {
	// Say is told of what a new chip cannot be given.
	Say func(string)

	header    *archive.Header
	file      *os.File
	inventory archive.Inventory
	sum       []byte
	ended     []message.JobID
	// withoutFiles are the jobs whose own files the import could not make.
	withoutFiles []uint64
}

// Open checks an archive. One that comes through a pipe is kept in the temporary folder until Close.
// Some jobs may have been ended before the export, for its sake. That is noted, as Exporter.EndJobs would have.
func Open(path string, say func(string), ended ...message.JobID) (_ *File, err error) {
	given, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	f := &File{Say: say, file: given, ended: ended}
	var from io.Reader = given
	if _, err := given.Seek(0, io.SeekStart); err != nil {
		defer given.Close()
		f.file, err = spoolFile("")
		if err != nil {
			return nil, err
		}
		from = io.TeeReader(given, f.file)
	}
	r, err := archive.NewReader(io.TeeReader(from, progress.CountFile(f.file)))
	if err == nil {
		f.header = r.Header
		err = r.CopyTo(&endedSink{to: &f.inventory, ended: ended, say: say})
		f.sum = r.Sum
	}
	if err != nil {
		f.Close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return f, nil
}

// spoolFile returns a file with no name.
func spoolFile(dir string) (*os.File, error) {
	f, err := os.CreateTemp(dir, "")
	if err != nil {
		return nil, err
	}
	return f, os.Remove(f.Name())
}

// Sum tells the archive from any other.
func (f *File) Sum() string { return hex.EncodeToString(f.sum) }

// Close closes the file.
func (f *File) Close() { f.file.Close() }

// reader reads the archive from its start.
func (f *File) reader() (*archive.Reader, error) {
	if _, err := f.file.Seek(0, io.SeekStart); err != nil {
		return nil, err
	}
	return archive.NewReader(io.TeeReader(f.file, progress.CountFile(f.file)))
}

// Options describes a chip like the one that was exported, but with no image.
func (f *File) Options() (opts chip.Options, _ error) {
	opts.LastJobID = f.header.LastJobId
	if err := json.Unmarshal(f.header.Chip, &opts.Description); err != nil {
		return opts, fmt.Errorf("%w: its description of the chip: %v", archive.ErrDamaged, err)
	}
	opts.Description.Hosts, opts.Description.SharesRoot = nil, f.inventory.HasFilesIn("/root")
	return opts, nil
}

// UseImage gives opts the image that the exported chip had. If the store has only another of that name, it takes that and says so.
func (f *File) UseImage(opts *chip.Options, s store.Store) error {
	opts.Image = string(f.header.ImageName)
	if opts.Image == "" {
		return nil
	}
	var had image.Hash
	copy(had[:], f.header.ImageHash)
	if s.IsWhole(had) {
		opts.Tree = had
		return nil
	}
	now, err := s.Resolve(opts.Image)
	if err != nil {
		return fmt.Errorf("the chip had an image, which an archive does not include: %w, or give another with --image", err)
	}
	if now != had {
		f.Say(fmt.Sprintf("the store lacks the image %q as the chip had it, so the new chip gets the one that has that name now", opts.Image))
	}
	opts.Tree = now
	return nil
}
