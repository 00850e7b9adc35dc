package fs

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/anishathalye/porcupine"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
)

// A model is a tree of names as one kernel with one lock would keep it. Its errors come in Linux's order.
type model struct {
	root  node.Name
	names map[spot]Entry
}

type spot struct {
	dir  node.Name
	name string
}

func (p place) spot() spot { return spot{p.Dir.Inode, p.Name} }

// A fact is what a call says was so, or was done, at one moment while it was under way.
type fact struct {
	call  *nameCall
	holds func(model) (bool, model)
}

// facts are one for most calls. As on Linux, link looks the old name up before it makes the new, and a listing sees
// each name at a moment of its own. Only one of those is checked, or the orders to try would be too many.
func (e *nameCall) facts() (facts []fact) {
	sees := func(test func(model) bool) {
		facts = append(facts, fact{e, func(m model) (bool, model) { return test(m), m }})
	}
	switch {
	case e.verb == statDirectory:
		sees(func(model) bool { return e.err == nil })
	case e.verb == list && e.err != nil:
		sees(func(m model) bool { return e.err == abi.ENOENT && !m.has(e.at.Dir.Inode) })
	case e.verb == list:
		at := spot{e.at.Dir.Inode, e.to.Name}
		sees(func(m model) bool { return m.names[at].exists() == slices.Contains(e.listed, at.name) })
	case e.verb == stat, e.verb == chmod, e.verb == link && !e.file.exists():
		sees(func(m model) bool {
			return m.names[e.at.spot()] == e.file && e.err == errorUnless(e.file.exists(), abi.ENOENT)
		})
	case e.verb == link:
		sees(func(m model) bool { return m.names[e.at.spot()] == e.file })
		fallthrough
	default:
		facts = append(facts, fact{e, e.effect})
	}
	return facts
}

func errorUnless(ok bool, err error) error {
	if ok {
		return nil
	}
	return err
}

func (e *nameCall) effect(m model) (bool, model) {
	var err error
	switch old := m.names[e.at.spot()]; e.verb {
	case openOrCreate:
		if old.exists() {
			return !e.made && e.file == old && e.err == errorUnless(!old.isDir(), abi.EISDIR), m
		}
		m, err = m.add(e.at.spot(), e.file)
		return e.err == err && (e.made || err != nil), m
	case create, mkdir:
		m, err = m.add(e.at.spot(), e.file)
	case link:
		return m.link(e.to.spot(), e.file, e.err)
	case unlink, rmdir:
		if err = m.mayRemove(old, e.verb == rmdir); err == nil {
			m = m.with(e.at.spot(), Entry{})
		}
	default:
		m, err = m.rename(e.at.spot(), e.to.spot(), e.verb)
	}
	return e.err == err, m
}

func (m model) with(at spot, e Entry) model {
	m.names = maps.Clone(m.names)
	if m.names[at] = e; !e.exists() {
		delete(m.names, at)
	}
	return m
}

// parent is the directory in which a file has a name, or the zero Name.
func (m model) parent(file node.Name) node.Name {
	for at, e := range m.names {
		if e.Inode == file {
			return at.dir
		}
	}
	return node.Name{}
}

func (m model) has(file node.Name) bool { return file == m.root || m.parent(file) != node.Name{} }

func (m model) within(dir node.Name, e Entry) bool {
	for ; dir != (node.Name{}); dir = m.parent(dir) {
		if dir == e.Inode {
			return true
		}
	}
	return false
}

func (m model) add(at spot, e Entry) (model, error) {
	switch {
	case !m.has(at.dir):
		return m, abi.ENOENT
	case m.names[at].exists():
		return m, abi.EEXIST
	}
	return m.with(at, e), nil
}

// link fails if the file has lost its last name since it was looked up.
func (m model) link(at spot, file Entry, got error) (bool, model) {
	next, err := m.add(at, file)
	switch {
	case err == nil && got == abi.ENOENT:
		return !m.has(file.Inode), m
	case err != abi.EEXIST && got == abi.EPERM: // a grant may outlast its directory while rmdir is under way
		return file.isDir(), m
	}
	return got == err && (err != nil || !file.isDir() && m.has(file.Inode)), next
}

func (m model) mayRemove(old Entry, isDir bool) error {
	switch {
	case !old.exists():
		return abi.ENOENT
	case isDir && !old.isDir():
		return abi.ENOTDIR
	case !isDir && old.isDir():
		return abi.EISDIR
	}
	for at := range m.names {
		if at.dir == old.Inode {
			return abi.ENOTEMPTY
		}
	}
	return nil
}

func (m model) rename(from, to spot, how verb) (model, error) {
	moved, old := m.names[from], m.names[to]
	switch {
	case !moved.exists(), !m.has(to.dir), how == exchange && !old.exists():
		return m, abi.ENOENT
	case how == renameNoReplace && old.exists():
		return m, abi.EEXIST
	case m.within(to.dir, moved), how == exchange && m.within(from.dir, old):
		return m, abi.EINVAL
	case m.within(from.dir, old):
		return m, abi.ENOTEMPTY
	case moved == old:
		return m, nil
	case how == exchange:
		return m.with(from, old).with(to, moved), nil
	}
	if err := m.mayRemove(old, moved.isDir()); err != nil && old.exists() {
		return m, err
	}
	return m.with(from, Entry{}).with(to, moved), nil
}

// checkHistory returns "" if the facts can be put in an order, and otherwise the last calls of the shortest part
// of the history that cannot.
func checkHistory(first model, history []porcupine.Operation) string {
	rules := porcupine.Model{
		Init:  func() any { return first },
		Step:  func(state, input, _ any) (bool, any) { return input.(fact).holds(state.(model)) },
		Equal: func(a, b any) bool { return maps.Equal(a.(model).names, b.(model).names) },
	}
	if porcupine.CheckOperations(rules, history) {
		return ""
	}
	_, info := porcupine.CheckOperationsVerbose(rules, history, 0)
	longest := slices.MaxFunc(info.PartialLinearizations()[0], func(a, b []int) int { return len(a) - len(b) })
	var text strings.Builder
	text.WriteString("the calls are not linearizable; those with ! could not be placed\n")
	for i := max(0, len(longest)-25); i < min(len(history), len(longest)+15); i++ {
		op, placed := history[i], map[bool]string{true: " ", false: "!"}[slices.Contains(longest, i)]
		e := op.Input.(fact).call
		fmt.Fprintf(&text, "%s %d-%d %v: %v %v %q\n", placed, op.Call, op.Return, e, e.err, e.file.Inode, e.listed)
	}
	return text.String()
}
