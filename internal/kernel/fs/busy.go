package fs

import (
	"maps"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/storage/image"
)

// A file is never run and open for writing at once: the second of the two fails with ETXTBSY.
//
// Each kernel counts its own writers and runners of a file, and tells nobody when one ends. The home knows only where
// they may be. It takes a census there when an exec meets a possible writer, or a writer a possible runner, and
// so never in a build that does neither.
//
// Invariant: a kernel with a runner of a file is its home, a holder of its attributes or one of its users (use.go),
// unless the file is of a job's base. Then it is among shownTo, or runs the original.
// One with a writer of a program is its home or among its writers, since a program
// is opened for writing only at its home, and a file that becomes one takes its users for writers.

func init() { codec.Register(countAccesses{}, accesses{}, (*flushTo)(nil), ping{}) }

// access is what an open file does that another may have to be refused for.
type access uint8

const (
	onlyReads access = iota
	writing
	running
)

// accesses are those of one kernel to one file.
type accesses struct {
	Count [running + 1]int32
	// Moved says that an open file has left with its process, and will be closed on some other kernel.
	Moved bool
}

func (s *state) countAccess(file Ref, kind access, more int32) {
	if kind == onlyReads {
		return
	}
	a := s.accesses[file.Inode]
	a.Count[kind] += more
	if s.accesses[file.Inode] = a; a.Count[writing]+a.Count[running] == 0 {
		delete(s.accesses, file.Inode)
	}
	if volume := file.Volume.Name(); kind == writing && (file.Volume.Kind == Job || file.Volume.Kind == Live) {
		if s.volumeWriters[volume] += more; s.volumeWriters[volume] == 0 {
			delete(s.volumeWriters, volume)
		}
	}
}

// Writing reports whether a file of one of a job's volumes has been opened for writing on this kernel, and is still open.
func Writing(n *node.Node, volumes []node.Name) bool {
	return slices.ContainsFunc(volumes, func(volume node.Name) bool { return part.Of(n).volumeWriters[volume] > 0 })
}

// Written lists the inodes of all files that have been opened for writing on this kernel, and are still open.
func Written(n *node.Node) []node.Name {
	all := part.Of(n).accesses
	return slices.DeleteFunc(slices.SortedFunc(maps.Keys(all), compareInodes), func(file node.Name) bool { return all[file].Count[writing] == 0 })
}

// begin counts what the open file does, until it is closed.
func (f *regular) begin(n *node.Node, kind access) *regular {
	f.access = kind
	part.Of(n).countAccess(f.opened.Ref, kind, 1)
	return f
}

// EndWriting implements caps.WriteEnder.
func (f *regular) EndWriting(n *node.Node) {
	if f.access == writing {
		f.release(n, dropHold{File: f.opened.Ref, Access: writing, Stays: true})
		f.access = onlyReads
	}
}

// isProgram reports whether the file could be run, or may still be running.
func (a *Attributes) isProgram() bool { return a.Mode&0o111 != 0 || a.WasProgram }

func (in *inode) mayBeWritten(n *node.Node, name node.Name) bool {
	return len(in.writers) > 0 || part.Of(n).accesses[name].Count[writing] > 0
}

// refuseIfWritten goes before an exec. It is for the task whose turn it is.
func (in *inode) refuseIfWritten(t *node.Task, c *census, file Ref) error {
	if in.Mode&0o111 == 0 {
		return nil
	}
	err := c.take(t, file, writing, in.writers)
	if err == nil {
		in.writers = nil
	}
	return err
}

// refuseIfRun goes before an open for writing. It is for the task whose turn it is, once no grant is left.
func (in *inode) refuseIfRun(t *node.Task, c *census, file Ref) error {
	suspects := in.users
	if file.inBase() {
		suspects = in.shownTo
	}
	if err := c.take(t, file, running, suspects); err != nil || !in.mayRunUncounted(t.Node, file) {
		return err
	}
	return c.search.step(t, file, watchRunners{Program: file}, watchRunners{Program: file, End: true})
}

// mayRunUncounted reports whether the file is a program of the base, which is run with no word
// to anyone. A linker that removes its old output first, as GNU ld does, never gets here.
func (in *inode) mayRunUncounted(n *node.Node, file Ref) bool {
	if !file.inBase() {
		return false
	}
	content := part.Of(n).tree(n, file.Volume).Content(file.node())
	if content == (image.Hash{}) || !n.CanRead(content) {
		return false
	}
	var magic [4]byte
	n.Disk.ReadAt(content, magic[:], 0)
	return string(magic[:]) == "\x7fELF"
}

// A census finds out whether a file has an access of some kind.
//
// An exit or an unmap does not wait for the files that it lets go of, and nor does the close of one that has moved.
// So if an access is found, every kernel first sees its earlier messages delivered, and it is looked for again.
type census struct {
	first, everywhere, flush, second node.Round
	search                           search
	asked, found                     node.Set
	moved                            bool
}

// take returns ETXTBSY if the home or one of the suspects has such an access, and otherwise ErrWait or nil.
func (c *census) take(t *node.Task, file Ref, kind access, suspects node.Set) error {
	n := t.Node
	if c.asked == nil {
		if c.asked.AddAll(suspects); part.Of(n).accesses[file.Inode].Count[kind] > 0 {
			c.asked.Add(n.ID)
		}
	}
	request := countAccesses{file}
	if err := c.first.AskAll(t, c.asked, request); err != nil {
		return err
	}
	for i, id := range c.asked {
		if a := accessesIn(&c.first, i); a.Count[kind] > 0 {
			c.found.Add(id)
			c.moved = c.moved || a.Moved
		}
	}
	if len(c.found) == 0 {
		return nil
	}
	if c.moved { // then its end may take two messages, one after the other
		if err := flushAll(t, &c.everywhere, n.Everyone()); err != nil {
			return err
		}
	}
	if err := flushAll(t, &c.flush, c.found); err != nil {
		return err
	}
	if err := c.second.AskAll(t, c.found, request); err != nil {
		return err
	}
	for i := range c.found {
		if accessesIn(&c.second, i).Count[kind] > 0 {
			return abi.ETXTBSY
		}
	}
	return nil
}

func accessesIn(round *node.Round, i int) accesses {
	answer, _ := round.Answer(i)
	return answer.(accesses)
}

// countAccesses answers with a kernel's accesses.
type countAccesses struct{ File Ref }

func (r countAccesses) Serve(t *node.Task) (any, error) {
	return part.Of(t.Node).accesses[r.File.Inode], nil
}

// flushAll returns nil when all that any kernel had sent to these has been delivered.
func flushAll(t *node.Task, round *node.Round, to node.Set) error {
	for id := round.Len(); id < t.Node.Kernels(); id++ {
		round.Ask(t, node.ID(id), &flushTo{To: to})
	}
	return round.Wait()
}

type flushTo struct {
	To    node.Set
	round node.Round
}

func (r *flushTo) Serve(t *node.Task) (any, error) { return nil, r.round.AskAll(t, r.To, ping{}) }

type ping struct{}

func (ping) Serve(*node.Task) (any, error) { return nil, nil }
