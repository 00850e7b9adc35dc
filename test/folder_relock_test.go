package test

import "testing"

// The job still holds its lock when the folder comes back, so the new server must take it again.
func TestAJobKeepsItsLockThroughAnAbsence(t *testing.T) {
	t.Parallel()
	m, dir := remoteMachine(t), folderWith(t, ": >lock")
	job := m.leave(t, dir, "exec 7<lock; flock 7; mkfifo /tmp/alone$$ /tmp/back$$; echo $$ >pid",
		"echo held >log; echo >/tmp/alone$$; read x </tmp/back$$; flock -u 7; flock lock echo again >>log")
	pid := onHost(t, dir, "tr -d '\n' <pid")
	m.job(t, "echo >"+job.pipe+"; read x </tmp/alone"+pid).ends(0)
	m.attach(job.shell)
	if !eventually(func() bool { return onHost(t, dir, `grep ":$(stat -c %i lock) " /proc/locks || :`) != "" }) {
		t.Fatal("the lock was not taken again")
	}
	m.job(t, "echo >/tmp/back"+pid+"; read x <"+job.pipe+".done").ends(0)
	job.exits(0)
	expect(t, "the log", onHost(t, dir, "cat log"), "held\nagain\n")
}
