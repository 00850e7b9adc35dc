package proc

import (
	"cmp"
	"slices"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// followScript makes the interpreter of a #! line the program.
func (l *loader) followScript(t *node.Task, files *caps.Table, head []byte) error {
	words, isScript := scriptWords(head)
	if !isScript {
		return &LoadError{Errno: abi.ENOEXEC, Reason: l.path + " is neither a riscv64 ELF program nor a #! script"}
	}
	script := l.path
	if l.scripts == 0 {
		script = l.execfn
	}
	if l.scripts == 0 && l.through != nil {
		if closes, err := files.Marked(t, &l.marked, *l.through); err != nil {
			return err
		} else if closes { // the interpreter could not open the script
			return abi.ENOENT
		}
	}
	if l.scripts++; l.scripts > scriptDepth {
		return abi.ELOOP
	}
	l.Argv, l.path = slices.Concat(words, []string{script}, l.Argv[1:]), cmp.Or(words[0], ".")
	l.close(t.Node, &l.program)
	return nil
}

// scriptWords returns the interpreter of a #! line, and its argument if it has one. As on Linux, the argument may be cut short, but not the name.
func scriptWords(head []byte) (words []string, isScript bool) {
	const blanks, ends = " \t", " \t\x00"
	text, isScript := strings.CutPrefix(string(head)+strings.Repeat("\x00", scriptLine-len(head)), "#!")
	line, _, whole := strings.Cut(text, "\n")
	if !whole || strings.Contains(line, "\x00") {
		line, isScript = text[:len(text)-1], isScript && strings.ContainsAny(strings.TrimLeft(text, blanks), ends)
	}
	if line = strings.Trim(line, blanks); !isScript || line == "" {
		return nil, false
	}
	end := strings.IndexAny(line, ends)
	if end < 0 {
		return []string{line}, true
	} else if line[end] == 0 {
		return []string{line[:end]}, true
	}
	argument, _, _ := strings.Cut(strings.TrimLeft(line[end:], blanks), "\x00")
	return []string{line[:end], argument}, true
}
