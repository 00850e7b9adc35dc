package foldermsg

import (
	"errors"
	"fmt"
	"reflect"

	"rookery/internal/abi"
	"rookery/internal/storage/image"
)

// A kernel takes from a server only what passes its Check, if it has one. That asks for the form alone: a server is believed about its own folder.

func (s *Stat) check() error {
	switch s.Mode & abi.S_IFMT {
	case 0, abi.S_IFREG, abi.S_IFDIR, abi.S_IFLNK, abi.S_IFIFO, abi.S_IFSOCK, abi.S_IFCHR, abi.S_IFBLK:
		if s.Size >= 0 && s.Holes >= 0 && s.Xattrs.IsWellFormed() {
			return nil
		}
	}
	return errors.New("no file has such a type, size or attributes")
}

// Check fails for what no server sends.
func (l Listing) Check() error {
	for i, e := range l.Entries {
		kind, inOrder := e.Stat.Mode&abi.S_IFMT, i == 0 || l.Entries[i-1].Name < e.Name
		if !inOrder || !image.IsName(e.Name) || kind == 0 || kind == abi.S_IFLNK && e.Stat.Target == "" && !l.HasBareNames() || e.Stat.check() != nil {
			return fmt.Errorf("the entry %q is out of order, or of no file", e.Name)
		}
	}
	return l.Stat.check()
}

// Check fails for what no server sends.
func (m Fetched) Check() error { return m.Stat.check() }

// Check fails for what no server sends.
func (m Located) Check() error { return m.Stat.check() }

// Check fails for what no server sends.
func (m Written) Check() error { return m.Stat.check() }

// Check fails for what no server sends.
func (m Checked) Check() error { return m.Top.check() }

// Check fails for what no server sends.
func (m Unsynced) Check() error {
	if m.Errno == 0 {
		return errors.New("a sync has failed with no error")
	}
	return nil
}

// questions pairs each with its answer.
var questions = [][2]any{
	{List{}, Listing{}}, {Fetch{}, Fetched{}}, {Read{}, Excerpt{}}, {Check{}, Checked{}}, {Hold{}, Held{}},
	{Probe{}, Probed{}}, {ProbeMode{}, ModeProbed{}}, {Locate{}, Located{}}, {Lock{}, Locked{}},
}

// QuestionOf returns the type and the number of the question that a message answers. The type is nil if it is no answer.
func QuestionOf(answer any) (reflect.Type, uint64) {
	for _, pair := range questions {
		if reflect.TypeOf(answer) == reflect.TypeOf(pair[1]) {
			return reflect.TypeOf(pair[0]), reflect.ValueOf(answer).FieldByName("Question").Uint()
		}
	}
	return nil, 0
}
