package foldermsg

import "rookery/internal/codec"

// What an export asks a gateway, besides GetBacklog. Each may be the first message of an attachment, and changes nothing.

func init() { codec.Register(ListBacklogs{}, Backlogs{}, GetPart{}, Part{}) }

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
