package backup

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"rookery/internal/abi"
	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/archive"
	"rookery/internal/storage/image"
)

// carriedDir is where `cp`, and the job that makes another's files again, have their own program.
const carriedDir = "/host"

// asideSuffix is added to a name in a job's root that is not free on the new chip.
const asideSuffix = ".rookery"

// A ViewSink takes the entries of a job's own file systems, and passes on those that follow its archive.View.
//
// Invariant: none of those is in anything that the new chip mounts for the job.
type ViewSink struct {
	// Notes tell of what has been put in another place.
	Notes []string

	to                   archive.Sink
	view                 message.View
	hidden, hasJobFolder bool
}

// BeginView gives a sink a view. It leaves out all but some volumes, since one may have been removed after the job's end.
func BeginView(to archive.Sink, view message.View, volumes []string) (*ViewSink, error) {
	v := &archive.View{User: []byte(view.User), OwnRoot: view.OwnRoot, Folders: AsBytes(view.Folders), VarTmp: []byte(view.VarTmp), SavesImage: view.SavesImage}
	if view.Image != (image.Hash{}) {
		v.ImageHash = view.Image[:]
	}
	for _, m := range view.Volumes {
		if slices.Contains(volumes, m.Volume) {
			v.Volumes = append(v.Volumes, &archive.VolumeMount{Name: m.Volume, GuestPath: []byte(m.Guest), ReadOnly: m.ReadOnly})
		}
	}
	return &ViewSink{to: to, view: view, hasJobFolder: IsCovered(view, "/job")}, to.Put(v)
}

// Put implements archive.Sink.
func (s *ViewSink) Put(record proto.Message) error {
	if e, isEntry := record.(*archive.Entry); isEntry {
		e.Path, e.Link = s.freePath(e.Path), s.freePath(e.Link)
		s.hidden, s.hasJobFolder = IsCovered(s.view, "/"+string(e.Path)), s.hasJobFolder || string(e.Path) == "job"
	}
	if s.hidden {
		return nil
	}
	return s.to.Put(record)
}

// freePath sets /host aside, and a /job that was a link to the job's folder until the job replaced that.
func (s *ViewSink) freePath(relative []byte) []byte {
	name, _, _ := strings.Cut(string(relative), "/")
	if "/"+name != carriedDir && (name != "job" || !slices.Contains(s.view.Folders, "/job")) {
		return relative
	}
	if note := fmt.Sprintf("its own /%s is carried as /%[1]s%s", name, asideSuffix); !slices.Contains(s.Notes, note) {
		s.Notes = append(s.Notes, note)
	}
	return append([]byte(name+asideSuffix), relative[len(name):]...)
}

// Close adds a /job that the job has not touched, for the sake of its owner.
func (s *ViewSink) Close() error {
	if s.hasJobFolder {
		return nil
	}
	return s.to.Put(&archive.Entry{Path: []byte("job"), Mode: abi.S_IFDIR | 0o755, Uid: s.view.UID, Gid: s.view.GID})
}
