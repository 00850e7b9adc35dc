package folder

import (
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

func TestAUserIsFoundWhereNoLeaseCanBeTrusted(t *testing.T) {
	g := newGateway(t, ": >a")
	s := &server{systems: systems{}, dirty: newDirtySet(), session: new(session)}
	f, err := s.systems.open(unix.AT_FDCWD, g.dir+"/a")
	g.check(err)
	defer f.close()
	s.systems[f.device] = system{} // as NFS
	expect(t, "the users at first", s.usersOf(1, f, true), foldermsg.HiddenUsers)

	r, err := os.Open(g.dir + "/a")
	g.check(err)
	reader := exec.Command("sleep", "600")
	reader.Stdin = r
	g.check(reader.Start())
	defer reader.Wait()
	defer reader.Process.Kill()
	r.Close()
	g.host("rm a")
	expect(t, "the users", s.usersOf(1, f, true), foldermsg.SomeUsers)
}
