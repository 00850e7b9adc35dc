package wal

import "slices"

// Unread is a file that could not be read.
type Unread struct {
	Name string
	Err  error
}

// CheckLength notices that the log's chain was removed while it grew. Opening it since has made an empty one of that name.
func (s *Store) CheckLength() {
	if base := &s.Log.Base; base.Chain != 0 {
		f := s.OpenChain(base.Chain)
		defer f.Close()
		if size, err := f.Size(); err == nil && size < base.Size {
			s.Rotten = base.Chain
		}
	}
}

// HasRotted reports whether the log's checkpoint has been found damaged.
func (s *Store) HasRotted() bool { return s.Rotten != 0 && s.Rotten == s.Log.Base.Chain }

// IsShutOutOf reports that a chain's name is taken by a file that is kept, and cannot be opened. No later process could copy that chain either.
func (s *Store) IsShutOutOf(chain uint64) bool {
	name := s.ChainName(chain)
	if !slices.Contains(s.Kept, name) {
		return false
	}
	f, err := s.Disk.Open(name)
	if err == nil {
		f.Close()
	}
	return err != nil
}
