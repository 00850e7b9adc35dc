package backup

import (
	"path"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"rookery/internal/storage/archive"
	"rookery/internal/storage/hostfile"
)

// A Use has the path that its file had at the job's end. The host has yet to get the job's renames, and so may have it elsewhere.

// renames is the Sink that finds those in a job's journals.
type renames struct {
	byFolder map[string][]*archive.Change // by the path at which the job saw it
	folder   *archive.Folder
	number   uint64 // of the last change
}

func (r *renames) Put(record proto.Message) error {
	switch record := record.(type) {
	case *archive.Folder:
		r.folder, r.number = record, record.Journal.GetDone()
	case *archive.Change:
		moves := slices.Contains([]archive.Change_Op{archive.Change_RENAME, archive.Change_EXCHANGE, archive.Change_LINK}, record.Op)
		if r.number++; moves && r.number > r.folder.Journal.MaybeDone && len(record.File.GetPath()) > 0 && len(record.To.GetPath()) > 0 {
			r.byFolder[string(r.folder.GuestPath)] = append(r.byFolder[string(r.folder.GuestPath)], record)
		}
	}
	return nil
}

// undo returns the path that a file of a folder had before all of them.
func (r *renames) undo(f *archive.Folder, file string) string {
	for _, c := range slices.Backward(r.byFolder[string(f.GuestPath)]) {
		from, to := path.Clean(string(c.File.Path)), path.Clean(string(c.To.Path))
		if hostfile.Within("/"+file, "/"+to) {
			file = from + strings.TrimPrefix(file, to)
		} else if c.Op == archive.Change_EXCHANGE && hostfile.Within("/"+file, "/"+from) {
			file = to + strings.TrimPrefix(file, from)
		}
	}
	return file
}
