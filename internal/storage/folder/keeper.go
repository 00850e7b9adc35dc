package folder

import (
	"cmp"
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

// A keeper is in another process, and holds a folder's locker or its open files (kept_files.go), so that those outlive the server and
// its host. The first lock or file starts one. It listens beside the ledger, where each later server finds it, and gives that one its load.
//
// Invariant: a server comes to a keeper, starts one, or changes a lock only while it has the ledger's lock. So one that has been
// replaced, and still has the same open files, can do no harm.

// A Keeping says what a keeper is for.
type Keeping struct {
	// Ledger is the stem of that one's files. Inode is that of the keeper's socket among them.
	Ledger   string
	Inode    uint64
	Account  foldermsg.Account
	Question foldermsg.AskIfKept
}

// These end the names of their sockets.
const locksSuffix, filesSuffix = ".locks", ".files"

func (k Keeping) socket() string {
	if k.Question.OfFiles {
		return k.Ledger + filesSuffix
	}
	return k.Ledger + locksSuffix
}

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

// startKeeper returns the link to a new one, which has been given nothing yet.
func (s *server) startKeeper(ofFiles bool) (*os.File, error) {
	k := Keeping{Ledger: s.ledger.stem, Account: s.folder.Account, Question: foldermsg.AskIfKept{Journal: s.ledger.journal, Ledgers: s.ledgersID(), OfFiles: ofFiles}}
	path, start := k.socket(), s.config.StartKeeper
	if ofFiles {
		start = s.config.StartFileKeeper
	}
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
		k.Inode = inodeAt(path)
		err = start(k, listener)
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
	if (err == nil || errors.Is(err, unix.ENOENT)) && inodeAt(k.socket()) == k.Inode {
		os.Remove(k.socket())
	}
}

// askKeeper returns the link to the folder's keeper and the locker that it has, or two nils. It waits for one that is paused.
func (s *server) askKeeper(ctx context.Context) (link, shelf *os.File, _ error) {
	link, err := atSocket(s.ledger.stem+locksSuffix, unix.Connect)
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

// forever is for isReadable.
const forever = -time.Millisecond

func isReadable(f *os.File, within time.Duration) bool {
	count, _ := retryFor(func() (int, error) {
		return unix.Poll([]unix.PollFd{{Fd: int32(f.Fd()), Events: unix.POLLIN}}, int(within.Milliseconds()))
	})
	return count > 0
}

func sendFile(link, f *os.File) error {
	return sendDescriptors(link, []byte{0}, []int{int(f.Fd())}, unix.MSG_DONTWAIT)
}

func sendDescriptors(link *os.File, text []byte, fds []int, flags int) error {
	var rights []byte
	if len(fds) > 0 {
		rights = unix.UnixRights(fds...)
	}
	return retry(func() error { return unix.Sendmsg(int(link.Fd()), text, rights, nil, flags|unix.MSG_NOSIGNAL) })
}

// receiveDescriptors does not wait. It fails with EAGAIN if there is no message yet, and otherwise only if the link has ended.
func receiveDescriptors(link *os.File, text []byte, most int) (size int, fds []int, _ error) {
	control := make([]byte, unix.CmsgSpace(4*most))
	size, controlSize, _, _, err := unix.Recvmsg(int(link.Fd()), text, control, unix.MSG_DONTWAIT|unix.MSG_CMSG_CLOEXEC)
	if err == unix.ECONNRESET { // the other end has left a message unread, and its own are still here
		return receiveDescriptors(link, text, most)
	} else if err != nil {
		return 0, nil, err
	} else if size == 0 {
		return 0, nil, net.ErrClosed
	}
	return size, descriptorsOf(control[:controlSize]), nil
}

// receiveFile fails as receiveDescriptors does.
func receiveFile(link *os.File) (*os.File, error) {
	_, fds, err := receiveDescriptors(link, make([]byte, 1), 1)
	if len(fds) == 1 {
		return os.NewFile(uintptr(fds[0]), "locker"), nil
	}
	closeAll(fds)
	return nil, cmp.Or(err, net.ErrClosed)
}

func descriptorsOf(control []byte) (fds []int) {
	if messages, _ := unix.ParseSocketControlMessage(control); len(messages) == 1 {
		fds, _ = unix.ParseUnixRights(&messages[0])
	}
	return fds
}

type keeper struct {
	listener *os.File
	// link is to the latest server, or nil.
	link *os.File
	load load
}

// A load is what a keeper holds.
type load interface {
	// hear takes in one message of the server's. It fails as receiveDescriptors does.
	hear(link *os.File) error
	handOver(link *os.File) error
	isEmpty() bool
	close()
}

// Keep is the life of a keeper. It ends when it has no server, and either holds nothing or nothing that isWanted.
func (k Keeping) Keep(listener *os.File, isWanted func() bool) {
	p := &keeper{listener: listener, load: new(keptShelf)}
	if k.Question.OfFiles {
		p.load = &keptFiles{fds: map[foldermsg.Handle]int{}}
	}
	defer func() {
		p.load.close()
		k.removeSocket()
		listener.Close()
	}()
	p.link = p.accept()   // the server that has started it
	var verdict chan bool // while the question is open
	for askAt := time.Now(); ; {
		if p.link != nil {
			both := []unix.PollFd{{Fd: int32(p.link.Fd()), Events: unix.POLLIN}, {Fd: int32(listener.Fd()), Events: unix.POLLIN}}
			_, _ = unix.Poll(both, -1)
			if p.hear(); both[1].Revents != 0 {
				p.admit()
			}
			verdict, askAt = nil, time.Now().Add(keeperPoll)
			continue
		}
		if p.load.isEmpty() || k.Question.OfFiles && inodeAt(k.socket()) != k.Inode { // a server has done without it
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
	if p.link = next; next != nil && p.load.handOver(next) != nil {
		next.Close()
		p.link = nil
	}
}

// hear takes in all that the server has sent.
func (p *keeper) hear() {
	for p.link != nil {
		if err := p.load.hear(p.link); err == unix.EAGAIN {
			return
		} else if err != nil {
			p.link.Close()
			p.link = nil
		}
	}
}

// A keptShelf has the end of the latest server's locker that has the messages, or nil.
type keptShelf struct{ shelf *os.File }

func (k *keptShelf) hear(link *os.File) error {
	shelf, err := receiveFile(link)
	if err == nil {
		k.close()
		k.shelf = shelf
	}
	return err
}

func (k *keptShelf) handOver(link *os.File) error {
	if k.shelf == nil {
		return os.ErrNotExist
	}
	return sendFile(link, k.shelf)
}

func (k *keptShelf) isEmpty() bool {
	if k.shelf == nil {
		return true
	}
	bytes, err := unix.IoctlGetInt(int(k.shelf.Fd()), unix.SIOCINQ)
	return err == nil && bytes == 0
}

func (k *keptShelf) close() { k.shelf.Close() }
