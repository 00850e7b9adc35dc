package upgrade

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"rookery/internal/control/backup"
	"rookery/internal/control/chipfiles"
	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/archive"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// The export of release.Third gives a job any volume that has the name of one of its own. So each job that has volumes is entered, as
// for release.Second, and the archive is written anew if one of them was a later one. These are copies of that release's messages.

type (
	thirdAttach struct {
		Input struct {
			Some, Regular       bool
			Size, Mtime, Offset int64
			File                secondFileID
			Pipe                struct{ Device, Inode uint64 }
			Typed               bool
		}
		Rest secondAttachRest
	}
	// thirdAttached and thirdStart are only the beginnings of those.
	thirdAttached struct{ Start *thirdStart }
	thirdStart    struct {
		Args, Env   []string
		User        string
		DefaultHome bool
		At          secondPlaces
		Mounts      []thirdMount
	}
	thirdMount struct {
		Guest    string
		ReadOnly bool
		Live     secondFolder
		Dir      string
		Offered  uint64
		Volume   string
		Existing bool
		Folder   image.Hash
	}
	thirdServe struct {
		Folder              secondFolder
		Privileged, Lingers bool
		Ledgers, Top        secondFileID
		StandsIn            bool
	}
)

// A viewSink shows each view, with the id of its job, and passes all records on unless it has nowhere to.
type viewSink struct {
	see func(message.JobID, *archive.View)
	to  archive.Sink
	job message.JobID
}

func (s *viewSink) Put(record proto.Message) error {
	switch r := record.(type) {
	case *archive.Job:
		s.job = message.JobID(r.Id)
	case *archive.View:
		s.see(s.job, r)
	}
	if s.to == nil {
		return nil
	}
	return s.to.Put(record)
}

// amendThird takes the later volumes out of the views in an archive of the copy.
func (o *oldChip) amendThird(ctx context.Context, path string, say func(string)) error {
	volumes := map[message.JobID][]string{}
	header, err := readArchive(path, &viewSink{see: func(id message.JobID, v *archive.View) {
		for _, m := range v.Volumes {
			volumes[id] = append(volumes[id], m.Name)
		}
	}})
	if err != nil || len(volumes) == 0 {
		return err
	}
	if err := o.keepLater(ctx, volumes, filepath.Dir(path), say); err != nil || len(volumes) == 0 {
		return err
	}
	return hostfile.WriteWith(path, 0o600, func(f *os.File) error {
		out := bufio.NewWriterSize(f, 1<<20)
		w, err := archive.NewWriter(out, header)
		if err != nil {
			return err
		}
		_, err = readArchive(path, &viewSink{to: w, see: func(id message.JobID, v *archive.View) {
			v.Volumes = slices.DeleteFunc(v.Volumes, func(m *archive.VolumeMount) bool { return slices.Contains(volumes[id], m.Name) })
		}})
		return errors.Join(err, w.Close(), out.Flush())
	})
}

// keepLater leaves those of some jobs' volumes that are later ones, or may be.
func (o *oldChip) keepLater(ctx context.Context, volumes map[message.JobID][]string, scratch string, say func(string)) error {
	tops, err := o.visitVolumes(ctx, scratch)
	if err != nil {
		return err
	}
	jobs, err := o.Jobs(ctx)
	if err != nil {
		return err
	}
	return o.withRoom(ctx, jobs, func() error {
		for _, id := range slices.Sorted(maps.Keys(volumes)) {
			devices, err := o.devicesOf(ctx, id)
			if ctx.Err() != nil {
				return context.Cause(ctx)
			} else if devices == nil {
				say(volumesUnknown(id, cmp.Or(err, errNoMountTable)))
			}
			if volumes[id] = slices.DeleteFunc(volumes[id], func(name string) bool { return !isRemoved(name, tops, devices) }); len(volumes[id]) == 0 {
				delete(volumes, id)
			}
		}
		return nil
	})
}

// devicesOf lists those that a finished job has mounted.
func (o *oldChip) devicesOf(ctx context.Context, id message.JobID) (devices []uint64, _ error) {
	ctx, cancel := context.WithTimeoutCause(ctx, 2*time.Minute, errors.New("the old release does not let it be entered"))
	defer cancel()
	if !backup.IsImported(o.chip, id) {
		var attached thirdAttached
		if err := o.askStart(ctx, id, &attached); err != nil {
			return nil, err
		} else if attached.Start == nil {
			return nil, errNoStart
		}
		for _, m := range attached.Start.Mounts {
			if m.Dir != "" {
				if err := o.desert(ctx, m.Live); err != nil {
					return nil, err
				}
			}
		}
	}
	err := o.enterFinished(ctx, id, func(p *chipfiles.Proxy) (err error) {
		devices, err = p.MountedDevices()
		return err
	})
	return devices, err
}
