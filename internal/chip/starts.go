package chip

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"rookery/internal/hostfile"
)

// A backup that is copied over a folder replaces the files of the same names, and leaves the later logs beside them, which would win.
// So a chip counts its starts and stops twice: in a file, which the copy sets back, and in a name, which it does not.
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

// countStop tells a copy that was taken while the chip ran from what came after.
func (c *Chip) countStop() {
	if inFile, inName := c.countedStarts(); inFile > 0 && inName <= inFile {
		c.countStart()
	}
}

// awaitUnmixed holds up a host whose folder is a mixture, until it hears of a member's that is none. Then it is one old disk, which the
// chip can bear. If all are mixed, somebody has tried to put the chip back.
func (c *Chip) awaitUnmixed(ctx context.Context, waiting func(string)) error {
	mixed := c.checkUnmixed()
	if mixed == nil || len(c.Hosts) == 1 {
		return mixed
	}
	return until(ctx, func() bool {
		if slices.ContainsFunc(c.greetings(ctx, c.others(c.Here)), func(g greeting) bool { return !g.Mixed }) {
			return true
		}
		waiting(fmt.Sprintf("waiting for a member whose folder is in order, since %v", mixed))
		return false
	})
}

func (c *Chip) checkUnmixed() error {
	if inFile, inName := c.countedStarts(); inFile > 0 && inName > inFile {
		return fmt.Errorf("a backup has been copied over later files in %s, which would be used in its place: copy it into an empty folder, "+
			"or remove %s to try the mixture", c.State, c.startsName(inName))
	}
	return nil
}
