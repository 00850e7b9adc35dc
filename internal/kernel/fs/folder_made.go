package fs

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// A new file of a live folder takes its number from the host. spec/creates is the model.
//
// Invariant: no guest finds another number by its name. A maker that is not the gateway has the inode's turn until the number
// has come, so the gateway need not wait for it. Any other file is given its name only once its home has answered.

func init() { codec.Register(takeMade{}, noteMade{}) }

// takeMakersTurn follows the making of a file that has yet to ask for its name. If it gets none, the inode goes with the turn.
func (s *state) takeMakersTurn(t *node.Task, file Ref) {
	if isMadeAfar(&file.Volume, file.Inode) && s.inodes.Get(file.Inode).line.Lock(t) != nil {
		panic("a file that has never had a name is in use")
	}
}

func isMadeAfar(v *Volume, file node.Name) bool { return v.Kind == Live && file.Home != v.Anchor }

// tellMade follows the host's Create.
func (c *nameChange) tellMade(t *node.Task, g *gateway, name node.Name) {
	if made := c.noteNumber(g.files.Get(name)); c.hasMakersTurn {
		t.Node.Tell(name.Home, noteMade{name, made})
	} else if made != nil {
		c.links.Ask(t, name.Home, &update{File: Ref{c.volume, name}, Edit: *made})
	}
}

// noteNumber returns nil if no server has answered, or the host has taken the file away at once.
func (c *nameChange) noteNumber(file *hostFile) *takeMade {
	made := c.made
	if made.Number == 0 || file.seen.ID == (foldermsg.FileID{}) {
		return nil
	}
	if c.modeFollows {
		made.Mode = 0
	}
	// What is bound to a socket does not keep its inode, so the host's number could come again too soon.
	if c.keepsNumber || file.mode&abi.S_IFMT == abi.S_IFSOCK {
		made.Number = 0
	}
	if file.number, made.Volume = made.Number, c.volume; made.Mode != 0 {
		file.mode = file.mode&^0o777 | made.Mode&0o777
	}
	return &made
}

// noteMade ends the maker's turn. It comes ahead of the answer, which may wait for an edit of the file.
type noteMade struct {
	Inode node.Name
	Made  *takeMade // or nil
}

func (m noteMade) Deliver(n *node.Node, _ node.ID) {
	in := part.Of(n).inodes.Get(m.Inode)
	if m.Made != nil {
		_, _ = m.Made.apply(nil, in) // it cannot fail
	}
	in.line.EndTurn()
}

// takeMade is the Edit that gives a new file its numbers on the host, and any rights that a default ACL has given it there.
type takeMade struct {
	Volume         Volume
	Number, Device uint64
	Mode           uint32 // or 0
}

func (e takeMade) apply(_ *node.Task, in *inode) (any, error) {
	if in.Number, in.HostDevice = e.Number, e.Device; e.Mode != 0 {
		in.Mode = in.Mode&^0o777 | e.Mode&0o777
		in.Denied, in.live.filler = e.Volume.deniedBy(in.Mode), e.Volume.fillerOf(in.Mode)
	}
	return nil, nil
}
