package upgrade_test

import (
	"context"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"rookery/internal/control/backup"
	"rookery/internal/control/chip"
	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/archive"
)

// A meddlingSource does something after an export has first listed the volumes, or before it reads the first job.
type meddlingSource struct {
	backup.Source
	early, late func()
}

func (s meddlingSource) Volumes(ctx context.Context) ([]message.Volume, error) {
	defer s.early()
	return s.Source.Volumes(ctx)
}

func (s meddlingSource) ReadView(ctx context.Context, id message.JobID, volumes []string, sink archive.Sink) (backup.Flaws, error) {
	s.late()
	return s.Source.ReadView(ctx, id, volumes, sink)
}

func (s site) exportAmid(early, late func()) (file string, changed []string) {
	c, err := chip.Open(s.state)
	check(s.t, err)
	e := backup.Exporter{Source: meddlingSource{backup.ThisRelease(c), sync.OnceFunc(early), sync.OnceFunc(late)}, Say: func(string) {}}
	file, changed, err = e.ExportFile(s.t.Context(), filepath.Join(s.t.TempDir(), "backup"))
	check(s.t, err)
	return file, changed
}

func TestAnExportFollowsFilesThatMoveAsItBegins(t *testing.T) {
	t.Parallel()
	for _, to := range []string{"/unused/f", "/new/f", "/job/f"} {
		t.Run(to, func(t *testing.T) {
			t.Parallel()
			s := newChip(t, thisVersion(t))
			s.volume("create", "unused")
			s.guest("write", "/root/f", "")
			args := []string{"--name", "mover", guest(t), "steps", "make " + to, "rm /root/f"}
			if dir := filepath.Dir(to); dir != "/job" {
				args = append([]string{"--volume", dir[1:] + ":" + dir}, args...)
			}
			file, changed := s.exportAmid(func() { s.detach(args...); s.contents() }, func() {})
			same(t, "the changed files", strings.Join(changed, " "), "")
			s.restored(file).hasFile("mover:"+to, to)
		})
	}
}

func TestAnExportNamesAJobThatChangesBeforeItsTurn(t *testing.T) {
	t.Parallel()
	for from, to := range map[string]string{"/job/f": "/tmp/f", "/f": "/job/f"} {
		s := newChip(t, thisVersion(t))
		job := s.detach("--writable-root", guest(t), "leave-steps", "make "+from, "make /tmp/made", "await /tmp/go", "make "+to, "rm "+from, "make /tmp/moved")
		s.guest("steps", "await /tmp/made")
		_, changed := s.exportAmid(func() {}, func() {})
		same(t, "the changed files of a chip at rest", strings.Join(changed, " "), "")
		_, changed = s.exportAmid(func() {}, func() { s.guest("steps", "make /tmp/go", "await /tmp/moved") })
		if want := job + ":" + filepath.Dir(from); !slices.Contains(changed, want) {
			t.Errorf("the export names %q, and not %s", changed, want)
		}
	}
}

func TestAnExportThatDiesLeavesNoDraftForLong(t *testing.T) {
	t.Parallel()
	s, dir := newChip(t, thisVersion(t)), t.TempDir()
	file := filepath.Join(dir, "backup")
	job := s.detach(guest(t), "sleep")
	drafts := func() []string {
		found, err := filepath.Glob(dir + "/.*")
		check(t, err)
		return found
	}
	waiting := func() *process { return s.start("export", file).says("waiting for jobs") }
	if !signal.Ignored(syscall.SIGHUP) { // which the command would inherit
		export := waiting()
		check(t, export.cmd.Process.Signal(syscall.SIGHUP))
		export.ends(125, "hangup")
		same(t, "the drafts after SIGHUP", strings.Join(drafts(), " "), "")
	}
	living, doomed := waiting(), waiting()
	check(t, doomed.cmd.Process.Kill())
	doomed.ends(killed)
	next := waiting()
	s.do("kill", job)
	living.ends(0)
	next.ends(0)
	same(t, "the drafts after SIGKILL and another export", strings.Join(drafts(), " "), "")
}

func TestAnUpgradeThatLeavesFilesOutSaysSoWhenItIsFinished(t *testing.T) {
	t.Parallel()
	s := newChip(t, otherVersion(t))
	s.detach("--name", "deep", guest(t), "steps", "make f", "dig")
	start(t, s.doomed("starting the new chip#1")).ends(killed, "too long")
	s = s.with(thisVersion(t))
	s.start("upgrade").ends(3, "alone has the files")
	s.hasFile("deep:f", "f")
	s.do("upgrade")
}

// Each job but the last is collected just as the export comes to it.
func TestAnExportOutlastsJobsThatAreCollected(t *testing.T) {
	t.Parallel()
	s, file := newChip(t, thisVersion(t)), filepath.Join(t.TempDir(), "backup")
	var jobs []string
	for range 5 {
		jobs = append(jobs, s.detach("--via", "0", "echo", "kept"))
	}
	c, err := chip.Open(s.state)
	check(t, err)
	collect := func() {
		if len(jobs) > 1 {
			s.do("attach", jobs[0])
			jobs = jobs[1:]
		}
	}
	e := backup.Exporter{Source: meddlingSource{backup.ThisRelease(c), func() {}, collect}, Say: func(string) {}}
	_, _, err = e.ExportFile(t.Context(), file)
	check(t, err)
	next := newSite(t, s.binary)
	next.do("up", "--from", file, "--host-memory", "1GiB")
	same(t, "the last job's output", next.do("attach", jobs[0]), "kept\n")
}
