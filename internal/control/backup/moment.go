package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/job/message"
	"rookery/internal/parallel"
	"rookery/internal/storage/archive"
	"rookery/internal/storage/hostfile"
)

// The chip runs on during an export, and a program can move a file from any of its parts to any other: its own files, a volume,
// or a tree of a job's.
//
// Invariant: every part is looked at before any is read, and again once it has been read. One that differs is named.
// So if none is, all were as the archive has them when the last of the first looks ended.

// A moment has the first look at all but the chip's own files, which package chipfiles has listed just before.
type moment struct {
	jobs    []message.Job
	stamps  []Stamps // of each of those
	behind  []foldermsg.Behind
	volumes []message.Volume
}

// Stamps has the message.Stamp of each of a job's own trees, by its path.
type Stamps map[string]uint64

var errOtherVolumes = errors.New("other volumes are in use than those that have been listed")

// takeMoment is for a chip that had some jobs before its files were listed, with those of some volumes. A job that has begun
// since then may have taken a file from those.
func (e *Exporter) takeMoment(ctx context.Context, earlier []message.Job, listed []string) (m moment, err error) {
	m.jobs, err = e.awaitJobsBut(ctx, func(j message.Job) bool { // this export's own, or another's, which may be waiting too
		return isProxy(j) && !slices.ContainsFunc(earlier, func(had message.Job) bool { return had.ID == j.ID })
	})
	if err != nil {
		return m, err
	}
	m.stamps = make([]Stamps, len(m.jobs))
	err = parallel.Each(len(m.jobs), 16, func(i int) (err error) {
		if m.stamps[i], err = e.Source.StampView(ctx, m.jobs[i].ID); err != nil {
			return fmt.Errorf("looking at job %d: %w", m.jobs[i].ID, err)
		}
		return nil
	})
	if err == nil {
		m.behind, err = e.backlogs(ctx)
	}
	if err == nil {
		m.volumes, err = e.Source.Volumes(ctx)
	}
	if err == nil && !slices.Equal(usedNames(m.volumes), listed) {
		err = errOtherVolumes
	}
	return m, err
}

// header leaves an id for each folder that is behind.
func (m moment) header(ctx context.Context, s Source) (*archive.Header, error) {
	h, err := describeChip(ctx, s, m.volumes)
	if err != nil {
		return nil, err
	}
	if h.LastJobId += uint64(len(m.behind)); len(m.jobs) > 0 {
		h.RequiredFeatures = append(h.RequiredFeatures, archive.FeatureViews)
	}
	return h, nil
}

// changedSince is Changed, with the tops of the trees that had changed before they were read.
func (f Flaws) changedSince(first Stamps) []string {
	changed := slices.Clone(f.Changed)
	for _, top := range slices.Sorted(maps.Keys(first)) {
		if first[top] != f.Stamps[top] && !slices.ContainsFunc(f.Changed, func(file string) bool { return hostfile.Within(file, top) }) {
			changed = append(changed, top)
		}
	}
	return changed
}
