package test

import (
	"strconv"
	"syscall"
	"testing"
	"time"

	"rookery/internal/harness/rig"
)

// Only one kernel sees the wrong clock, and then the job visits it. Not all of those can be the folder's gateway.
func TestOneKernelsLeadDatesNoOutputInTheFuture(t *testing.T) {
	t.Parallel()
	chip, p := up(t, 4), newProject(t)
	for _, kernel := range []int{1, 2, 3} {
		skew(t, chip, time.Duration(kernel)*time.Hour)
		guestLead(t, chip, kernel)
		skew(t, chip, 0)
		began := time.Now()
		run(t, on(t, chip, "exec", "--via", strconv.Itoa(kernel), "--dir", p.dir, "sh", "-c", "echo new >product"))
		if made := p.mtime("product"); made.After(time.Now()) || made.Before(began) {
			t.Errorf("on kernel %d, a job that took %v has dated its output %v after its start", kernel, time.Since(began), made.Sub(began))
		}
	}
}

// upWithLead starts a chip whose kernels have all seen a date that is an hour ahead.
func upWithLead(t *testing.T) *rig.Chip {
	chip := up(t, 3)
	skew(t, chip, time.Hour)
	for kernel := range 3 {
		guestLead(t, chip, kernel)
	}
	skew(t, chip, 0)
	return chip
}

func TestAnEditIsBuiltThoughTheLeadHasShrunkSince(t *testing.T) {
	t.Parallel()
	chip, p := upWithLead(t), newProject(t)
	build := func() string { return run(t, on(t, chip, "exec", "--dir", p.dir, "sh", "-c", "make 2>&1")) }
	onHost(t, p.dir, "echo old >a.c")
	build()
	onHost(t, p.dir, "echo new >a.c")
	skew(t, chip, 30*time.Minute)
	expect(t, "the build", build(), "cat a.c >a.o\ncat a.o b.o >prog\n")
	skew(t, chip, 2*time.Hour)
	expect(t, "a build with the lead gone", build(), "make: 'prog' is up to date.\n")
	const times = "stat -c '%n %.9Y' . *"
	expect(t, "the times", run(t, on(t, chip, "exec", "--dir", p.dir, "sh", "-c", times)), onHost(t, p.dir, "LC_ALL=C; "+times))
}

func TestALostServerHidesNoEditFromARunningMake(t *testing.T) {
	t.Parallel()
	chip, dir := upWithLead(t), t.TempDir()
	onHost(t, dir, `printf 'prog: ready sub/source\n\tcat sub/source >prog\nready: force\n\t@echo waiting; read go\nforce:\n' >Makefile; mkdir sub
		echo old >prog; echo new >sub/source; touch -d yesterday Makefile ready; touch -d '-2 minutes' prog; touch -d '-1 minute' sub/source`)
	job := begin(t, on(t, chip, "exec", "--dir", dir, "make", "-rs"))
	job.await("waiting")
	skew(t, chip, time.Hour)
	var server int
	waitUntil(t, "status names the server", func() bool { server = status(t, chip).FolderServer; return server != 0 })
	must(0, rig.Signal(server, syscall.SIGKILL))(t)
	job.enter("go\n")
	job.ends(0)
	expect(t, "the program", onHost(t, dir, "cat prog"), "new\n")
}
