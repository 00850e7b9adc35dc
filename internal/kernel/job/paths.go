package job

import (
	"errors"
	"hash/crc32"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
)

// Two machines may each have a folder at one path, and so may one machine if the first folder has been moved away. A compile
// server of one job would then take another job's paths for its own files. So a job claims its path, at a home that the path's hash gives.
//
// Invariant: all the jobs that have claimed a path have the same directory there.

func init() { codec.Register(claimPath{}, releasePath{}, (*claiming)(nil)) }

var errPathTaken = errors.New("another job has another folder at that path")

type pathClaims struct{ byPath map[string]*pathClaim }

type pathClaim struct {
	top  foldermsg.FileID
	jobs []message.JobID
}

var pathClaimsPart = node.NewPart(func(*node.Node) *pathClaims { return &pathClaims{map[string]*pathClaim{}} })

func hashedHome(n *node.Node, path string) node.ID {
	return node.ID(crc32.ChecksumIEEE([]byte(path)) % uint32(n.Kernels()))
}

// claimPath is answered with whether the job may have the path.
type claimPath struct {
	Path string
	Top  foldermsg.FileID
	Job  message.JobID
}

func (r claimPath) Serve(t *node.Task) (any, error) {
	claims := pathClaimsPart.Of(t.Node).byPath
	if claims[r.Path] == nil {
		claims[r.Path] = &pathClaim{top: r.Top}
	}
	claim := claims[r.Path]
	if claim.top == r.Top {
		claim.jobs = append(claim.jobs, r.Job)
	}
	return claim.top == r.Top, nil
}

type releasePath struct {
	Path string
	Job  message.JobID
}

func (r releasePath) Serve(t *node.Task) (any, error) {
	claims := pathClaimsPart.Of(t.Node).byPath
	if claim := claims[r.Path]; claim != nil {
		claim.jobs = slices.DeleteFunc(claim.jobs, func(id message.JobID) bool { return id == r.Job })
		if len(claim.jobs) == 0 {
			delete(claims, r.Path)
		}
	}
	return nil, nil
}

// claimPath returns nil once the job has its path, if it needs one.
func (l *launch) claimPath(t *node.Task, j *job) error {
	i := slices.IndexFunc(j.start.Mounts, func(m message.Mount) bool { return m.Guest == j.start.JobPath && m.Dir != "" })
	if !j.start.ClaimsPath || i < 0 {
		return nil
	}
	if l.claim == nil {
		l.claim = &claiming{job: j, claim: claimPath{j.start.JobPath, j.start.Mounts[i].Live.Top, j.id}, suspectAt: t.Node.Now() + node.Second}
		t.Node.Spawn(l.claim)
	}
	switch c := l.claim; {
	case c.granted:
		return nil
	case c.answered:
		return errPathTaken
	case t.Node.Now() < c.suspectAt:
		return t.WakeAt(c.suspectAt)
	case t.Silence(hashedHome(t.Node, j.start.JobPath)) >= node.LongPatience: // nobody can tell who has the path, so the job does without it
		return errPathTaken
	}
	return node.ErrWait
}

// claiming is the Request that makes a job's claim. It has a task of its own, which can outlast the job. The release comes after it.
type claiming struct {
	job               *job
	claim             claimPath
	ask               node.Ask
	answered, granted bool
	suspectAt         int64 // from then on the home is pinged
}

func (c *claiming) Serve(t *node.Task) (_ any, err error) {
	if c.granted, err = node.Do[bool](t, &c.ask, hashedHome(t.Node, c.claim.Path), c.claim); err == node.ErrWait {
		return nil, err
	}
	c.answered = true
	c.job.changed.WakeAll()
	return nil, nil
}

func (j *job) releasePath(n *node.Node) {
	if j.start.ClaimsPath {
		n.Post(hashedHome(n, j.start.JobPath), releasePath{j.start.JobPath, j.id})
	}
}
