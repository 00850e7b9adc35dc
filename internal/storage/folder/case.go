package folder

import (
	"path"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/sys/unix"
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
