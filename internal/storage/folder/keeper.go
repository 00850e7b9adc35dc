package folder

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/hostfile"
)

// A lock keeper is a process that holds a folder's locker, so that its jobs' locks outlive the server, its host and `down`. The first
// lock starts one. It listens beside the ledger, where each later server finds it. It gives that one the locker, and gets that one's in turn.
//
// Invariant: a server talks to a keeper, starts one, or changes a lock only while it has the ledger's lock. So one that has been
// replaced, and still has the same open files, can do no harm.

// A Keeping says what a lock keeper is for.
type Keeping struct {
	// Ledger is the stem of that one's files. Inode is that of the keeper's socket among them.
	Ledger   string
	Inode    uint64
	Account  foldermsg.Account
	Question foldermsg.AskIfKept
}

// keeperSuffix ends the name of its socket.
const keeperSuffix = ".locks"

// keeperPoll is how often a keeper with no server asks whether it is still needed.
const keeperPoll = 2 * time.Second

// atSocket gives an address by way of a descriptor, since one may have only 108 bytes.
func atSocket(path string, use func(fd int, address unix.Sockaddr) error) (*os.File, error) {
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	if err := retry(func() error {
		return use(fd, &unix.SockaddrUnix{Name: hostfile.At(int(dir.Fd()), filepath.Base(path))})
	}); err != nil {
		unix.Close(fd)
		return nil, err
	}
	return os.NewFile(uintptr(fd), path), nil
}

func (s *server) keeperSocket() string { return s.ledger.stem + keeperSuffix }

// startKeeper returns the link to a new one, which has been given nothing yet.
func (s *server) startKeeper() (*os.File, error) {
	path := s.keeperSocket()
	os.Remove(path)
	listener, err := atSocket(path, func(fd int, address unix.Sockaddr) error {
		if err := unix.Bind(fd, address); err != nil {
			return err
		}
		return unix.Listen(fd, 8)
	})
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	link, err := atSocket(path, unix.Connect)
	if err == nil {
		question := foldermsg.AskIfKept{Journal: s.ledger.journal, Ledgers: s.ledgersID()}
		err = s.config.StartKeeper(Keeping{s.ledger.stem, inodeAt(path), s.folder.Account, question}, listener)
	}
	if err != nil {
		link.Close()
		os.Remove(path)
		return nil, err
	}
	return link, nil
}

// inodeAt is 0 if nothing is there.
func inodeAt(path string) uint64 {
	var st unix.Stat_t
	_ = unix.Lstat(path, &st)
	return st.Ino
}

// removeSocket leaves it if a server is at work, which may be putting another keeper's in its place.
func (k Keeping) removeSocket() {
	turn, err := hostfile.Flock(k.Ledger+".term", os.O_RDONLY, unix.LOCK_EX|unix.LOCK_NB)
	if err == nil {
		defer turn.Close()
	}
	if (err == nil || errors.Is(err, unix.ENOENT)) && inodeAt(k.Ledger+keeperSuffix) == k.Inode {
		os.Remove(k.Ledger + keeperSuffix)
	}
}

// askKeeper returns the link to the folder's keeper and the locker that it has, or two nils. It waits for one that is paused.
func (s *server) askKeeper(ctx context.Context) (link, shelf *os.File, _ error) {
	link, err := atSocket(s.keeperSocket(), unix.Connect)
	if err != nil {
		return nil, nil, nil
	}
	for !isReadable(link, 100*time.Millisecond) && ctx.Err() == nil {
	}
	if shelf, _ = receiveFile(link); shelf == nil {
		link.Close()
		return nil, nil, ctx.Err()
	}
	return link, shelf, nil
}

func isReadable(f *os.File, within time.Duration) bool {
	count, _ := unix.Poll([]unix.PollFd{{Fd: int32(f.Fd()), Events: unix.POLLIN}}, int(within.Milliseconds()))
	return count > 0
}

func sendFile(link, f *os.File) error {
	return unix.Sendmsg(int(link.Fd()), []byte{0}, unix.UnixRights(int(f.Fd())), nil, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
}

// receiveFile does not wait. It fails with EAGAIN if there is no message yet, and otherwise only if the link has ended.
func receiveFile(link *os.File) (*os.File, error) {
	control := make([]byte, unix.CmsgSpace(4))
	_, size, _, _, err := unix.Recvmsg(int(link.Fd()), make([]byte, 1), control, unix.MSG_DONTWAIT|unix.MSG_CMSG_CLOEXEC)
	if err != nil {
		return nil, err
	}
	if fds := descriptorsOf(control[:size]); len(fds) == 1 {
		return os.NewFile(uintptr(fds[0]), "locker"), nil
	}
	return nil, net.ErrClosed
}

func descriptorsOf(control []byte) (fds []int) {
	if messages, _ := unix.ParseSocketControlMessage(control); len(messages) == 1 {
		fds, _ = unix.ParseUnixRights(&messages[0])
	}
	return fds
}

type keeper struct {
	listener *os.File
	// link is to the latest server, and shelf is the end of its locker that has the messages. Either may be nil.
	link, shelf *os.File
}

// Keep is the life of a lock keeper. It ends when it has no server, and either no lock or none that isWanted.
func (k Keeping) Keep(listener *os.File, isWanted func() bool) {
	p := &keeper{listener: listener}
	defer func() {
		p.shelf.Close()
		k.removeSocket()
		listener.Close()
	}()
	p.link = p.accept()   // the server that has started it
	var verdict chan bool // while the question is open
	for askAt := time.Now(); ; {
		if p.link != nil {
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(p.link.Fd()), Events: unix.POLLIN}, {Fd: int32(listener.Fd()), Events: unix.POLLIN}}, -1)
			if p.hear(); isReadable(listener, 0) {
				p.admit()
			}
			verdict, askAt = nil, time.Now().Add(keeperPoll)
			continue
		}
		if p.isEmpty() {
			return
		} else if isReadable(listener, keeperPoll/10) {
			p.admit()
			continue
		}
		if len(verdict) > 0 {
			if !<-verdict {
				return
			}
			verdict, askAt = nil, time.Now().Add(keeperPoll)
		} else if verdict == nil && time.Now().After(askAt) {
			verdict = make(chan bool, 1)
			go func(to chan<- bool) { to <- isWanted() }(verdict)
		}
	}
}

func (p *keeper) accept() *os.File {
	fd, _, err := unix.Accept4(int(p.listener.Fd()), unix.SOCK_CLOEXEC)
	if err != nil {
		return nil
	}
	return os.NewFile(uintptr(fd), "server")
}

// admit takes the next server in the place of the last.
func (p *keeper) admit() {
	next := p.accept()
	p.hear()
	p.link.Close()
	if p.link = next; next != nil && (p.shelf == nil || sendFile(next, p.shelf) != nil) {
		next.Close()
		p.link = nil
	}
}

// hear takes in all that the server has sent.
func (p *keeper) hear() {
	for p.link != nil {
		shelf, err := receiveFile(p.link)
		switch err {
		case nil:
			p.shelf.Close()
			p.shelf = shelf
		case unix.EAGAIN:
			return
		default:
			p.link.Close()
			p.link = nil
		}
	}
}

func (p *keeper) isEmpty() bool {
	if p.shelf == nil {
		return true
	}
	bytes, err := unix.IoctlGetInt(int(p.shelf.Fd()), unix.SIOCINQ)
	return err == nil && bytes == 0
}
