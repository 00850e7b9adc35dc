package job

import (
	"bytes"
	"fmt"
	"path"
	"slices"
	"strings"

	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
	"rookery/internal/storage/image"
)

// readers is how many pieces of files are fetched at once. The files are homed wherever they were
// made, so one at a time would cost a round trip for each.
const readers = 32

// sending streams what a job has changed in its root to its client.
type sending struct {
	// covered are the directories of the tree whose files the client leaves out. heirs has the name that has taken the bytes of one there.
	covered []string
	heirs   map[string]string

	credit    int
	notes     notes
	failure   string // why the changes are not all there
	partial   bool   // a file could not be sent
	tooLong   bool   // since its path is
	begun     bool
	survey    fs.Survey
	surveyed  bool
	found     fs.Findings
	changes   fs.Findings // those of them that are left
	next      *fs.Change  // taken from those, and not yet all cut into pieces
	offset    int64       // in that
	sparse    bool        // that has had a piece of zeros, so its holes are sought
	seek      fs.Seek
	withdrawn string   // the last file that could not be read whole
	pieces    []*piece // in the order in which they go
}

// A piece is a Change, or some bytes of the file that it describes, or both.
type piece struct {
	change *message.Change
	path   string
	file   fs.Ref
	offset int64
	size   int
	read   fs.Read
	data   []byte

	hasData, failed bool
}

func (s *sending) step(t *node.Task, c *client) error {
	j := c.job
	if !s.begun {
		if err := s.noteUnkept(t, j); err != nil {
			return err
		}
		s.begun = true
	}
	if !j.savesRoot() {
		return nil
	}
	return s.sendTree(t, j.view.Mounts.Root, c.peer, c.gone)
}

// sendTree sends the changes below the top of one of a job's volumes to a client, which may have gone.
func (s *sending) sendTree(t *node.Task, top fs.Ref, to machine.Peer, gone bool) error {
	if !s.surveyed {
		changes, err := s.survey.Step(t, top)
		if err == node.ErrWait {
			return err
		} else if err != nil {
			s.failure = fmt.Sprintf("listing what the job changed: %v", err)
		}
		s.found, s.changes, s.surveyed = changes, changes, true
		s.next = s.changes.Take(t.Node)
	}
	for {
		if gone {
			if s.seek.Begun() && !s.skipHole(t) {
				return node.ErrWait
			}
			s.changes, s.next = fs.Findings{}, nil // the reads that have begun are still seen through
		}
		for len(s.pieces) < readers && s.next != nil && s.skipHole(t) {
			s.cut(t.Node)
		}
		if len(s.pieces) == 0 && s.next == nil {
			return nil
		} else if len(s.pieces) == 0 {
			return node.ErrWait
		}
		for _, p := range s.pieces {
			p.fetch(t)
		}
		if p := s.pieces[0]; p.size > 0 || s.credit <= 0 && !gone {
			return node.ErrWait
		}
		s.send(t.Node, to, s.pieces[0])
		s.pieces = s.pieces[1:]
	}
}

// skipHole reports whether the next piece can be cut. A file may have terabytes of holes, which must not be read one piece
// at a time. Its last byte always is, and so shows if it has shrunk.
func (s *sending) skipHole(t *node.Task) bool {
	if !s.sparse {
		return true
	}
	c := s.next
	data, err := s.seek.Step(t, c.File, s.offset)
	if err == node.ErrWait {
		return false
	}
	if err != nil || data >= c.Size {
		data = c.Size - 1
	}
	s.offset = data
	return true
}

// cut makes the next piece.
func (s *sending) cut(n *node.Node) {
	c := *s.next
	p := &piece{path: c.Path, file: c.File, offset: s.offset}
	if s.offset == 0 {
		p.change = s.describe(c)
	}
	if m := p.change; s.offset > 0 || m != nil && m.Mode.Type() == image.Regular && m.Link == "" && m.Content == (image.Hash{}) {
		p.size = int(min(c.Size-s.offset, caps.MaxTransfer))
	}
	if s.offset += int64(p.size); p.size == 0 || s.offset == c.Size {
		s.next, s.offset, s.sparse = s.changes.Take(n), 0, false
	}
	s.pieces = append(s.pieces, p)
}

func (s *sending) describe(c fs.Change) *message.Change {
	if c.Skipped != "" {
		s.notes.add("%q was not saved: %s", path.Join("/", c.Path), c.Skipped)
		if c.Skipped == fs.TooLong {
			s.partial, s.tooLong = true, true
		}
	}
	switch {
	case c.Removed:
		return &message.Change{Path: c.Path}
	case c.Skipped != "":
		return nil
	case c.Path == ".":
		c.Path = ""
	}
	return &message.Change{
		Path: c.Path, Mode: c.Mode, Mtime: c.Mtime, Size: c.Size, Target: c.Target, Content: c.Content,
		UID: c.UID, GID: c.GID, Xattrs: c.Xattrs, Link: s.linkOf(c),
	}
}

// linkOf is the earlier name of a file by which the client has its bytes, if there is one.
func (s *sending) linkOf(c fs.Change) string {
	isCovered := func(name string) bool {
		return slices.ContainsFunc(s.covered, func(dir string) bool { return strings.HasPrefix(name, dir+"/") })
	}
	if !isCovered(c.Link) || isCovered(c.Path) {
		return c.Link
	}
	heir, found := s.heirs[c.Link]
	if !found {
		s.heirs[c.Link] = c.Path
	}
	return heir
}

// fetch sets size to 0 once the bytes are here.
func (p *piece) fetch(t *node.Task) {
	if p.size == 0 {
		return
	}
	data, err := p.read.Step(t, p.file, p.offset, p.size)
	if err == node.ErrWait {
		return
	}
	p.hasData, p.failed = true, err != nil || len(data) < p.size
	p.size, p.data = 0, bytes.Clone(bytes.TrimRight(data, "\x00"))
	t.Node.Charge(len(data))
}

func (s *sending) send(n *node.Node, to machine.Peer, p *piece) {
	if p.change != nil {
		s.credit -= p.change.Cost()
		n.TellClient(to, *p.change)
	}
	switch {
	case p.failed && s.withdrawn != p.path:
		s.withdrawn, s.partial = p.path, true
		s.notes.add("%q was not saved: a process that outlived the job changed it meanwhile", path.Join("/", p.path))
		n.TellClient(to, message.Withdrawn{})
	case p.hasData && s.withdrawn != p.path:
		data := message.Data{Stream: message.Files, Offset: p.offset, Bytes: p.data}
		s.credit -= data.Cost()
		n.TellClient(to, data)
		s.sparse = s.sparse || len(p.data) == 0 && s.offset > 0 && s.next != nil && s.next.File == p.file
	}
}
