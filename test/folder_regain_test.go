package test

import "testing"

func TestEveryUseOfAnOpenFileFollowsAMoveThatNoServerSaw(t *testing.T) {
	t.Parallel()
	m := remoteMachine(t)
	for name, c := range map[string]struct{ first, second, want string }{
		"a write":    {"exec 4>log; echo one >&4", "echo two >&4", "one\ntwo\n644\n"},
		"a truncate": {"exec 4<>log", `perl -e 'open F, ">&=4"; truncate F, 2 or die'`, "ol644\n"},
		"a chmod":    {"exec 4<>log", `perl -e 'open F, ">&=4"; chmod 0666, *F or die'`, "old\n666\n"},
	} {
		t.Run(name, func(t *testing.T) {
			dir := folderWith(t, "echo old >log; chmod 644 log")
			job := m.leave(t, dir, c.first, c.second)
			onHost(t, dir, "mkdir d; mv log d; : >log; chmod 600 log")
			job.run()
			job.collect(0)
			expect(t, "the job's file", onHost(t, dir, "cat d/log; stat -c %a d/log"), c.want)
			expect(t, "the host's", onHost(t, dir, "stat -c '%a %s' log"), "600 0\n")
		})
	}
	t.Run("but one that is opened by its old name is a conflict", func(t *testing.T) {
		dir := folderWith(t, "echo old >log")
		job := m.leave(t, dir, ":", "echo two | dd of=log bs=4 seek=1 conv=notrunc status=none")
		job.run()
		onHost(t, dir, "mv log log.1; : >log")
		job.collect(125, "changed both")
		expect(t, "the files", onHost(t, dir, "cat log log.1 log.rookery-host"), "old\ntwo\nold\n")
	})
}

// The write needs the file's old bytes, for which it asks the next server before that has been told to find the file.
func TestAWriteFetchesAFileThatMovedAsItsServerDied(t *testing.T) {
	t.Parallel()
	m, dir := localMachine(t), folderWith(t, "echo 123 >f")
	sh := m.shell(t, "--dir", dir)
	sh.send(`mkfifo /tmp/go; perl -e '$| = 1; sysopen F, "f", 1; print "ready\n"; open G, "/tmp/go"; print syswrite(F, "J") || $!, "\n"'`)
	sh.await("ready")
	m.pauseServer(sh)
	onHost(t, dir, "mkdir -p a/b; mv f a/b")
	m.job(t, ": >/tmp/go; until grep -qs '(perl) [SD]' /proc/*/stat; do :; done").ends(0)
	m.killServer(sh)
	expect(t, "the write", sh.done(), "ready\n1\n")
	sh.exits(0)
	expect(t, "the file", onHost(t, dir, "cat a/b/f"), "J23\n")
}

func TestAChangeOfAttributesByPathFollowsALaterMove(t *testing.T) {
	t.Parallel()
	m, dir := remoteMachine(t), folderWith(t, "umask 22; echo old >key; echo old >gone; mkdir d")
	job := m.leave(t, dir, "stat key gone d >/dev/null", `perl -e 'chmod(0700, @ARGV) + utime(9, 9, @ARGV) == 6 or die' key gone d`)
	job.run()
	onHost(t, dir, "mv key key.old; mv d d.old; rm gone")
	job.collect(0)
	expect(t, "the folder", onHost(t, dir, "stat -c '%n %a %Y' d* key*"), "d.old 700 9\nkey.old 700 9\n")
}
