package backup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"google.golang.org/protobuf/proto"

	"rookery/internal/abi"
	"rookery/internal/control/client"
	"rookery/internal/storage/archive"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

// An imageSaver is the Sink for the root of a job that had --save-image.
type imageSaver struct {
	*collector
	name    string
	base    image.Hash
	scratch string
	edits   []store.Edit
	open    *os.File // of the last edit
}

// beginImage does nothing if it has been called before.
func (c *collector) beginImage(f *archive.Folder) error {
	if c.image != nil {
		return nil
	}
	scratch, err := os.MkdirTemp(c.chip.Store.Scratch(), "")
	if err != nil {
		return err
	}
	c.image = &imageSaver{collector: c, name: string(f.SaveImage), scratch: scratch}
	copy(c.image.base[:], f.ImageHash)
	return nil
}

func (s *imageSaver) Put(record proto.Message) error {
	if data, isData := record.(*archive.Data); isData {
		_, err := s.open.WriteAt(data.Bytes, data.Offset)
		return err
	}
	if err := s.closeFile(); err != nil {
		return err
	}
	e := record.(*archive.Entry)
	edit := store.Edit{
		Path: string(e.Path), Link: string(e.Link), File: filepath.Join(s.scratch, strconv.Itoa(len(s.edits))),
		Entry: image.Entry{Mode: image.Mode(e.Mode), Mtime: e.Mtime, Target: string(e.Target), UID: e.Uid, GID: e.Gid, Xattrs: xattrsOf(e.Xattrs)},
	}
	s.edits = append(s.edits, edit)
	if e.Type() != abi.S_IFREG || len(e.Link) > 0 {
		return nil
	}
	file, err := os.Create(edit.File)
	if err != nil {
		return err
	}
	s.open = file
	return file.Truncate(e.Size)
}

func xattrsOf(list []*archive.Xattr) image.Xattrs {
	values := map[string]string{}
	for _, x := range list {
		values[string(x.Name)] = string(x.Value)
	}
	return image.MakeXattrs(values)
}

func (s *imageSaver) closeFile() error {
	file := s.open
	if file == nil {
		return nil
	}
	s.open = nil
	return file.Close()
}

func (s *imageSaver) commit() error {
	err := errors.Join(s.closeFile(), s.chip.Files().BringImage(s.ctx, s.base))
	if err == nil {
		err = client.SaveImage(s.chip, s.job, s.name, s.base, s.edits)
	}
	if err != nil {
		return fmt.Errorf("saving the image %s: %w", s.name, err)
	}
	return nil
}

func (s *imageSaver) close() {
	_ = s.closeFile()
	os.RemoveAll(s.scratch)
}
