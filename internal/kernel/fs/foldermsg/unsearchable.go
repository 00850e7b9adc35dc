package foldermsg

import "rookery/internal/abi"

// HasBareNames reports whether it answers a List of a directory that the user may read, and not search.
// Its Entries then have only their names, types and inode numbers, and stand for no files.
func (l Listing) HasBareNames() bool { return l.Errno == abi.EACCES && l.Whole }
