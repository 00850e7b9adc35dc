package folder

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestAFileThatIsAheadOfTheChipIsNotLookedAtAgain(t *testing.T) {
	g := newGateway(t, "echo a >a")
	s := &server{systems: systems{}, ledger: newLedger(1)}
	f, err := s.systems.open(unix.AT_FDCWD, g.dir+"/a")
	g.check(err)
	defer f.close()
	held := &heldFile{fd: f.fd, id: f.id}
	expect(t, "restless at first", s.isRestless(1, held, nil), true)
	held.fd = -1
	expect(t, "restless with no look", s.isRestless(1, held, nil), true)
	held.fd, held.known = f.fd, f.version
	expect(t, "restless once the chip knows it", s.isRestless(1, held, nil), false)
}
