package backup

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"rookery/internal/control/chip"
	"rookery/internal/storage/archive"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

// JobFacts is what a client learns of a job when it attaches.
type JobFacts struct {
	Timeout      time.Duration
	InputFailure string
	// The chip no longer has so many bytes from the start of each stream.
	DroppedStdout, DroppedStderr int64
	Volumes                      []Volume
}

// A Volume is a tree of which a job had a private copy. Its changes go to the folder Host, or make the image SaveImage.
// Only in the first release were folders copied so.
type Volume struct {
	Guest, Host, SaveImage string
	// Taken is the folder as it was on the host. Shown is the tree that the job saw, which may have other times.
	Taken, Shown image.Hash
	// Image is that of a root, unless it is the chip's.
	Image image.Hash
}

// A Change says what is now at a path in a volume. Its fields are those of message.Change.
type Change struct {
	Volume             int
	Path, Link, Target string
	Mode               image.Mode
	Mtime, Size        int64
	UID, GID           uint32
	Xattrs             image.Xattrs
	Content            image.Hash
	// Unfinished says that a process was still writing the file.
	Unfinished bool
}

// ErrWithdrawn is for a file that a kernel could not send whole.
var ErrWithdrawn = Refusal("a process that has outlived the job is changing its files")

// A JobRecorder turns what a kernel sends the client of a finished job into the records of an archive.
type JobRecorder struct {
	Chip *chip.Chip
	Sink archive.Sink

	facts   JobFacts
	disk    *store.Disk
	notes   []string
	failure string

	// These are of the volume whose changes are coming.
	volume    *Volume
	taken     *image.Tree
	hostTimes map[int64]int64   // by the time that the job was shown
	setAside  map[string]string // new paths, by the job's
	// removals come after all else of all volumes, since what is gone from one path may be at another.
	removals map[*Volume][]*archive.Entry
}

// Begin comes first.
func (r *JobRecorder) Begin(facts JobFacts) {
	r.facts, r.disk, r.removals = facts, r.Chip.Files().Disk(), map[*Volume][]*archive.Entry{}
	const leftOut = "the first %d bytes of the job's %s are left out: an earlier client has written them"
	if facts.DroppedStdout > 0 {
		r.note(leftOut, facts.DroppedStdout, "stdout")
	}
	if facts.DroppedStderr > 0 {
		r.note(leftOut, facts.DroppedStderr, "stderr")
	}
	if facts.InputFailure != "" {
		r.failure = fmt.Sprintf("reading the job's input: %s; the job took that for its end, so do not trust what it made", facts.InputFailure)
	}
}

func (r *JobRecorder) note(format string, args ...any) {
	r.notes = append(r.notes, fmt.Sprintf(format, args...))
}

// Exited takes how the job ended. It comes after the last output, and before the first change.
func (r *JobRecorder) Exited(timedOut, succeeded bool) (err error) {
	if timedOut {
		r.note("timed out after %v; give a longer --timeout if it needs one", r.facts.Timeout.Round(100*time.Millisecond))
	}
	for _, v := range r.facts.Volumes {
		switch {
		case err != nil:
		case v.SaveImage != "" && !succeeded:
			r.note("the image %s was not saved, since the job's status is not 0", v.SaveImage)
		case v.SaveImage != "" || v.Host != "":
			err = r.putFolder(v)
		}
	}
	return err
}

func (r *JobRecorder) putFolder(v Volume) error {
	f := &archive.Folder{GuestPath: []byte(v.Guest), HostPath: []byte(v.Host), SaveImage: []byte(v.SaveImage)}
	if v.SaveImage != "" {
		f.ImageHash = new(cmp.Or(v.Image, r.Chip.Image))[:]
	}
	return r.Sink.Put(f)
}

// Change takes the next change.
func (r *JobRecorder) Change(c Change) error {
	if v := &r.facts.Volumes[c.Volume]; v != r.volume {
		if err := r.beginVolume(v); err != nil {
			return err
		}
	}
	node, existed := r.taken.Find(c.Path)
	switch {
	case c.Mode == 0 && r.volume.Host == "":
		return r.Sink.Put(&archive.Entry{Path: []byte(c.Path)})
	case c.Mode == 0 && existed:
		r.removals[r.volume] = r.appendRemovals(r.removals[r.volume], node)
		return nil
	case c.Mode == 0:
		return nil
	case c.Unfinished && existed:
		r.note("%s is unfinished, so the host's is kept, and the job's is %[1]s.rookery", path.Join(r.volume.Host, c.Path))
		r.setAside[c.Path] = c.Path + ".rookery"
		c.Path, existed = r.setAside[c.Path], false
	case existed && (r.taken.Mode(node).Type() == image.Dir) != (c.Mode.Type() == image.Dir):
		if err := r.putAll(r.appendRemovals(nil, node)); err != nil {
			return err
		}
		existed = false
	}
	entry := &archive.Entry{
		Path: []byte(c.Path), Mode: uint32(c.Mode), Uid: c.UID, Gid: c.GID, Mtime: c.Mtime, Xattrs: archivedXattrs(c.Xattrs),
		Target: []byte(c.Target), Link: []byte(cmp.Or(r.setAside[c.Link], c.Link)),
	}
	if onHost, handedBack := r.hostTimes[c.Mtime]; handedBack {
		entry.Mtime = onHost
	}
	if c.Mode.Type() == image.Regular {
		entry.Size = c.Size
	}
	if existed && r.volume.Host != "" {
		entry.Seen = r.versionOf(node)
	}
	if err := r.Sink.Put(entry); err != nil || c.Link != "" || c.Content == (image.Hash{}) {
		return err
	}
	return r.putStored(c.Content, c.Size)
}

// putStored is for a file whose bytes the kernel names by their hash, such as one that the job has only renamed.
func (r *JobRecorder) putStored(content image.Hash, size int64) error {
	data, err := r.disk.Read(content)
	if err != nil {
		return err
	}
	offset := int64(0)
	for piece := range slices.Chunk(data[:size], 256<<10) {
		if slices.ContainsFunc(piece, func(b byte) bool { return b != 0 }) {
			if err := r.Data(offset, piece); err != nil {
				return err
			}
		}
		offset += int64(len(piece))
	}
	return nil
}

// Data takes bytes of the last change's file.
func (r *JobRecorder) Data(offset int64, data []byte) error {
	if len(data) == 0 {
		return nil
	}
	return r.Sink.Put(&archive.Data{Offset: offset, Bytes: data})
}

func (r *JobRecorder) beginVolume(v *Volume) (err error) {
	r.volume, r.hostTimes, r.setAside = v, map[int64]int64{}, map[string]string{}
	r.taken, err = r.disk.OpenTree(v.Taken)
	if err != nil {
		return err
	}
	shown, err := r.disk.OpenTree(v.Shown)
	if err != nil {
		return err
	}
	if v.Host == "" {
		return r.beginImage(shown)
	}
	for node := range image.Node(min(r.taken.Len(), shown.Len())) {
		if shown.Mtime(node) != r.taken.Mtime(node) {
			r.hostTimes[shown.Mtime(node)] = r.taken.Mtime(node)
		}
	}
	return r.putFolder(*v)
}

// beginImage adds the directories that the job found above its mount points, and so may rely on.
func (r *JobRecorder) beginImage(root *image.Tree) error {
	base, err := r.disk.OpenTree(cmp.Or(r.volume.Image, r.Chip.Image))
	if err != nil {
		return err
	}
	err = r.putFolder(*r.volume)
	for _, v := range r.facts.Volumes {
		above := strings.TrimPrefix(path.Dir(v.Guest), "/")
		_, inRoot := root.Find(above)
		_, inImage := base.Find(above)
		if err == nil && inRoot && !inImage {
			err = r.Sink.Put(&archive.Entry{Path: []byte(above), Mode: uint32(image.Dir | 0o755)})
		}
	}
	return err
}

// appendRemovals names all that the job was given at and below a node, since anything else there is the host's, and must stay.
func (r *JobRecorder) appendRemovals(removals []*archive.Entry, node image.Node) []*archive.Entry {
	first, count := r.taken.Children(node)
	for i := range image.Node(count) {
		removals = r.appendRemovals(removals, first+i)
	}
	return append(removals, &archive.Entry{Path: []byte(r.taken.Path(node)), Seen: r.versionOf(node)})
}

func (r *JobRecorder) versionOf(node image.Node) *archive.Version {
	t := r.taken
	v := &archive.Version{Mode: uint32(t.Mode(node)), Mtime: t.Mtime(node), Size: t.Size(node), Target: []byte(t.Target(node))}
	if content := t.Content(node); content != (image.Hash{}) {
		v.Sha256 = content[:]
	}
	return v
}

func (r *JobRecorder) putAll(entries []*archive.Entry) error {
	for _, e := range entries {
		if err := r.Sink.Put(e); err != nil {
			return err
		}
	}
	return nil
}

// Done comes last. failure says why the changes are not all there, and partial that some files can never be sent.
func (r *JobRecorder) Done(notes []string, failure string, partial bool) (*archive.Outcome, error) {
	if failure != "" {
		return nil, errors.New(failure)
	}
	if partial {
		r.failure, r.removals = "some of the job's files could not be copied back, so nothing that it removed was removed on the host", nil
	}
	for i := range r.facts.Volumes {
		v := &r.facts.Volumes[i]
		if len(r.removals[v]) == 0 {
			continue
		}
		if v != r.volume {
			if err := r.beginVolume(v); err != nil {
				return nil, err
			}
		}
		if err := r.putAll(r.removals[v]); err != nil {
			return nil, err
		}
	}
	return &archive.Outcome{Notes: AsBytes(slices.Concat(notes, r.notes)), Failure: []byte(r.failure)}, nil
}
