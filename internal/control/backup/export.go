// Package backup moves a running chip's contents into an archive, and those of an archive into a new chip: its own files, and
// the finished jobs that nobody has collected. docs/upgrades.md is its manual.
//
// Invariant: the new chip gives a user all that the old one would have, and an export changes nothing of what that would give.
package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"rookery/internal/abi"
	"rookery/internal/control/chip"
	"rookery/internal/control/chipfiles"
	"rookery/internal/control/client"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/job/message"
	"rookery/internal/parallel"
	"rookery/internal/progress"
	"rookery/internal/release"
	"rookery/internal/storage/archive"
)

// A Source is a running chip, as its release lets a client use it.
type Source interface {
	Chip() *chip.Chip
	// Jobs lists the chip's jobs in the order of their ids.
	Jobs(ctx context.Context) ([]message.Job, error)
	Volumes(ctx context.Context) ([]message.Volume, error)
	Users(ctx context.Context) ([]message.User, error)
	Processes(ctx context.Context) ([]message.Process, error)
	// Kill ends a job, and keeps its results.
	Kill(ctx context.Context, id message.JobID) error
	// Exec runs a program of the host's on a kernel, where it sees all the chip's own files.
	Exec(ctx context.Context, program string, kernel int, volumes []client.VolumeMount, stdin io.Reader, stdout io.Writer) error
	// UnusedJobID is greater than the ids of all the jobs that a kernel has started, less the chip's JobBase.
	UnusedJobID(ctx context.Context, kernel int) (message.JobID, error)
	// ReadView gives a sink the view and the own files of a finished job, if it has any. The archive has the files of some volumes.
	ReadView(ctx context.Context, id message.JobID, volumes []string, sink archive.Sink) (Flaws, error)
	// StampView returns the Stamps that ReadView would.
	StampView(ctx context.Context, id message.JobID) (Stamps, error)
	// ReadJob gives a sink the output and the folders of a finished job, and leaves the job on the chip.
	ReadJob(ctx context.Context, id message.JobID, sink archive.Sink) (*archive.Outcome, error)
	// Backlogs lists the live folders that lack some of the chip's changes. ReadJob gives those of no other folder.
	// Unless final is set, it refuses to give any.
	Backlogs(ctx context.Context, final bool) ([]foldermsg.Behind, error)
	// HasCarried reports whether ReadJob has given a folder's changes with some job.
	HasCarried(foldermsg.Folder) bool
	// ReadBacklog gives a sink the changes of a folder that Backlogs has listed, unless its host has had those by now.
	ReadBacklog(ctx context.Context, m message.Mount, sink archive.Sink) error
}

// An Exporter writes the archive of a chip.
type Exporter struct {
	Source Source
	// EndJobs ends the jobs that run. Otherwise they are waited for.
	EndJobs bool
	// Final says that the chip is a copy which no client can reach, and which will not be used again. Processes that
	// have outlived their jobs are then ended, so that no file changes. Only such a chip's archive has the changes that
	// its folders have not synced: any other chip would make those too, and then they would be made twice.
	Final bool
	// Say is told what the user should know.
	Say func(string)
	// Incomplete is set by an Export that has left out some of a job's own files.
	Incomplete bool

	ended []message.JobID
	// found has the jobs that the chip had when it was first asked.
	found map[message.JobID]bool
}

const pollEvery = 100 * time.Millisecond

// ErrIncomplete is the error of an export, an import or an upgrade that has done all else. The user has been told which jobs those are.
var ErrIncomplete = errors.New("some jobs' own files are left out, and all else has been carried")

// IncompleteStatus is the exit status of such a command. The upgrades of later releases rely on it.
const IncompleteStatus = 3

// Export waits until no job runs, and writes the archive. It returns the files that changed meanwhile (moment.go).
func (e *Exporter) Export(ctx context.Context, to io.Writer) (changed []string, _ error) {
	e.Incomplete = false
	for {
		jobs, err := e.AwaitJobs(ctx)
		if err == nil && e.Final {
			err = e.endProcesses(ctx, jobs)
		}
		if err != nil {
			return nil, err
		}
		volumes, err := e.Source.Volumes(ctx)
		if err != nil {
			return nil, err
		}
		var m moment
		var header *archive.Header
		var w *archive.Writer
		changed, err := e.readFiles(ctx, jobs, usedNames(volumes), func() (_ archive.Sink, err error) {
			if m, err = e.takeMoment(ctx, jobs, usedNames(volumes)); err == nil {
				header, err = m.header(ctx, e.Source)
			}
			if err == nil {
				w, err = archive.NewWriter(to, header)
			}
			return w, err
		})
		if err != nil && header == nil { // nothing has been written. The proxy does not start if one of its volumes has been removed
			now, unlisted := e.Source.Volumes(ctx)
			if errors.Is(err, errOtherVolumes) || e.isAnyCollected(ctx, m.jobs) || unlisted == nil && !slices.Equal(usedNames(now), usedNames(volumes)) {
				continue
			}
		}
		if err != nil {
			return nil, err
		}
		ofJobs, err := e.readJobs(ctx, m.jobs, m.stamps, usedNames(volumes), w)
		if err != nil && e.isAnyCollected(ctx, m.jobs) {
			return nil, fmt.Errorf("%w; %w", err, errCollected)
		} else if err != nil {
			return nil, err
		}
		if err := e.readUnowned(ctx, m.behind, header.LastJobId-uint64(len(m.behind)), w); err != nil {
			return nil, err
		}
		return slices.Concat(changed, ofJobs), w.Close()
	}
}

var errCollected = errors.New("a job has been collected meanwhile, and only an export to a file can begin anew")

// isAnyCollected reports whether a client has taken any of some jobs since they were listed.
func (e *Exporter) isAnyCollected(ctx context.Context, listed []message.Job) bool {
	now, err := e.Source.Jobs(ctx)
	return err == nil && slices.ContainsFunc(listed, func(was message.Job) bool {
		return !slices.ContainsFunc(now, func(j message.Job) bool { return j.ID == was.ID && (was.Attached || !j.Attached) })
	})
}

// usedNames lists the volumes that have files. Any other is left for its first job to own.
func usedNames(volumes []message.Volume) (names []string) {
	for _, v := range volumes {
		if !v.Unused {
			names = append(names, v.Name)
		}
	}
	return names
}

// ReadFiles gives a sink the chip's files with those of some volumes, and returns those that changed meanwhile. The chip has some jobs.
func (e *Exporter) ReadFiles(ctx context.Context, jobs []message.Job, volumes []string, sink archive.Sink) (changed []string, _ error) {
	return e.readFiles(ctx, jobs, volumes, func() (archive.Sink, error) { return sink, nil })
}

// readFiles is ReadFiles, with begin as for chipfiles.Proxy.Read.
func (e *Exporter) readFiles(ctx context.Context, jobs []message.Job, volumes []string, begin func() (archive.Sink, error)) (changed []string, _ error) {
	err := withProxy(ctx, e.Source, jobs, volumes, func(p *chipfiles.Proxy) (err error) {
		changed, err = p.Read(begin, func(number int, use func(*chipfiles.Proxy) error) error {
			return withNthProxy(ctx, e.Source, jobs, volumes, number, use)
		})
		return err
	})
	return changed, err
}

// readJobs returns those of their own files that have changed since each had some stamps, as `cp` would name them.
func (e *Exporter) readJobs(ctx context.Context, jobs []message.Job, stamps []Stamps, volumes []string, sink archive.Sink) (changed []string, _ error) {
	for i, j := range jobs {
		progress.Say("job %d of %d", i+1, len(jobs))
		flaws, err := e.readJob(ctx, j, volumes, sink)
		if err != nil {
			return nil, fmt.Errorf("reading job %d: %w", j.ID, err)
		}
		for _, note := range flaws.Notes {
			e.Say(fmt.Sprintf("job %d: %s", j.ID, note))
		}
		e.Incomplete = e.Incomplete || flaws.LeftOut
		for _, file := range flaws.changedSince(stamps[i]) {
			changed = append(changed, fmt.Sprintf("%d:%s", j.ID, file))
		}
	}
	return changed, nil
}

func (e *Exporter) readJob(ctx context.Context, j message.Job, volumes []string, sink archive.Sink) (Flaws, error) {
	listing := &archive.Job{Id: uint64(j.ID), Args: AsBytes(j.Args), Dir: []byte(j.Dir), Status: int32(*cmp.Or(j.Status, &j.Exit)), Seconds: j.Seconds, OutputBytes: j.Output}
	listing.Name, listing.Owner = j.Name, j.Owner
	if err := sink.Put(listing); err != nil {
		return Flaws{}, err
	}
	flaws, err := e.Source.ReadView(ctx, j.ID, volumes, sink)
	if err != nil {
		return flaws, err
	}
	outcome, err := e.Source.ReadJob(ctx, j.ID, sink)
	if err != nil {
		return flaws, err
	}
	if slices.Contains(e.ended, j.ID) {
		noteEnded(listing, outcome, e.Say)
	}
	return flaws, sink.Put(outcome)
}

// Ended lists the jobs that EndJobs has ended.
func (e *Exporter) Ended() []message.JobID {
	return slices.Compact(slices.Sorted(slices.Values(e.ended)))
}

// AwaitJobs returns the chip's jobs once all have finished, and no client is collecting any.
func (e *Exporter) AwaitJobs(ctx context.Context) ([]message.Job, error) {
	return e.awaitJobsBut(ctx, func(message.Job) bool { return false })
}

func (e *Exporter) awaitJobsBut(ctx context.Context, passedOver func(message.Job) bool) ([]message.Job, error) {
	said := ""
	for {
		jobs, err := e.Source.Jobs(ctx)
		if err != nil {
			return nil, err
		}
		if e.found == nil {
			e.found = map[message.JobID]bool{}
			for _, j := range jobs {
				e.found[j.ID] = true
			}
		}
		jobs = slices.DeleteFunc(jobs, passedOver)
		var awaited []string
		for _, j := range jobs {
			switch {
			case j.HasEnded() && (!j.Attached || e.Final || e.EndJobs):
				continue
			case e.EndJobs:
				e.ended = append(e.ended, j.ID)
			case e.Final && (j.State == message.Blocked || !release.IsFirst(e.Source.Chip().Build)): // a copy has no live folder either
				return nil, fmt.Errorf("job %d has not finished: let it finish on the old chip, or give --end-jobs", j.ID)
			}
			awaited = append(awaited, fmt.Sprint(j.ID))
		}
		if len(awaited) == 0 {
			return jobs, nil
		}
		if list := strings.Join(awaited, ", "); e.EndJobs {
			e.kill(ctx, e.ended[len(e.ended)-len(awaited):])
		} else if list != said {
			e.Say(fmt.Sprintf("waiting for jobs to finish: %s (--end-jobs ends them)", list))
			said = list
		}
		if err := pause(ctx); err != nil {
			return nil, err
		}
	}
}

// HasNewJobs reports whether somebody has started a job since the export began, which still needs the chip. It is false if the chip does not say.
func (e *Exporter) HasNewJobs(ctx context.Context) bool {
	const patience = 10 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	jobs, _ := e.Source.Jobs(ctx)
	return e.found != nil && slices.ContainsFunc(jobs, func(j message.Job) bool {
		return !e.found[j.ID] && (!j.HasEnded() || j.Attached) && !isProxy(j)
	})
}

// kill ends jobs side by side, since each may take a second. One that has just been collected is no failure,
// and any other shows in the next listing.
func (e *Exporter) kill(ctx context.Context, ids []message.JobID) {
	_ = parallel.Each(len(ids), 32, func(i int) error {
		_ = e.Source.Kill(ctx, ids[i])
		return nil
	})
}

// endProcesses ends what jobs have left running, as a shutdown does: by SIGTERM, and after a while by SIGKILL.
func (e *Exporter) endProcesses(ctx context.Context, jobs []message.Job) error {
	const grace = 10 * time.Second
	var terminated time.Time
	for {
		left, err := e.Source.Processes(ctx)
		left = slices.DeleteFunc(left, func(p message.Process) bool { return p.State == "Z" || p.PID == 1 })
		if err != nil || len(left) == 0 {
			return err
		}
		var signals []abi.Signal
		if terminated.IsZero() {
			e.Say(fmt.Sprintf("ending the processes that have outlived their jobs, such as %s (%d in all)", left[0].Name, len(left)))
			terminated, signals = time.Now(), []abi.Signal{abi.SIGTERM, abi.SIGCONT}
		} else if time.Since(terminated) > grace {
			signals = []abi.Signal{abi.SIGKILL}
		}
		for _, signal := range signals {
			if err := withProxy(ctx, e.Source, jobs, nil, func(p *chipfiles.Proxy) error { return p.SignalAll(signal) }); err != nil {
				return err
			}
		}
		if err := pause(ctx); err != nil {
			return err
		}
	}
}

func describeChip(ctx context.Context, s Source, list []message.Volume) (*archive.Header, error) {
	c := s.Chip()
	var volumes []*archive.Volume
	for _, v := range list {
		volumes = append(volumes, &archive.Volume{Name: v.Name, Quota: v.Quota})
	}
	users, err := s.Users(ctx)
	if err != nil {
		return nil, err
	}
	unused := make([]message.JobID, c.Kernels())
	err = parallel.Each(len(unused), 64, func(kernel int) (err error) {
		unused[kernel], err = s.UnusedJobID(ctx, kernel)
		return err
	})
	if err != nil {
		return nil, err
	}
	return NewHeader(c, volumes, users, c.JobBase+uint64(slices.Max(unused)))
}

// NewHeader begins the archive of a chip.
func NewHeader(c *chip.Chip, volumes []*archive.Volume, users []message.User, lastJob uint64) (*archive.Header, error) {
	description := c.Description
	description.Hosts = nil
	text, err := json.Marshal(description)
	var features []string
	if len(volumes) > 0 {
		features = append(features, archive.FeatureVolumes)
	}
	var keys []*archive.User
	for _, u := range users {
		keys = append(keys, &archive.User{Name: u.Name, PublicKey: u.PublicKey[:]})
	}
	return &archive.Header{
		WrittenBy: release.Version(), Chip: text, ImageName: []byte(c.ImageName), ImageHash: c.Image[:],
		LastJobId: lastJob, Volumes: volumes, Users: keys, RequiredFeatures: features,
	}, err
}

func pause(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(pollEvery):
		return nil
	}
}

// AsBytes converts texts for an archive.
func AsBytes(texts []string) (all [][]byte) {
	for _, text := range texts {
		all = append(all, []byte(text))
	}
	return all
}

func asStrings(all [][]byte) (texts []string) {
	for _, text := range all {
		texts = append(texts, string(text))
	}
	return texts
}
