package folder

import (
	"cmp"
	"path"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// Invariant: in a directory that takes no notice of case, the chip is told of a name only as the host lists it. A sparse folder is
// exempt, since there the host is asked about every name.

// A casing says whether a directory tells names apart by their case. No call tells that for all file systems, so it is tried.
type casing uint8

const (
	untriedCase casing = iota
	exactCase
	foldedCase
)

// otherCase changes only ASCII, on which all file systems that fold agree.
func otherCase(name string) string {
	other := []byte(name)
	for i, c := range other {
		if c <= unicode.MaxASCII && unicode.IsLetter(rune(c)) {
			other[i] ^= 'a' - 'A'
		}
	}
	return string(other)
}

// tryCase goes by the first of some names that is there and has a letter.
func tryCase(dir file, names []string) casing {
	for _, name := range names {
		other := otherCase(name)
		if other == name || !isName(name) || path.Base(name) != name {
			continue
		} else if _, err := statAt(dir.fd, name); err != nil {
			continue
		}
		_, err := statAt(dir.fd, other)
		if _, gone := statAt(dir.fd, name); gone != nil {
			continue
		} else if err == unix.ENOENT {
			return exactCase
		} else if err != nil {
			break
		}
		listed, _ := readNames(dir) // or else it stays untried
		switch spellings := len(slices.DeleteFunc(listed, func(n string) bool { return !strings.EqualFold(n, name) })); {
		case spellings > 1:
			return exactCase
		case spellings == 1 && hasBoth(dir, name, other): // so the host has not just removed one of two
			return foldedCase
		}
	}
	return untriedCase
}

func hasBoth(dir file, name, other string) bool {
	_, errName := statAt(dir.fd, name)
	_, errOther := statAt(dir.fd, other)
	return errName == nil && errOther == nil
}

// learnCase reports whether a directory folds. One that has no name to try is taken to be as the one above it.
func (s *server) learnCase(d *directory, dir file, names []string) bool {
	if s.folder.Sparse {
		return false
	} else if d.casing == untriedCase {
		d.casing = tryCase(dir, names)
	}
	if d.casing == untriedCase && !d.whole {
		if above, err := s.systems.open(dir.fd, ".."); err == nil {
			if above.mount == dir.mount && tryCase(above, []string{path.Base(s.hostPath(d.path))}) == foldedCase {
				d.casing = foldedCase
			}
			above.close()
		}
	}
	return d.casing == foldedCase
}

// compareSpellings answers a Probe that has Spellings.
func (s *server) compareSpellings(m foldermsg.Probe) error {
	dir, err := s.openDir(m.File.Path)
	if err != nil {
		return err
	}
	defer dir.close()
	if !areSpellings(dir, m.Spellings[0], m.Spellings[1]) {
		return unix.ENOENT
	}
	return nil
}

// areSpellings reports whether two names in a directory lead to one file. FUSE may give each spelling an inode number of its own.
func areSpellings(dir file, name, other string) bool {
	if !isName(name) || path.Base(name) != name || !strings.EqualFold(name, other) {
		return false
	}
	first, errFirst := statAt(dir.fd, name)
	second, errSecond := statAt(dir.fd, other)
	again, errAgain := statAt(dir.fd, name)
	return cmp.Or(errFirst, errSecond, errAgain) == nil && (first.looksLike(second) || !first.looksLike(again))
}

// changesOnlyCase reports whether a change renames a file to another spelling of its name.
func (a *attempt) changesOnlyCase(from place) bool {
	d := a.dirs[a.chipID(from.dir.status)]
	return a.Op == foldermsg.Rename && a.To.Handle == 0 && d != nil && d.casing == foldedCase &&
		path.Dir(a.To.Path) == path.Dir(from.path) && areSpellings(from.dir, from.name, path.Base(a.To.Path))
}

// changeCase makes such a rename. Some file systems keep the old spelling, so the next look tells the chip which there is.
func (a *attempt) changeCase(from place) error {
	to, wasTold := from, a.isTold(a.nameOf(from), from.found)
	to.name, to.path = path.Base(a.To.Path), a.To.Path
	if err := a.checkArrival(from, to); err != nil {
		return err
	} else if err := a.recordCall(); err != nil {
		return err
	} else if _, err := a.call(unix.SYS_RENAMEAT2, from.dir.fd, from.name, to.dir.fd, to.name, 0); err != nil {
		return err
	}
	a.vacated(from)
	a.watcher.suspect(a.nameOf(from))
	a.result.File = a.arrived(a.File, from.found, wasTold, to)
	a.noteDirectory(from.dir)
	return nil
}

// revealsFolding reports whether the name that a change has given shows an untried directory to fold. The next look then tells the chip.
func (s *server) revealsFolding(c foldermsg.Change) bool {
	t := c.To
	if c.Op == foldermsg.Create {
		t = c.File
	}
	d, name := s.dirs[cmp.Or(t.Dir, s.folder.Top)], path.Base(t.Path)
	if d == nil || d.casing != untriedCase || s.folder.Sparse || otherCase(name) == name {
		return false
	}
	dir, err := s.openKnown(d.path, d.id)
	if err != nil {
		return false
	}
	defer dir.close()
	if found := tryCase(dir, []string{name}); found != foldedCase {
		d.casing = found
		return false
	}
	s.watcher.suspect(event{d.id, name})
	return true
}

// spellAsListed is for a look at some names, in order, of a directory that folds. It returns those to look at, and those that may be there.
// It reads the directory only for one that is new to the chip, and then adds the names that have gone, since one may be its old spelling.
func spellAsListed(d *directory, dir file, names []string) (wanted, listed []string, err error) {
	isNew := func(name string) bool {
		if d.told[name].mode != 0 {
			return false
		}
		_, err := statAt(dir.fd, name)
		return err != unix.ENOENT
	}
	if !slices.ContainsFunc(names, isNew) {
		return names, slices.DeleteFunc(slices.Clone(names), func(name string) bool { return d.told[name].mode == 0 }), nil
	} else if listed, err = readNames(dir); err != nil {
		return nil, nil, err
	}
	slices.Sort(listed)
	for name := range d.told {
		if _, there := slices.BinarySearch(listed, name); !there {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), listed, nil
}
