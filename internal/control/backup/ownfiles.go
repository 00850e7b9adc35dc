package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"rookery/internal/abi"
	"rookery/internal/control/chip"
	"rookery/internal/control/chipfiles"
	"rookery/internal/control/client"
	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/archive"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// What `cp` could get from a job before an export, it can get afterwards. So an archive has the job's view, and the files that only
// it had. On the new chip a job with the same image and volumes makes those again, and leaves them to the imported one.
// The host's folders are no part of that: `attach` brings those up to date.
//
// Invariant: no job's own files stop an export or an import. Those that cannot be carried are named, and the command ends with ErrIncomplete.

// Flaws are what is amiss with the own files that a sink has been given.
type Flaws struct {
	// Changed are those that changed while they were read.
	Changed []string
	// Notes tell of those that are left out, or are in another place.
	Notes []string
	// LeftOut says that some are.
	LeftOut bool
	// Stamps are from after the reading.
	Stamps Stamps
}

// StampView implements Source.
func (s *thisRelease) StampView(ctx context.Context, id message.JobID) (Stamps, error) {
	l, view, err := askView(ctx, s.chip, message.ReadView{Job: id, Wants: message.WantsStamps})
	if err != nil {
		return nil, err
	}
	defer l.Close()
	stamps := Stamps{}
	for done := view.Absent; !done && err == nil; {
		var m any
		switch m, err = l.receive(ctx); m := m.(type) {
		case message.Stamp:
			stamps[m.Guest] = m.Sum
		case message.Done:
			done = true
		}
	}
	return stamps, err
}

// ReadView implements Source.
func (s *thisRelease) ReadView(ctx context.Context, id message.JobID, volumes []string, sink archive.Sink) (flaws Flaws, _ error) {
	l, view, err := askView(ctx, s.chip, message.ReadView{Job: id, Wants: message.WantsFiles})
	if err != nil {
		return flaws, err
	}
	defer l.Close()
	if view.Absent {
		return flaws, nil
	}
	flaws.Stamps = Stamps{}
	own, err := BeginView(sink, view, volumes)
	r, top := JobRecorder{Sink: own, disk: s.chip.Files().Disk()}, ""
	for err == nil {
		var m any
		switch m, err = l.receive(ctx); m := m.(type) {
		case message.OwnTree:
			top = m.Guest
		case message.Change:
			l.send(ctx, message.Credit{Stream: message.Files, Bytes: m.Cost()})
			err = r.putOwn(top, m)
		case message.Data:
			l.send(ctx, message.Credit{Stream: message.Files, Bytes: m.Cost()})
			err = r.Data(m.Offset, m.Bytes)
		case message.Unsteady: // as is any that was Withdrawn
			flaws.Changed = append(flaws.Changed, path.Join(top, m.Path))
		case message.Stamp:
			flaws.Stamps[m.Guest] = m.Sum
		case message.Done:
			if flaws.Notes, flaws.LeftOut = own.Notes, m.Partial; m.Partial {
				flaws.Notes = append(flaws.Notes, "the files whose paths are too long for an archive are left out")
			}
			if m.Failure != "" {
				flaws.Changed, flaws.Notes = append(flaws.Changed, "/"), append(flaws.Notes, "some of its files are left out: "+m.Failure)
			}
			return flaws, own.Close()
		}
	}
	return flaws, err
}

func askView(ctx context.Context, c *chip.Chip, request message.ReadView) (link, message.View, error) {
	l, err := dial(ctx, c, request.Job.Anchor(c.Kernels()))
	if err != nil {
		return l, message.View{}, err
	}
	l.send(ctx, request)
	view, err := expect[message.View](ctx, l)
	if err != nil {
		l.Close()
	}
	return l, view, err
}

// IsCovered reports whether a clean path of a job's is in a named volume, a folder of the host's, or a /var/tmp that it has moved.
func IsCovered(view message.View, file string) bool {
	return slices.ContainsFunc(view.Covered(), func(top string) bool { return hostfile.Within(file, top) })
}

// putOwn takes a change to the tree that a job has at top.
func (r *JobRecorder) putOwn(top string, c message.Change) error {
	e := &archive.Entry{
		Path: []byte(path.Join(top, c.Path)[1:]), Mode: uint32(c.Mode), Uid: c.UID, Gid: c.GID, Atime: c.Mtime, Mtime: c.Mtime,
		Xattrs: archivedXattrs(c.Xattrs), Target: []byte(c.Target),
	}
	if c.Link != "" {
		e.Link = []byte(path.Join(top, c.Link)[1:])
	}
	if c.Mode.Type() == image.Regular {
		e.Size = c.Size
	}
	if err := r.Sink.Put(e); err != nil || c.Link != "" || c.Content == (image.Hash{}) {
		return err
	}
	return r.putStored(c.Content, c.Size)
}

// importView makes the own files of the job that l has begun to import, or else says that it has none. It returns the first record after them.
func (f *File) importView(ctx context.Context, c *chip.Chip, l link, id message.JobID, v *archive.View, r *archive.Reader) (proto.Message, error) {
	next, unread := r.Next()
	copyFiles := func(put func(proto.Message) error) (err error) {
		for ; err == nil && isOfFile(next); next, unread = r.Next() {
			err = put(next)
		}
		return cmp.Or(unread, err)
	}
	err := f.makeView(ctx, c, l, id, v, copyFiles)
	if err == nil || unread != nil || ctx.Err() != nil || errors.Is(err, abi.ENOSPC) || hostfile.IsFull(err) { // which are not the job's doing
		return next, err
	}
	f.Say(fmt.Sprintf("job %d: its own files are left out, so `rookery cp` cannot get them: %v", id, err))
	f.withoutFiles = append(f.withoutFiles, uint64(id))
	err = copyFiles(func(proto.Message) error { return nil })
	return next, err
}

// planMaker describes a job that has each mount where the imported one had it last, so that none is in the way of its files.
func (f *File) planMaker(id message.JobID, v *archive.View) (message.View, client.Job) {
	view := message.View{User: string(v.User), OwnRoot: v.OwnRoot, Folders: asStrings(v.Folders), VarTmp: string(v.VarTmp), SavesImage: v.SavesImage}
	copy(view.Image[:], v.ImageHash)
	job := client.Job{Image: view.Image, WritableRoot: v.OwnRoot, Layout: new(client.Layout)}
	clearWay := func(point string) {
		for dir := path.Dir(point); len(dir) > 1; dir = path.Dir(dir) {
			if f.inventory.HasOwnDir(uint64(id), dir) {
				job.Layout.Dirs = append(job.Layout.Dirs, dir[1:])
			}
		}
		if f.inventory.HasOwnDir(uint64(id), path.Dir(point)) {
			job.Layout.Dirs = append(job.Layout.Dirs, point[1:])
		}
	}
	if view.VarTmp != "" {
		clearWay(view.VarTmp)
		job.Layout.Var = path.Dir(view.VarTmp)[1:]
	}
	for _, m := range v.Volumes {
		guest := string(m.GuestPath)
		if !f.hasMountPoint(view, guest) {
			f.Say(fmt.Sprintf("job %d: `rookery cp` does not find the volume %s at %s, but a new job can have that", id, m.Name, guest))
			continue
		}
		clearWay(guest)
		view.Volumes = append(view.Volumes, message.Mount{Guest: guest, ReadOnly: m.ReadOnly, Volume: m.Name})
		job.Volumes = append(job.Volumes, client.VolumeMount{Name: m.Name, Guest: guest, ReadOnly: m.ReadOnly, Existing: true})
	}
	slices.Sort(job.Layout.Dirs)
	return view, job
}

func (f *File) makeView(ctx context.Context, c *chip.Chip, l link, id message.JobID, v *archive.View, copyFiles func(put func(proto.Message) error) error) error {
	view, job := f.planMaker(id, v)
	user, err := view.User, error(nil)
	if len(v.ImageHash) == 0 || c.Files().BringImage(ctx, view.Image) != nil {
		hadNone := len(v.ImageHash) == 0 || len(f.header.ImageName) == 0 && slices.Equal(v.ImageHash, f.header.ImageHash)
		if !hadNone && !v.SavesImage {
			f.Say(fmt.Sprintf("the store lacks the image of job %d, so `rookery cp` finds only the files that the job has made", id))
		}
		user = "" // whom only that image may know
		if job.Image, err = bareImage(c); err != nil {
			return err
		}
	}
	return withMaker(ctx, c, id, job, func(p *chipfiles.Proxy, maker message.JobID) (err error) {
		base := image.Empty()
		if v.OwnRoot {
			if base, err = rootOf(ctx, c, maker); err != nil {
				return err
			}
		}
		w := chipfiles.NewViewWriter(p, spreadOn(c, math.MaxInt), base)
		if err := cmp.Or(copyFiles(w.Put), w.Close()); err != nil {
			return err
		}
		l.send(ctx, message.KeepFiles{Of: maker, User: user, View: view})
		_, err = expect[message.Imported](ctx, l)
		return err
	})
}

// rootOf returns the tree that a job's root began as.
func rootOf(ctx context.Context, c *chip.Chip, id message.JobID) (*image.Tree, error) {
	l, view, err := askView(ctx, c, message.ReadView{Job: id})
	if err != nil {
		return nil, err
	}
	l.Close()
	return c.Files().Disk().OpenTree(view.Root)
}

func isOfFile(record proto.Message) bool {
	switch record.(type) {
	case *archive.Entry, *archive.Data:
		return true
	}
	return false
}

// hasMountPoint reports whether another volume can be mounted in a view, with no change to any file that other jobs see.
func (f *File) hasMountPoint(view message.View, guest string) bool {
	for _, m := range slices.Backward(view.Volumes) {
		if hostfile.Within(guest, m.Guest) {
			return f.inventory.HasDir(archive.VolumesDir + m.Volume + strings.TrimPrefix(guest, m.Guest))
		}
	}
	isShared := func(top string) bool {
		return hostfile.Within(guest, top) && (top != "/root" || !view.OwnRoot) && (top != "/var/tmp" || view.VarTmp == "")
	}
	return !IsCovered(view, guest) && !hostfile.Within(guest, carriedDir) && (!slices.ContainsFunc(archive.Tops, isShared) || f.inventory.HasDir(guest))
}

// CheckCopy fails if `cp` out of a path of a job that IsImported, or into one, would not do what it did on the job's own chip.
func CheckCopy(ctx context.Context, c *chip.Chip, id message.JobID, file string, into bool) error {
	if !IsImported(c, id) {
		return nil
	}
	if err := c.CheckUsable(); err != nil {
		return err
	}
	l, view, err := askView(ctx, c, message.ReadView{Job: id})
	if err != nil {
		return err
	}
	l.Close()
	file = path.Clean(file)
	within := func(top string) bool { return hostfile.Within(file, top) }
	for _, top := range view.Folders {
		if within(top) || !into && hostfile.Within(top, file) {
			return fmt.Errorf("job %d came from an archive, and %s is a folder of the host's: use that there, once `rookery attach` has brought it up to date", id, top)
		}
	}
	if into && view.SavesImage && !IsCovered(view, file) && !slices.ContainsFunc([]string{"/job", "/tmp", "/var/tmp", "/dev/shm"}, within) {
		return fmt.Errorf("job %d came from an archive, so the image that it saves cannot be changed: collect it, and build on that", id)
	}
	return nil
}
