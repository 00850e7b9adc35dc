package test

import "testing"

func TestAWatchIsToldOfTheCloseOfAFileThatWasMovedInOpen(t *testing.T) {
	t.Parallel()
	dir := folderWith(t, "mkdir -p p/d; mkfifo go gone")
	s := begin(t, rookery(t).Command(within(t, 1), "run", "--kernels", "3", "--dir", dir+"/p", compile(t, crossCompiler, "testdata/watcher.c"), "d"))
	s.await("watching\n")
	onHost(t, dir, "exec 3>late; echo 1 >&3; mv late p/d; "+closeLater)
	s.enter("1\n")
	s.await("\nd/late:to .\n")
	onHost(t, dir, closeNow)
	s.enter("1\n")
	s.await("\nd/late:close .\n")
	s.stop() // the command is the folder's server
	onHost(t, dir, "exec 3>soon; mv soon p/d; exec 3>&-")
	s.resume()
	s.enter("2\n")
	s.await("\nd/soon:to d/soon:close .\n")
}

func TestAWatchIsToldOfAMoveAfterAJobOfAnInnerFolder(t *testing.T) {
	t.Parallel()
	m, dir := localMachine(t), folderWith(t, "mkdir -p p/d; echo 1 >p/d/f; echo 2 >h; mkfifo go gone")
	s := begin(t, on(t, m.chip, "exec", "--dir", dir+"/p", compile(t, crossCompiler, "testdata/watcher.c"), "d"))
	s.await("watching\n")
	run(t, m.command(t, "mv f g", "--dir", dir+"/p/d"))
	s.enter("2\n")
	s.await(".\n")
	onHost(t, dir, "mv h p/d")
	s.enter("1\n")
	s.await("d/h:to .\n")
}

func TestARewriteOfAnOpenFileInADirectoryThatHasLeftIsSeen(t *testing.T) {
	t.Parallel()
	dir := folderWith(t, "mkdir -p p/e; echo old >p/e/f; echo new >new; touch -d @5 p/e/f new")
	sh := localMachine(t).shell(t, "--dir", dir+"/p")
	sh.enter("exec 4<e/f\n")
	expect(t, "the file", sh.do("cat /dev/fd/4"), "old\n")
	onHost(t, dir, "mv p/e .")
	expect(t, "the file that has left", sh.do("cat /dev/fd/4"), "old\n")
	onHost(t, dir, "cp -p new e/f")
	expect(t, "the file that was rewritten", sh.do("cat /dev/fd/4"), "new\n")
	sh.exits(0)
}
