package backup

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"rookery/internal/control/chip"
	"rookery/internal/control/chipfiles"
	"rookery/internal/progress"
	"rookery/internal/storage/archive"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

// ExportFile is Export to a path. A regular file is replaced only by a whole archive that is on the disk.
func (e *Exporter) ExportFile(ctx context.Context, path string) (changed []string, err error) {
	write := func(f *os.File) error {
		out := bufio.NewWriterSize(f, 1<<20)
		changed, err = e.Export(ctx, out)
		if err != nil {
			return err
		}
		return out.Flush()
	}
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() { // such as /dev/stdout
		f, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return nil, err
		}
		err = errors.Join(write(f), f.Close())
		return changed, err
	}
	if real, err := filepath.EvalSymlinks(path); err == nil {
		path = real
	}
	const tries = 3
	for range tries {
		err = hostfile.WriteWith(path, 0o600, write)
		if !chipfiles.IsDisturbed(err) && !errors.As(err, new(Refusal)) {
			return changed, err
		}
	}
	return nil, fmt.Errorf("%w; something on the chip kept changing it through %d tries", err, tries)
}

// A File is an archive on the host that has been read once, and found whole.
type File struct {
	header    *archive.Header
	file      *os.File
	inventory archive.Inventory
}

// Open checks an archive. One that comes through a pipe is kept in the temporary folder until Close.
func Open(path string) (_ *File, err error) {
	given, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	f := &File{file: given}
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
		err = r.CopyTo(&f.inventory)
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
	opts.Description.Hosts = nil
	return opts, nil
}

// UseImage gives opts the image that the exported chip had. If the store has only another of that name, it takes that and says so.
func (f *File) UseImage(opts *chip.Options, s store.Store, say func(string)) error {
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
		say(fmt.Sprintf("the store lacks the image %q as the chip had it, so the new chip gets the one that has that name now", opts.Image))
	}
	opts.Tree = now
	return nil
}
