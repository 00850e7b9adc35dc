package fs

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// A job's standard stream may be a file that the job also finds in a live folder. The stream goes through the job's client and
// the name through the folder's server, and the two must be one file to the job. So the stream's home hears of every use of the name.
//
// Invariant: a call uses such a name only after the folder has all that was written to the stream. While the file is open by name,
// a write to the stream returns only once the folder has it. Package job does the rest: see its alias.go.

func init() { codec.Register((*aliasSearch)(nil)) }

// An Alias is such a stream.
type Alias struct {
	Home node.ID
	// HostInode is the file's number on the host. Inode is the st_ino that it had in the folder when the job began, or 0.
	// Those are unrelated if a guest has made the file.
	HostInode, Inode uint64
	Stream           AliasedStream
}

// An AliasedStream is a plain value of a registered type. It makes what is sent to the Home.
type AliasedStream interface {
	// Use is answered once the call may go on.
	Use(AliasUse) node.Request
	// Closed ends an AliasUse that Opens.
	Closed() node.Notice
}

// An AliasUse is what a call does with the file.
type AliasUse struct {
	// Opens says that the file has been opened. Such a use does not fail.
	Opens bool
	// Rewrites says that its bytes or its size may change, and Syncs that the stream is to be saved on the host's disk.
	Rewrites, Syncs bool
	// ByHome says that the file's home asks, for a call of another job: see printers.go.
	ByHome bool
}

// WithAliases returns the view of a process that has more aliases.
func (c Context) WithAliases(more []Alias) Context {
	if c.Aliases != nil {
		more = append(more, *c.Aliases...)
	}
	c.Aliases = &more
	return c
}

// An aliasSearch finds the aliases of one file, and tells their homes.
type aliasSearch struct {
	finder  finder
	file    *Node // once its name has been looked up
	matched bool
	aliases []Alias
	round   node.Round
	opened  *caps.Ticket
}

func (s *aliasSearch) match(t *node.Task, all []Alias) error {
	if s.matched || s.file.Type != abi.S_IFREG || s.file.Volume.Kind != Live {
		return nil
	}
	a, err := part.Of(t.Node).attributesOf(t, &s.finder.ask, *s.file)
	if err != nil {
		return err
	}
	// The higher bits differ in a copy of a folder. A file that is taken for an alias by mistake only costs time.
	const hostBits = 1<<47 - 1
	for _, alias := range all {
		if a.Number != 0 && a.Number&hostBits == alias.HostInode&hostBits || a.stat(s.file.Ref).Ino == alias.Inode {
			s.aliases = append(s.aliases, alias)
		}
	}
	s.matched = true
	return nil
}

func useAliases(t *node.Task, round *node.Round, aliases []Alias, use AliasUse) error {
	for _, alias := range aliases[round.Len():] {
		round.Ask(t, alias.Home, alias.Stream.Use(use))
	}
	if err := round.Wait(); err != nil {
		return err
	}
	for i := range round.Len() {
		if _, err := round.Answer(i); err != nil {
			return err
		}
	}
	return nil
}

// awaitAliases returns nil once the call may use its last name. Errors that the name has are left for the call to find.
func (p *Path) awaitAliases(t *node.Task) error {
	if p.caller.Aliases == nil || p.stage != atName || p.dir.Volume.Kind != Live || p.namesNoEntry() {
		return nil
	}
	if p.progress().aliases == nil {
		p.more.aliases = new(aliasSearch)
	}
	s := p.more.aliases
	var err error
	if s.file == nil {
		var file Node
		if file, err = s.finder.lookup(t, &p.caller, p.dir, p.name, wantAttributes); err != node.ErrWait {
			s.file = &file
		}
	}
	if err == nil {
		err = s.match(t, *p.caller.Aliases)
	}
	if err == node.ErrWait || err == abi.ERESTARTNOINTR {
		return err
	}
	s.matched = true
	return useAliases(t, &s.round, s.aliases, AliasUse{Rewrites: p.rewrites})
}

// openAmongAliases is Open for a caller that has some.
func (p *Path) openAmongAliases(t *node.Task, flags, mode uint32) (caps.Ticket, error) {
	if p.more == nil || p.more.aliases == nil || p.more.aliases.opened == nil {
		ticket, err := p.open(t, flags, mode)
		if err != nil || ticket.Cap.Derived || p.found.Type != abi.S_IFREG || p.found.Volume.Kind != Live {
			return ticket, err
		}
		p.progress().aliases = &aliasSearch{file: new(p.found), opened: &ticket}
	}
	s := p.more.aliases
	if err := s.match(t, *p.caller.Aliases); err == node.ErrWait {
		return caps.Ticket{}, err
	}
	s.matched = true
	if err := useAliases(t, &s.round, s.aliases, AliasUse{Opens: true, Rewrites: p.rewrites}); err == node.ErrWait {
		return caps.Ticket{}, err
	}
	if len(s.aliases) > 0 {
		d, _ := caps.Find(t.Node, s.opened.Cap)
		d.File().(*regular).aliases = new(s.aliases)
	}
	return *s.opened, nil
}

func (f *regular) leaveAliases(n *node.Node) {
	if f.aliases != nil {
		for _, alias := range *f.aliases {
			n.Tell(alias.Home, alias.Stream.Closed())
		}
		f.aliases = nil
	}
}

// Sync implements Syncer. As on Linux, fsync saves what was written through any description of the file.
func (f *regular) Sync(t *node.Task, c *caps.Call) error {
	if f.aliases == nil {
		return nil
	}
	if c.State == nil {
		c.State = new(aliasSearch)
	}
	return useAliases(t, &c.State.(*aliasSearch).round, *f.aliases, AliasUse{Syncs: true})
}
