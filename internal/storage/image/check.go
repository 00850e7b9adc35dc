package image

import "strings"

// CheckIndex fails unless every method of the index's Tree would end and agree with the others. Open trusts the records, so this is
// for an index that a stranger may have made. It reads them all.
func CheckIndex(index []byte) error {
	t, err := Open(index)
	if err != nil {
		return err
	}
	if !t.pointsWithin() || !t.isTree() || !t.namesAgree() {
		return errDamaged
	}
	return nil
}

// pointsWithin reports whether all offsets and numbers of nodes are in range.
func (t *Tree) pointsWithin() bool {
	within := func(offset []byte, length uint64, text string) bool {
		return length <= uint64(len(text)) && uint64(le.Uint32(offset)) <= uint64(len(text))-length
	}
	for n := range Node(t.Len()) {
		r := t.record(n)
		if !within(r[atName:], uint64(le.Uint16(r[atNameLen:])), t.text) || int(max(t.FirstName(n), t.NextName(n))) >= t.Len() ||
			t.Mode(n).Type() == Symlink && !within(r[atFirst:], uint64(t.Size(n)), t.text) {
			return false
		}
		if row := t.annex.row(n); row != nil && !within(row[rowXattrs:], uint64(le.Uint32(row[rowXattrsLen:])), t.annex.text) {
			return false
		}
	}
	used := 0
	for at := 0; at < len(t.slots); at += 4 {
		if n := int(le.Uint32(t.slots[at:])); n >= t.Len() {
			return false
		} else if n != 0 {
			used++
		}
	}
	return used == t.Len()-1 // so some slot is empty, at which a Lookup ends
}

func (t *Tree) isTree() bool {
	next := Root + 1 // the first that is nobody's child yet
	for n := range Node(t.Len()) {
		entry := Entry{Mode: t.Mode(n), Size: t.Size(n), Content: t.Content(n), Target: t.Target(n)}
		first, count := t.Children(n)
		if n >= next || entry.check() != nil || !t.Xattrs(n).IsWellFormed() || count > 0 && (first != next || count > t.Len()-int(next)) {
			return false
		}
		for child := first; child < first+Node(count); child++ {
			name := t.name(child)
			if found, _ := t.Lookup(n, name); found != child || !IsName(name) || child > first && t.name(child-1) >= name {
				return false
			}
		}
		next += Node(count)
	}
	return t.Mode(Root).Type() == Dir && t.Parent(Root) == Root
}

// namesAgree reports whether the names of each file are a list, of one type.
func (t *Tree) namesAgree() bool {
	for n := range Node(t.Len()) {
		first, next := t.FirstName(n), t.NextName(n)
		if t.FirstName(first) != first || t.Mode(first) != t.Mode(n) || next != Root && (next <= n || t.FirstName(next) != first) {
			return false
		}
	}
	return true
}

// IsName reports whether a directory can have an entry of that name, if it is not too long.
func IsName(name string) bool {
	return name != "" && name != "." && name != ".." && !strings.ContainsAny(name, "/\x00")
}

// IsWellFormed reports whether All can read it.
func (x Xattrs) IsWellFormed() bool {
	for text := string(x); text != ""; {
		_, rest, _ := strings.Cut(text, "\x00")
		if len(rest) < 4 || int(le.Uint32([]byte(rest[:4]))) > len(rest)-4 {
			return false
		}
		text = rest[4+le.Uint32([]byte(rest[:4])):]
	}
	return true
}
