package fs

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/coherence"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*moveDirectory)(nil)) }

// moveDirectory is a rename that gives a directory another parent. Two of those could make a cycle
// between them, so in one volume they go one at a time, as on Linux. What is above a directory then
// stays so.
type moveDirectory struct {
	Move move

	line     *coherence.Line
	from, to climb
	move     node.Ask
}

func (r *moveDirectory) Serve(t *node.Task) (any, error) {
	if s, v := part.Of(t.Node), r.Move.From.Dir.Volume; r.line == nil {
		if r.line = s.sharedMoves; v.Kind == Job {
			job := s.job(t.Node, v)
			if job == nil {
				return nil, abi.ENOENT
			}
			r.line = job.moves
		} else if v.Kind == Live {
			r.line = gatewayPart.Of(t.Node).moves
		}
	}
	answer, err := r.step(t)
	if err != node.ErrWait {
		r.line.Unlock(t)
	}
	return answer, err
}

func (r *moveDirectory) step(t *node.Task) (renamed, error) {
	m := &r.Move
	if err := r.line.Lock(t); err != nil {
		return renamed{}, err
	}
	if err := r.from.step(t, m.From.Dir); err != nil {
		return renamed{}, err
	}
	if err := r.to.step(t, m.To.Dir); err != nil {
		return renamed{}, err
	}
	m.AboveFrom, m.AboveTo = r.from.passed, r.to.passed
	return m.start(t, &r.move)
}

func movesHome(n *node.Node, v Volume) node.ID {
	if v.Kind == Job || v.Kind == Live {
		return v.Anchor
	}
	return top(n, rootHome).Inode.Home
}

// deepest keeps a climb within a message.
const deepest = 1 << 20

// A climb lists a directory and those above it in its volume.
type climb struct {
	passed []node.Name
	ask    node.Ask
}

func (c *climb) step(t *node.Task, dir Ref) error {
	if c.passed == nil {
		c.passed = []node.Name{dir.Inode}
	}
	for s := part.Of(t.Node); ; {
		dir.Inode = c.passed[len(c.passed)-1]
		if _, isTop := s.mountPoint(t.Node, nil, dir); isTop {
			return nil
		}
		if len(c.passed) > deepest {
			return abi.ELOOP
		}
		up, err := s.lookupWritable(t, &c.ask, dir, "..", wantName)
		if err != nil {
			return err
		}
		c.passed = append(c.passed, up.Inode)
	}
}
