package message

import (
	"errors"
	"fmt"
	"path"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/image"
)

// A kernel takes from a client only what passes its Check, if it has one.

// Check fails for what no client asks for.
func (s Start) Check() error {
	needsRoot := s.Image != image.Hash{} || s.Var != "" || len(s.Mounts) > 0 || s.WritableRoot
	switch e := s.Emulated; {
	case e != nil && (len(s.Mounts) != 1 || s.Mounts[0].Live == foldermsg.Folder{} || s.In != 0 || s.WritableRoot):
		return errors.New("an emulated job has the host's root, and nothing else")
	case e == nil && s.In == 0 && needsRoot && s.Root == image.Hash{}:
		return errors.New("the job has no root to mount on")
	case s.SaveImage != "" && !s.WritableRoot:
		return errors.New("only a writable root can be saved")
	}
	for _, m := range s.Mounts {
		if !path.IsAbs(m.Guest) || path.Clean(m.Guest) != m.Guest || m.Dir == "" && m.Live != (foldermsg.Folder{}) {
			return fmt.Errorf("nothing can be mounted so at %q", m.Guest)
		}
	}
	return nil
}
