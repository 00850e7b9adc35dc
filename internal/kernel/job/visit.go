package job

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/storage/image"
)

// A visitor is a job that has the files of another, its outer job, at the same anchor. It has its own streams, status and limits.
//
// Invariant: a job is not forgotten while a visitor may use its files.

// enter returns the job that a Start is to visit, and fills in what the visitor inherits.
func (s *state) enter(n *node.Node, start *message.Start) (*job, error) {
	outer, imported := s.find(start.In), importsPart.Of(n).find(start.In)
	if imported != nil {
		outer = imported.files
	}
	switch {
	case imported != nil && !start.Copies:
		return nil, fmt.Errorf("job %d has ended", start.In)
	case imported != nil && outer == nil:
		return nil, fmt.Errorf("job %d came from an archive that has no files of it, but for those that `rookery attach` puts in place", start.In)
	case outer == nil:
		return nil, errors.New(unknown(start.In).Reason)
	case outer.stage == launching:
		return nil, fmt.Errorf("job %d has not started yet", outer.id)
	case !start.Copies && (outer.stage > draining || outer.stopping != nil || outer.lingering.over), outer.outer != nil && outer.stage > draining:
		return nil, fmt.Errorf("job %d has ended", outer.id)
	case outer.start.Emulated != nil:
		return nil, fmt.Errorf("job %d has only its host's files: use them there", outer.id)
	}
	// A visitor that names a user has that user's HOME, unless somebody has asked for another.
	defaultHome := outer.start.DefaultHome && !slices.ContainsFunc(start.Env, isHome)
	usersHome := defaultHome && start.User != ""
	start.DefaultHome = defaultHome && !usersHome
	start.User, start.Cwd, start.Image = cmp.Or(start.User, outer.start.User), cmp.Or(start.Cwd, outer.start.Cwd), outer.start.Image
	inherited := slices.DeleteFunc(slices.Clone(outer.start.Env), func(pair string) bool {
		key, _, _ := strings.Cut(pair, "=")
		return usersHome && isHome(pair) || slices.ContainsFunc(start.Env, func(own string) bool { return strings.HasPrefix(own, key+"=") })
	})
	start.Env, start.Dir = append(inherited, start.Env...), outer.start.Dir
	start.Mounts, start.SaveImage, start.Claims, start.Unkept = nil, "", nil, false
	return cmp.Or(outer.outer, outer), nil
}

// visit gives a new job the files of an outer one.
func (j *job) visit(n *node.Node, outer *job) {
	j.outer, j.view, j.folders, j.paths = outer, outer.view, outer.folders, outer.paths
	if entered := part.Of(n).find(j.start.In); entered != nil { // which may itself be a visitor
		j.view.Network = entered.view.Network
	}
	j.volumes = slices.Clone(outer.volumes)
	keepVolumes(n, j.volumes, 1)
	if j.start.Carried != (image.Hash{}) {
		j.view = fs.WithCarried(n, j.view, j.start.Carried)
	}
	if j.start.Drafts != "" {
		outer.drafts = append(outer.drafts, j.start.Drafts)
	}
	outer.visitors = append(outer.visitors, j)
}

// ownProblems leaves out those of another job's drafts. A job and its visitors share their mounts, and so a folder's report,
// but what a copy could not write has failed that copy alone.
func (j *job) ownProblems(all []string) []string {
	return slices.DeleteFunc(all, func(problem string) bool {
		subject, _, _ := strings.Cut(problem, ": ") // the rest may say where the bytes are of a file that once was a draft
		return slices.ContainsFunc(cmp.Or(j.outer, j).drafts, func(prefix string) bool { return prefix != j.start.Drafts && strings.Contains(subject, prefix) })
	})
}

// forgetDrafts is for a visitor that has had its last report. Its drafts need no filter unless they have had a problem.
func (j *job) forgetDrafts() {
	isOwn := func(problem string) bool { return strings.Contains(problem, j.start.Drafts) }
	if j.outer != nil && !slices.ContainsFunc(j.problems, isOwn) {
		j.outer.drafts = slices.DeleteFunc(j.outer.drafts, func(prefix string) bool { return prefix == j.start.Drafts })
	}
}

// catchUp is mountFolders for a visitor.
func (l *launch) catchUp(t *node.Task, j *job) error {
	if j.outer == nil {
		return nil
	}
	if j.stopping != nil { // it may be waiting for a server
		l.folder.Interrupt(t)
	}
	if !j.start.Copies {
		return j.checkFolders(t, &l.folder)
	} else if l.caughtUp {
		return nil
	}
	away, err := fs.CheckVisited(t, &l.folder, j.folders, true)
	if l.caughtUp = err == nil; away != nil {
		j.notes.addOnce("the job's folders are out of reach, so this could not change them, and had them only as the chip last saw them: their host may have newer files, and more")
		j.view = fs.WithOffline(j.view, away)
		j.folders = slices.DeleteFunc(slices.Clone(j.folders), func(v fs.Volume) bool { return slices.Contains(away, v) })
	}
	return err
}

// leave is for a visitor that has no more use for the files. It may be called again.
func (j *job) leave() {
	if j.outer != nil {
		j.outer.visitors = slices.DeleteFunc(j.outer.visitors, func(other *job) bool { return other == j })
		j.outer.changed.WakeAll()
	}
}

// endVisits returns nil once the visitors of a job that ends have no process left. A copy may go on.
func (j *job) endVisits(t *node.Task) (err error) {
	for _, v := range cmp.Or(j.outer, j).visitors {
		if v.start.Copies || j.outer != nil && v.start.In != j.id {
			continue
		}
		if v.stop(t.Node, stopGrace); v.isBeingStopped() {
			err = v.changed.Wait(t)
		}
	}
	for len(j.leftByVisitors) > 0 && j.stopping != nil && err == nil {
		if _, err = j.leftByVisitors[0].Serve(t); err == nil {
			j.leftByVisitors = j.leftByVisitors[1:]
		}
	}
	return err
}

// bequeath is for a job that has ended. What a visitor has left running is killed if its outer job's processes are.
func (j *job) bequeath() {
	if j.outer != nil && j.outer.stage <= draining && j.stopping == nil && !j.start.Copies {
		j.hasStragglers = true
		j.outer.leftByVisitors = append(j.outer.leftByVisitors, &proc.Tally{Job: j.root.Job, Kill: true})
	}
}

// forgetLeftBy is for a visitor whose last process has ended.
func (s *state) forgetLeftBy(visitor node.Name) {
	for _, j := range s.jobs {
		if j.stopping == nil {
			j.leftByVisitors = slices.DeleteFunc(j.leftByVisitors, func(kill *proc.Tally) bool { return kill.Job == visitor })
		}
	}
}
