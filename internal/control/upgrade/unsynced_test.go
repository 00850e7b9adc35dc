package upgrade_test

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"
)

// behind returns a chip whose one job has ended, with confirmed lines that the log in dir lacks. The job goes on for a moment
// after its server has stopped. A slow host may have taken that moment from it, and then there is another try.
func behind(t *testing.T, binary string) (s site, job, dir string, confirmed int) {
	for {
		s, dir = newChip(t, binary), t.TempDir()
		job = s.detach("--dir", dir, guest(t), "count")
		s.guest("await", "/tmp/confirmed")
		s.stopFolderServer()
		await(t, "the job to be blocked", func() bool { return strings.Contains(s.do("jobs"), "blocked") })
		s.do("kill", job)
		s.do("cp", job+":/tmp/confirmed", dir+"/../confirmed")
		confirmed, err := strconv.Atoi(read(t, dir+"/../confirmed"))
		if check(t, err); strings.Count(read(t, dir+"/log"), "\n") < confirmed {
			return s, job, dir, confirmed
		}
		s.do("down")
	}
}

// checkCounted allows one more line, which the job may have been killed too soon to note.
func checkCounted(t *testing.T, dir string, confirmed int) {
	t.Helper()
	var want strings.Builder
	for i := range confirmed {
		fmt.Fprintln(&want, i+1)
	}
	if got := read(t, dir+"/log"); got != want.String()+fmt.Sprintln(confirmed+1) {
		same(t, "the log", got, want.String())
	}
}

func TestAnUpgradeCarriesTheChangesThatAFolderLacks(t *testing.T) {
	t.Parallel()
	old, job, dir, confirmed := behind(t, otherVersion(t))
	now := old.with(thisVersion(t))
	now.do("upgrade")
	now.start("attach", job).ends(143)
	checkCounted(t, dir, confirmed)
}

// If the archive had them, both chips would make them.
func TestAnExportRefusesWhileAFolderLacksChanges(t *testing.T) {
	t.Parallel()
	s, job, dir, confirmed := behind(t, thisVersion(t))
	file := t.TempDir() + "/backup"
	s.do("down")
	s.do("up")
	s.start("export", file).ends(125, dir+" is out of reach")
	if _, err := os.Stat(file); err == nil {
		t.Error("there is an archive")
	}
	s.do("exec", "--dir", dir, guest(t), "write", "other", "") // which brings the folder back
	s.do("export", file)
	s.start("attach", job).ends(143)
	s.restored(file).start("attach", job).ends(143)
	checkCounted(t, dir, confirmed)
}
