package chip

import (
	"fmt"
	"os"
	"strconv"
	"strings"

	"rookery/internal/hostfile"
)

// A backup that is copied over a folder replaces the files of the same names, and leaves the later logs beside them, which would win.
// So a chip counts its starts twice: in a file, which the copy sets back, and in a name, which it does not.
//
// Invariant: no name has a greater count than the file, unless that has happened. A later copy over an earlier one is harmless, and passes.

type starts struct{ Count int }

// countedStarts returns the count in the file, or zero if that cannot be read, and the greatest in a name.
func (c *Chip) countedStarts() (inFile, inName int) {
	var s starts
	if text, err := os.ReadFile(c.path("starts")); err == nil && hostfile.UnmarshalSummed(text, &s) == nil {
		inFile = s.Count
	}
	entries, _ := os.ReadDir(c.State) // with none, nothing is refused
	for _, e := range entries {
		if rest, is := strings.CutPrefix(e.Name(), "starts."); is {
			count, _ := strconv.Atoi(rest)
			inName = max(inName, count)
		}
	}
	return inFile, inName
}

func (c *Chip) startsName(count int) string { return c.path("starts." + strconv.Itoa(count)) }

// countStart does not keep a chip from starting on a full disk.
func (c *Chip) countStart() {
	inFile, inName := c.countedStarts()
	count := max(inFile, inName) + 1
	if hostfile.Write(c.path("starts"), hostfile.WithSum(fmt.Appendf(nil, `{"Count":%d}`, count))) == nil {
		_, _ = touch(c.startsName(count)), remove(c.startsName(inName))
	}
}

func (c *Chip) checkUnmixed() error {
	if inFile, inName := c.countedStarts(); inFile > 0 && inName > inFile {
		return fmt.Errorf("a backup has been copied over later files in %s, which would be used in its place: copy it into an empty folder, "+
			"or remove %s to try the mixture", c.State, c.startsName(inName))
	}
	return nil
}
