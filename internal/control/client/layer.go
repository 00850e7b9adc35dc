package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

// A layer collects what a job has changed in its root, for --save-image.
type layer struct {
	dir   string // has the bytes of its files
	disk  *store.Disk
	edits []store.Edit
	open  *os.File // of the last edit, while its Data comes
}

// collectLayer keeps part of the job's root layer, and returns the credit that it took.
func (s *session) collectLayer(ctx context.Context, cost int, keep func(*layer) error) error {
	if s.layer == nil {
		dir, err := os.MkdirTemp(s.chip.Store.Scratch(), ".rookery-layer-")
		if err != nil {
			return s.saveError(err)
		}
		s.layer, s.copied = &layer{dir: dir, disk: s.disk}, s.job.Waiting("saving the image")
	}
	if err := keep(s.layer); err != nil {
		return s.saveError(err)
	}
	s.owed += cost
	if s.owed >= message.LeastCredit {
		s.link.send(ctx, message.Credit{Stream: message.Files, Bytes: s.owed})
		s.owed = 0
	}
	return nil
}

func (s *session) saveError(err error) error {
	return fmt.Errorf("saving the image %s: %w", s.start.SaveImage, err)
}

// dropLayer forgets what has been collected.
func (s *session) dropLayer() {
	s.copied()
	if s.layer != nil {
		s.layer.open.Close()
		os.RemoveAll(s.layer.dir)
	}
	s.layer, s.owed, s.copied = nil, 0, func() {}
}

func (l *layer) add(c message.Change) (err error) {
	if err := l.closeFile(); err != nil {
		return err
	}
	entry := image.Entry{Mode: c.Mode, Mtime: c.Mtime, Target: c.Target, UID: c.UID, GID: c.GID, Xattrs: c.Xattrs}
	file := filepath.Join(l.dir, strconv.Itoa(len(l.edits)))
	l.edits = append(l.edits, store.Edit{Path: c.Path, Entry: entry, File: file, Link: c.Link})
	if c.Mode.Type() != image.Regular || c.Link != "" {
		return nil
	}
	l.open, err = os.OpenFile(file, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if c.Content != (image.Hash{}) {
		return l.disk.CopyOut(l.open, c.Content)
	}
	return l.open.Truncate(c.Size)
}

func (l *layer) write(d message.Data) error {
	if l.open == nil {
		return errors.New("the kernel sent data for no file")
	}
	_, err := l.open.WriteAt(d.Bytes, d.Offset)
	return err
}

func (l *layer) closeFile() error {
	f := l.open
	if f == nil {
		return nil
	}
	l.open = nil
	return f.Close()
}

// finishImage is for a job that has ended, and was to save an image.
func (s *session) finishImage(ctx context.Context, m message.Done) error {
	if m.Failure != "" || m.Partial {
		return errors.New(cmp.Or(m.Failure, "some of the job's files could not be read"))
	}
	return s.saveImage(ctx)
}
