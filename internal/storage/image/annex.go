package image

import (
	"iter"
	"maps"
	"slices"
	"sort"
	"strings"
)

// Few files have an owner other than root, or extended attributes, and only an image has an environment. Those are in an
// annex at the end of the index, which most trees lack: a count of rows, the length of the environment, the rows in the
// order of their nodes, and then the environment and all the attributes.
const (
	annexHeader = 8

	rowNode      = 0 // uint32, like the rest
	rowUID       = 4
	rowGID       = 8
	rowXattrs    = 12 // offset in the annex's text
	rowXattrsLen = 16
	rowSize      = 20
)

type annex struct {
	rows      []byte
	env, text string
}

func openAnnex(data []byte) (a annex, ok bool) {
	if len(data) < annexHeader {
		return a, len(data) == 0
	}
	textAt, env := annexHeader+int(le.Uint32(data))*rowSize, int(le.Uint32(data[4:]))
	if textAt+env > len(data) {
		return a, false
	}
	text := asString(data[textAt:])
	return annex{data[annexHeader:textAt], text[:env], text}, true
}

func encodeAnnex(nodes []placed, env []string) []byte {
	var rows []byte
	text := []byte(strings.Join(env, "\x00"))
	envLength := len(text)
	for n, p := range nodes {
		if p.UID != 0 || p.GID != 0 || p.Xattrs != "" {
			for _, word := range []uint32{uint32(n), p.UID, p.GID, uint32(len(text)), uint32(len(p.Xattrs))} {
				rows = le.AppendUint32(rows, word)
			}
			text = append(text, p.Xattrs...)
		}
	}
	if len(rows)+len(text) == 0 {
		return nil
	}
	return slices.Concat(le.AppendUint32(le.AppendUint32(nil, uint32(len(rows)/rowSize)), uint32(envLength)), rows, text)
}

// row returns nil for a node that has none.
func (a *annex) row(n Node) []byte {
	if len(a.rows) == 0 {
		return nil
	}
	i, found := sort.Find(len(a.rows)/rowSize, func(i int) int { return int(n) - int(le.Uint32(a.rows[i*rowSize+rowNode:])) })
	if !found {
		return nil
	}
	return a.rows[i*rowSize:][:rowSize]
}

// Owner is n's user and group.
func (t *Tree) Owner(n Node) (uid, gid uint32) {
	row := t.annex.row(n)
	if row == nil {
		return 0, 0
	}
	return le.Uint32(row[rowUID:]), le.Uint32(row[rowGID:])
}

// Xattrs is n's extended attributes.
func (t *Tree) Xattrs(n Node) Xattrs {
	row := t.annex.row(n)
	if row == nil {
		return ""
	}
	return Xattrs(strings.Clone(t.annex.text[le.Uint32(row[rowXattrs:]):][:le.Uint32(row[rowXattrsLen:])]))
}

// Env is the KEY=VALUE pairs that an image gives its programs.
func (t *Tree) Env() []string {
	if t.annex.env == "" {
		return nil
	}
	return strings.Split(strings.Clone(t.annex.env), "\x00")
}

// Xattrs is a set of extended attributes, in a form that can be compared: for each, in the order of their names, the
// name, a zero byte, the length of the value in four bytes, and the value.
type Xattrs string

// MakeXattrs takes values by their names.
func MakeXattrs(values map[string]string) Xattrs {
	var text []byte
	for _, name := range slices.Sorted(maps.Keys(values)) {
		text = le.AppendUint32(append(append(text, name...), 0), uint32(len(values[name])))
		text = append(text, values[name]...)
	}
	return Xattrs(text)
}

// All yields each name with its value.
func (x Xattrs) All() iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		for text := string(x); text != ""; {
			name, rest, _ := strings.Cut(text, "\x00")
			end := 4 + le.Uint32([]byte(rest[:4]))
			if !yield(name, rest[4:end]) {
				return
			}
			text = rest[end:]
		}
	}
}

// IsXattrName reports whether the chip's files can have an attribute of that name. Those of ACLs are not among them.
func IsXattrName(name string) bool {
	space, _, dotted := strings.Cut(name, ".")
	return dotted && (space == "user" || space == "trusted" || space == "security")
}
