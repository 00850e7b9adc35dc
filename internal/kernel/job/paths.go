package job

import (
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"rookery/internal/codec"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
)

// Two machines may each have a folder at one path, and so may one machine if the first folder has been moved away. A compile
// server of one job would then take another job's paths for its own files. So a job claims its paths, at a home that their first names give.
//
// Invariant: all the jobs that have claimed a path, or one beneath it, have the same directory there. A claim lasts while a process may use it.
// A job that can have no other path starts without its claim while the home is blocked, and its user is told.

func init() {
	codec.Register((*claimPath)(nil), releasePath{}, (*claiming)(nil), verdict{}, (*needsPaths)(nil))
}

var errPathTaken = errors.New("another job has another folder at that path")

// A place is a path, and the folder that is there.
type place struct {
	message.PathClaim
	Top foldermsg.FileID
}

func (p place) equals(other place) bool {
	return p.Path == other.Path && p.Top == other.Top && slices.Equal(p.Way, other.Way)
}

func (p place) rivals(other place) bool {
	if p.Path == other.Path {
		return p.Top != other.Top
	}
	return p.hides(other) || other.hides(p)
}

// hides reports whether another directory than p's was at its path for a place that is beneath that.
func (p place) hides(inner place) bool {
	rest, isInner := strings.CutPrefix(inner.Path, p.Path)
	if !isInner || !strings.HasPrefix(rest, "/") {
		return false
	}
	steps := strings.Count(rest, "/")
	return len(p.Way) > 0 && steps < len(inner.Way) && inner.Way[steps] != p.Way[0]
}

type pathClaims struct{ list []*pathClaim }

// A pathClaim has at least one holder.
type pathClaim struct {
	place   place
	holders []pathHolder
}

type pathHolder struct {
	job    message.JobID
	anchor node.ID
}

var pathClaimsPart = node.NewPart(func(*node.Node) *pathClaims { return new(pathClaims) })

func hashedHome(n *node.Node, name string) node.ID {
	return node.ID(crc32.ChecksumIEEE([]byte(name)) % uint32(n.Kernels()))
}

func homeOfPath(n *node.Node, path string) node.ID {
	first, _, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/")
	return hashedHome(n, first)
}

func (all *pathClaims) add(p place, h pathHolder) {
	if i := slices.IndexFunc(all.list, func(c *pathClaim) bool { return c.place.equals(p) }); i >= 0 {
		all.list[i].holders = append(all.list[i].holders, h)
	} else {
		all.list = append(all.list, &pathClaim{p, []pathHolder{h}})
	}
}

func (all *pathClaims) release(path string, job message.JobID) {
	all.list = slices.DeleteFunc(all.list, func(c *pathClaim) bool {
		if c.place.Path == path {
			c.holders = slices.DeleteFunc(c.holders, func(h pathHolder) bool { return h.job == job })
		}
		return len(c.holders) == 0
	})
}

// A verdict answers a claimPath. Rival is a job that has another folder at Path.
type verdict struct {
	Granted bool
	Rival   message.JobID
	Path    string
}

type claimPath struct {
	Place place
	Job   message.JobID
	// Insists says that the job can have no other path. A rival is then asked whether it still needs its own.
	Insists bool

	asked verdict
	round node.Round
	until int64 // from then on the rival is taken to need it
}

func (r *claimPath) Serve(t *node.Task) (any, error) {
	for all := pathClaimsPart.Of(t.Node); ; r.round = (node.Round{}) {
		if r.round.Len() == 0 {
			i := slices.IndexFunc(all.list, func(c *pathClaim) bool { return c.place.rivals(r.Place) })
			if i < 0 {
				all.add(r.Place, pathHolder{r.Job, t.From})
				return verdict{Granted: true}, nil
			}
			rival := all.list[i].holders[0]
			if r.asked = (verdict{Rival: rival.job, Path: all.list[i].place.Path}); !r.Insists {
				return r.asked, nil
			}
			r.round.Ask(t, rival.anchor, &needsPaths{Job: rival.job})
			r.until = t.Node.Now() + node.LongPatience
		}
		if r.round.Wait() != nil {
			if t.Node.Now() < r.until {
				return nil, t.WakeAt(r.until)
			}
			return r.asked, nil
		}
		if needs, _ := r.round.Answer(0); needs.(bool) {
			return r.asked, nil
		}
		all.release(r.asked.Path, r.asked.Rival)
	}
}

// needsPaths answers whether a job that was anchored here has a process, or may yet get one that outlives it.
type needsPaths struct {
	Job message.JobID

	look freshLook
}

func (r *needsPaths) Serve(t *node.Task) (any, error) {
	for _, j := range part.Of(t.Node).jobs {
		switch {
		case j.paths == nil || j.paths.job != r.Job:
		case j.stage <= draining && !j.discarded:
			return true, nil
		case j.stage <= draining:
			return nil, j.changed.Wait(t)
		}
	}
	return r.look.findsProcess(t, r.Job)
}

type releasePath struct {
	Path string
	Job  message.JobID
}

func (r releasePath) Serve(t *node.Task) (any, error) {
	pathClaimsPart.Of(t.Node).release(r.Path, r.Job)
	return nil, nil
}

// heldPaths are a job's claims. They are kept by its view, by each that is yet to be answered, and by what it and its visitors leave running.
// Its methods take nil for a job that has none.
type heldPaths struct {
	job     message.JobID
	claims  []*claiming
	keepers int
}

func (h *heldPaths) keep(n *node.Node, more int) {
	if h == nil {
		return
	}
	if h.keepers += more; h.keepers == 0 {
		for _, c := range h.claims {
			n.Post(homeOfPath(n, c.place.Path), releasePath{c.place.Path, h.job})
		}
	}
}

// claimPaths returns nil once the job has those that it needs.
func (l *launch) claimPaths(t *node.Task, j *job) error {
	if len(j.start.Claims) == 0 {
		return nil
	}
	if j.paths == nil {
		j.beginClaims(t.Node)
	}
	for _, c := range j.paths.claims {
		if err := c.await(t, j); err != nil {
			return err
		}
	}
	return nil
}

func (j *job) beginClaims(n *node.Node) {
	j.paths = &heldPaths{job: j.id, keepers: 1}
	for _, claim := range j.start.Claims {
		if i := slices.IndexFunc(j.start.Mounts, func(m message.Mount) bool { return m.Guest == claim.Path && m.Dir != "" }); i >= 0 {
			c := &claiming{
				paths: j.paths, launching: j, place: place{claim, j.start.Mounts[i].Live.Top}, insists: claim.Path != j.start.JobPath, suspectAt: n.Now() + node.Second,
			}
			j.paths.claims = append(j.paths.claims, c)
			j.paths.keep(n, 1)
			n.Spawn(c)
		}
	}
}

// claiming is the Request that makes one claim. It has a task of its own, which can outlast the job.
type claiming struct {
	paths     *heldPaths
	launching *job // nil once it has its verdict
	place     place
	insists   bool
	waived    bool // the job has gone on without the verdict
	ask       node.Ask
	verdict   verdict
	suspectAt int64 // from then on the home is pinged
}

func (c *claiming) Serve(t *node.Task) (_ any, err error) {
	request := &claimPath{Place: c.place, Job: c.paths.job, Insists: c.insists}
	if c.verdict, err = node.Do[verdict](t, &c.ask, homeOfPath(t.Node, c.place.Path), request); err == node.ErrWait {
		return nil, err
	}
	c.launching.changed.WakeAll()
	c.launching = nil
	c.paths.keep(t.Node, -1)
	return nil, nil
}

func (c *claiming) await(t *node.Task, j *job) error {
	switch answered := c.launching == nil; {
	case c.verdict.Granted || c.waived && !answered:
		return nil
	case answered && c.insists:
		return fmt.Errorf("--mount %s: job %d, or a process that it has left running, has another folder at %s, and no path may name two: end that with `rookery kill %[2]d`, or name a place, as in --mount DIR:%[1]s",
			c.place.Path, c.verdict.Rival, c.verdict.Path)
	case answered:
		return errPathTaken
	case c.insists && j.stopping != nil:
		return fmt.Errorf("the job was stopped while it waited for the kernel that knows who has %s", c.place.Path)
	case t.Node.Now() < c.suspectAt:
		return t.WakeAt(c.suspectAt)
	case t.Silence(homeOfPath(t.Node, c.place.Path)) < node.LongPatience:
	case c.insists:
		c.waived = true
		j.notes.add("--mount %s: a kernel was blocked, so the job started with no check that no other job has another folder at that path", c.place.Path)
		return nil
	default: // nobody can tell who has the path, so the job does without it
		return errPathTaken
	}
	return node.ErrWait
}
