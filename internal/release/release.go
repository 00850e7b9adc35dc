// Package release names this version of Rookery.
//
// Logs, checkpoints and messages have no stable format, and a replay must repeat every tick. So builds may share a chip only if
// they have the very same source for all that those depend on (line.go). Where and how they were built does not matter.
package release

import (
	"fmt"
	"io"
	"io/fs"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"rookery"
	"rookery/internal/failpoint"
)

// First is the first release. It identified itself by Go's build id, kept no copy of its binary, and had no `export`.
const First = "0.1.0"

// Second is the release whose `export` left some things out.
const Second = "0.2.0"

// Third is the release whose `export` knew a job's volumes only by name.
const Third = "0.3.0"

// Fourth is the release whose replays could diverge in a live folder.
const Fourth = "0.4.0"

// Version is Name, a hash of the source inside the line, and one of the rest, as in 0.5.0+5f3a9c0e12d47b86.0b1bbdee.
var Version = sync.OnceValue(func() string {
	inside, outside, err := hashSource(rookery.Source)
	if err != nil {
		panic(err) // embedded files can always be read
	}
	if failpoint.Compiled {
		inside = ^inside // it may behave otherwise, so it shares no chip with an ordinary build
	}
	return fmt.Sprintf("%s+%016x.%08x", Name, inside, uint32(outside))
})

// Compatible reports whether builds of two versions can share a chip.
func Compatible(a, b string) bool { return a == b || insideOf(a) != "" && insideOf(a) == insideOf(b) }

// Shares reports whether this build can share a chip with one of a version.
func Shares(version string) bool { return Compatible(Version(), version) }

// insideOf is empty for a release that had no line.
func insideOf(version string) string {
	_, sums, _ := strings.Cut(version, "+")
	if inside, _, hasLine := strings.Cut(sums, "."); hasLine {
		return inside
	}
	return ""
}

// hashSource hashes the names and contents of all files but tests. Commands do this as they start, so the hash is a fast one.
func hashSource(source fs.FS) (inside, outside uint64, _ error) {
	sums, buffer := map[bool]*xxh3.Hasher{false: xxh3.New(), true: xxh3.New()}, make([]byte, 32<<10)
	err := fs.WalkDir(source, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := source.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		sum := sums[isOutside(path)]
		size, err := io.CopyBuffer(sum, file, buffer)
		fmt.Fprintf(sum, "\x00%s\x00%d\x00", path, size)
		return err
	})
	return sums[false].Sum64(), sums[true].Sum64(), err
}

// IsFirst reports whether what a chip or a host gives as its version comes from release First.
func IsFirst(version string) bool { return !strings.Contains(version, "+") }

// IsSecond reports whether it comes from release Second.
func IsSecond(version string) bool { return strings.HasPrefix(version, Second+"+") }

// IsThird reports whether it comes from release Third.
func IsThird(version string) bool { return strings.HasPrefix(version, Third+"+") }

// IsFourth reports whether it comes from release Fourth.
func IsFourth(version string) bool { return strings.HasPrefix(version, Fourth+"+") }

// Drains reports whether it comes from a release that has `rookery drain`.
func Drains(version string) bool { return !IsFirst(version) && !IsSecond(version) && !IsThird(version) }

// JobsWaitForFolders reports whether it comes from a release whose jobs can do nothing in a folder that has no server.
func JobsWaitForFolders(version string) bool { return Drains(version) }

// HasRecordsOutside reports whether it comes from a release whose folder servers find their folders without the state folder.
func HasRecordsOutside(version string) bool { return Drains(version) }

// Describe words a chip's or a host's version for the user.
func Describe(version string) string {
	if IsFirst(version) {
		return fmt.Sprintf("rookery %s (build id %.20s)", First, version)
	}
	return "rookery " + version
}
