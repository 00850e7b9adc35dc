package foldermsg

import "rookery/internal/codec"

// What an export asks a gateway, besides GetBacklog. Each may be the first message of an attachment, and changes nothing.

func init() { codec.Register(ListBacklogs{}, Backlogs{}, GetPart{}, Part{}, GetUses{}, Uses{}) }

// ListBacklogs asks for Backlogs.
type ListBacklogs struct{}

// Backlogs lists the folders for which a kernel keeps changes.
type Backlogs struct{ Folders []Behind }

// Behind describes a folder whose host lacks some changes.
type Behind struct {
	Folder Folder
	// Path is the host's.
	Path string
	// Served says that the changes are on their way.
	Served bool
	// Last is the number of the latest.
	Last uint64
}

// GetPart asks for the first bytes of a regular file, from an offset on, that are no hole.
type GetPart struct {
	Folder Folder
	File   Handle
	Offset int64
}

// A Part answers GetPart. It has no Data at the file's end.
type Part struct {
	// Path is empty if the file has no name in the folder, or the chip lacks its bytes.
	Path                string
	Mode                uint32
	Size, Mtime, Offset int64
	Data                []byte
}

// GetUses asks what a job, which had some Mounts, has relied on since the folder went out of its reach.
type GetUses struct {
	Folder Folder
	Mounts []uint32
}

// Uses answers GetUses.
type Uses struct{ List []Use }

// A Use is of a name that a job has looked up, or of a file that it has read, listed or locked.
type Use struct {
	Path string
	// Mode is that of what the job found, or 0. Seen is zero if the host's version is not known.
	Mode uint32
	Seen State
	// Listed says that the names in a directory mattered too.
	Listed bool
	// The chip has heard of no change after Since. The job has missed one that was made before Until.
	Since, Until int64
}
