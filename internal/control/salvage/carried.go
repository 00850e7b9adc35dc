package salvage

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/control/backup"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/job"
	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/archive"
	"rookery/internal/storage/hostfile"
)

// Several jobs that came from an archive may carry the same changes to a folder, and only their chip knows which have been made.
// So their archives are given what its kernels knew, and are joined into one, from which one chip can be made for them all.

// carriedName is that of the joined archive.
const carriedName = "jobs.archive"

// copyImported writes each job that came from an archive as an archive, and its own /job below that.
func (r *Result) copyImported(ctx context.Context, like writer, into string) error {
	var jobs []job.StoppedImport
	for _, n := range like.remains {
		if n != nil {
			jobs = append(jobs, job.Imported(n)...)
		}
	}
	slices.SortFunc(jobs, func(a, b job.StoppedImport) int { return cmp.Compare(a.ID, b.ID) })
	var whole []string
	for _, j := range jobs {
		w, name := like, fmt.Sprint(j.ID)
		w.Job, w.seen, w.linked = Job{Job: j.Job, Folder: filepath.Join(into, name)}, map[fs.Ref]bool{}, map[fs.Ref]string{}
		err := w.copy(ctx, place{w.top, name, "."}, fs.Node{Ref: j.Records, Type: abi.S_IFDIR})
		if err == nil && j.Top != nil {
			err = w.copy(ctx, place{w.top, name + "/job", "job"}, fs.Node{Ref: *j.Top, Type: abi.S_IFDIR})
		}
		if err != nil {
			return err
		}
		if records := filepath.Join(w.Folder, message.RecordsName); hostfile.Exists(records) {
			if err := w.addProgress(records); err != nil {
				w.lacksRoom = w.lacksRoom || hostfile.IsFull(err)
				w.lose(message.RecordsName, fmt.Errorf("%s: %w", progressDoubt, err))
			} else {
				whole = append(whole, records)
			}
		}
		r.Jobs = append(r.Jobs, w.Job)
	}
	if len(whole) == 0 {
		return nil
	}
	joined := filepath.Join(into, carriedName)
	r.Notes = append(r.Notes, fmt.Sprintf("each job that has a %s is from an earlier chip: make one for them all with `rookery up --from %s`, and attach to them there",
		message.RecordsName, joined))
	return joinArchives(joined, whole, func(to archive.Sink) archive.Sink { return to })
}

const progressDoubt = "`attach` may repeat changes that have been made in the job's folders"

// addProgress writes into a job's archive how far clients have got with its changes.
func (w *writer) addProgress(records string) error {
	doubted := map[string]bool{}
	find := func(name message.ProgressKey, f *archive.Folder) (*archive.Progress, error) {
		home := backup.ProgressHome(name, len(w.remains))
		if n := w.remains[home]; n != nil {
			return backup.DecodeProgress(job.StoppedProgress(n, name))
		}
		if folder := string(f.HostPath); f.Journal != nil && !doubted[folder] { // any other change checks what it replaces
			doubted[folder] = true
			w.lose(message.RecordsName, fmt.Sprintf("%s: only kernel %d knew which %s has", progressDoubt, home, folder))
		}
		return nil, nil
	}
	return joinArchives(records, []string{records}, func(to archive.Sink) archive.Sink {
		return &backup.ProgressSink{Sink: to, Job: uint64(w.ID), Find: find}
	})
}

// joinArchives writes one with the header of the first of some others, and with the records of all, which go through a filter.
func joinArchives(path string, parts []string, filter func(archive.Sink) archive.Sink) error {
	return hostfile.WriteWith(path, 0o600, func(f *os.File) error {
		var w *archive.Writer
		out := bufio.NewWriterSize(f, 1<<20)
		copyPart := func(from *os.File) error {
			defer from.Close()
			r, err := archive.NewReader(from)
			if err == nil && w == nil {
				if !slices.Contains(r.Header.RequiredFeatures, archive.FeatureViews) {
					r.Header.RequiredFeatures = append(r.Header.RequiredFeatures, archive.FeatureViews)
				}
				w, err = archive.NewWriter(out, r.Header)
			}
			if err != nil {
				return err
			}
			return r.CopyTo(filter(w))
		}
		for _, part := range parts {
			from, err := os.Open(part)
			if err == nil {
				err = copyPart(from)
			}
			if err != nil {
				return err
			}
		}
		return errors.Join(w.Close(), out.Flush())
	})
}
