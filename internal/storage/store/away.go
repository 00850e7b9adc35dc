package store

import (
	"fmt"
	"math"
	"os"
	"slices"

	"rookery/internal/storage/hostfile"
)

// Only NoteJob finds what a job has missed, and a job that is detached, or whose client is killed, may never be collected. Its products
// in the chip's own files stay all the same. So each job leaves a link among the marks until it is noted, and the next one that
// finds a change takes that for missed by a job which has just ended.

const awayFormat = "away-%d-%x"

func (s Store) awayPath(began int64, dir string) string {
	return s.path("marks", fmt.Sprintf(awayFormat, began, keyOf(dir)))
}

// NoteBeginning is for a job whose folders have been taken in, for a chip that stays up. began is its Job's.
func (s Store) NoteBeginning(places []Place, began int64) {
	for _, p := range places {
		_ = os.Symlink(p.Dir, s.awayPath(began, p.Dir)) // a job that is collected does not need it
	}
}

// noteMissedByAbsent is for files that have just been put in order, for a job whose clock has reached now.
func (s Store) noteMissedByAbsent(vs views, now int64) {
	for _, v := range vs {
		changed := slices.DeleteFunc(slices.Clone(v.files), func(f *file) bool {
			return f.kept || f.is(future) || f.is(directory) && (!f.known || f.sameBytes())
		})
		if len(changed) == 0 {
			continue
		}
		began, links := s.absentFrom(v.dir)
		moved := movedDirectories(v.scan.found)
		changed = slices.DeleteFunc(changed, func(f *file) bool { return moved.arrival(f.found) < began-int64(coarseTick) })
		if len(changed) == 0 {
			continue
		}
		linked, _ := vs.atLinks(changed)
		before := map[*file]int64{}
		for _, f := range slices.Concat(changed, linked) {
			before[f] = now
		}
		for _, v := range vs {
			v.noteMisses(before)
		}
		// Or a job that was discarded would move the time of every edit from then on.
		for _, link := range links {
			os.Remove(link)
		}
	}
}

// absentFrom returns when the first job began that has any part of a folder and has not been noted, and the links of those that are wholly in it.
func (s Store) absentFrom(dir string) (first int64, links []string) {
	first = math.MaxInt64
	entries, _ := os.ReadDir(s.path("marks"))
	for _, e := range entries {
		var began int64
		if _, err := fmt.Sscanf(e.Name(), awayFormat, &began, new(uint64)); err != nil {
			continue
		}
		switch theirs, err := os.Readlink(s.path("marks", e.Name())); {
		case err != nil:
		case hostfile.Within(theirs, dir):
			first, links = min(first, began), append(links, s.path("marks", e.Name()))
		case hostfile.Within(dir, theirs):
			first = min(first, began)
		}
	}
	return first, links
}
