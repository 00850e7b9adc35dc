package chip

import (
	"context"
	"encoding/gob"
	"errors"
	"log"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/control/chip/process"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/replication/instance"
	"rookery/internal/storage/folder"
	"rookery/internal/storage/hostfile"
	"rookery/internal/wait"
)

// Each host of a chip that stays up has one folder server, a process that its supervisor keeps running. Other clients start their own
// (folder_background.go). A client hands it a folder over a unix socket: one byte with descriptors of the folder and of its mounts, and then a folderRequest.
// It gets a folderReply, and then a folder.Report now and then. It keeps the connection open for as long as it wants the folder served, and sends
// one more byte if its job has ended by then. The server closes the connection when it has let go of the folder.
//
// The server opens no path that a client or a job names: see folder_records.go.

const (
	folderSocket = "folders.socket" // in processes/
	// folderLinger is how long the chip's cache of a folder stays warm after its last job.
	folderLinger = 10 * time.Minute
)

type folderRequest struct {
	// Account is the client's.
	Account foldermsg.Account
	Offer   folder.Offer
}

type folderReply struct {
	Folder       foldermsg.Folder
	Mounts       int
	Failure      string
	OtherAccount bool
	NotServed    bool
}

// A folderSite is where a folder server has its files.
type folderSite struct {
	// dir has its socket, lock and log, and records its folderRecords.
	dir, records string
}

func (c *Chip) hostSite() folderSite { return folderSite{c.Path("processes"), c.Path("folders")} }

func (s folderSite) process() process.Role { return process.Role(filepath.Join(s.dir, "folders")) }

// FolderServer returns the pid of this host's folder server, or from outside that of this process's background server. It is 0 if there is none.
func (c *Chip) FolderServer() int {
	if c.IsOutside() {
		return c.backgroundSite().process().PID()
	}
	return c.FolderProcess().PID()
}

// serveFolders is the life of a folder server.
func serveFolders(state string, flags []string) error {
	signal.Ignore(syscall.SIGHUP, syscall.SIGXFSZ)
	unix.Umask(0o022)
	_ = instance.SlowMonitor() // without it, each change only costs more wake-ups
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	ballast := make([]byte, 32<<20) // takes no memory itself, and keeps a small heap from being collected all the time
	defer runtime.KeepAlive(ballast)
	if slices.Contains(flags, process.BackgroundFlag) {
		return serveInBackground(ctx)
	}
	c, err := Open(state)
	if err != nil {
		return err
	}
	if err := c.FolderProcess().Claim(); err != nil || c.processes().IsDown() {
		return err
	}
	if err := c.CheckBuild(); err != nil {
		return err
	}
	c.countAs(ctx, instance.FolderHelper)
	listener, err := c.hostSite().listen()
	if err != nil {
		return err
	}
	config := c.FolderConfig()
	config.Linger, config.Supervised = folderLinger, true
	s := c.newFolderService(c.hostSite(), config)
	go s.accept(listener)
	isDisowned := c.FolderProcess().WatchClaim()
	for wanted := true; wanted && wait.Sleep(ctx, time.Second); {
		wanted = !isDisowned() && !c.processes().IsDown() && !hostfile.IsGone(c.Path("processes/"+folderSocket))
	}
	s.stop()
	return nil
}

// A folderService is the work of a folder server's process.
type folderService struct {
	chip   *Chip
	site   folderSite
	pool   *folder.Pool
	limits *recentLimits
	// shelves each have all its folderRecords.
	shelves []recordShelf
	// vacated is nudged when a client or a folder has gone.
	vacated chan struct{}
	// failures has the last pause of resumeLater for each record, and resuming counts those that are under way.
	failures sync.Map
	resuming atomic.Int32

	mu sync.Mutex
	// clients also counts the folders that are being taken over.
	clients          int
	visited, closing bool
}

// newFolderService takes over the folders of the site's last server.
func (c *Chip) newFolderService(site folderSite, config folder.Config) *folderService {
	s := &folderService{chip: c, site: site, limits: &recentLimits{chip: c}, shelves: c.recordShelves(site), vacated: make(chan struct{}, 1)}
	config.Began, config.Ended, config.Log = s.recordFolder, s.forgetFolder, log.Print
	s.pool = folder.NewPool(config)
	names := s.recordNames()
	s.clients = len(names)
	for _, name := range names {
		go func() {
			defer s.leave()
			s.resumeFolder(name)
		}()
	}
	return s
}

func (s *folderService) accept(listener *net.UnixListener) {
	for {
		conn, err := listener.AcceptUnix()
		if err != nil {
			log.Print(err)
			time.Sleep(time.Second)
			continue
		}
		if !s.enter() {
			conn.Close() // so the client starts another server
			continue
		}
		leave, err := folder.AdmitClient()
		if err != nil {
			_ = gob.NewEncoder(conn).Encode(folderReply{Failure: err.Error()}) // or else the client has gone
			conn.Close()
			s.leave()
			continue
		}
		go func() {
			defer s.leave()
			defer leave()
			serveFolderClient(s.pool, s.limits, conn)
		}()
	}
}

func (s *folderService) enter() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.clients, s.visited = s.clients+1, true
	return !s.closing
}

func (s *folderService) leave() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.clients--
	s.nudge()
}

func (s *folderService) nudge() {
	select {
	case s.vacated <- struct{}{}:
	default:
	}
}

// closeIfVacant reports whether the last client and the last folder have gone. It then takes no other.
func (s *folderService) closeIfVacant() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closing = s.visited && s.clients == 0 && s.pool.IsEmpty() && s.resuming.Load() == 0
	return s.closing
}

// stop goes before the process ends. The chip keeps each change until it has been synced. So this only tidies up, and a disk that hangs must not hold it up.
func (s *folderService) stop() {
	time.AfterFunc(2*time.Second, func() { os.Exit(0) })
	s.pool.Close()
}

// atFolderSocket gives the socket's address, by way of a descriptor, since an address may have only 108 bytes.
func atFolderSocket[T any](site folderSite, use func(*net.UnixAddr) (T, error)) (none T, _ error) {
	dir, err := os.Open(site.dir)
	if err != nil {
		return none, err
	}
	defer dir.Close()
	return use(&net.UnixAddr{Net: "unix", Name: hostfile.At(int(dir.Fd()), folderSocket)})
}

func (s folderSite) dial() (*net.UnixConn, error) {
	return atFolderSocket(s, func(address *net.UnixAddr) (*net.UnixConn, error) { return net.DialUnix("unix", nil, address) })
}

// listen takes the place of an earlier server's socket. Only this user can connect.
func (s folderSite) listen() (*net.UnixListener, error) {
	return atFolderSocket(s, func(address *net.UnixAddr) (*net.UnixListener, error) {
		_ = os.Remove(address.Name)
		private := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) (err error) { // bind gives the file the socket's mode
			failure := socket.Control(func(fd uintptr) { err = unix.Fchmod(int(fd), 0o600) })
			return errors.Join(failure, err)
		}}
		listener, err := private.Listen(context.Background(), address.Net, address.Name)
		if err != nil {
			return nil, err
		}
		listener.(*net.UnixListener).SetUnlinkOnClose(false)
		return listener.(*net.UnixListener), nil
	})
}

func serveFolderClient(pool *folder.Pool, limits *recentLimits, conn *net.UnixConn) {
	defer conn.Close()
	dir, mounts, err := receiveDescriptors(conn)
	if err != nil {
		return
	}
	defer dir.Close()
	var request folderRequest
	if gob.NewDecoder(conn).Decode(&request) != nil {
		mounts.Close()
		return
	}
	replies := gob.NewEncoder(conn)
	if request.Account != folder.OwnAccount() {
		mounts.Close()
		_ = replies.Encode(folderReply{OtherAccount: true}) // or else the client has gone
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	var finished bool // is set before ctx ends
	go func() {
		defer cancel()
		size, _ := conn.Read(make([]byte, 1)) // an error is an end too
		finished = size > 0
	}()
	if request.Offer.Sparse != 0 {
		request.Offer.Limits.Add(limits.get())
	}
	reports := folder.NewReports()
	share, err := pool.ShareFrom(ctx, dir, mounts, request.Offer, reports.Add)
	dir.Close()
	if err != nil {
		_ = replies.Encode(folderReply{Failure: err.Error(), NotServed: err == folder.ErrNotServed}) // likewise
		return
	}
	defer share.Close()
	for err = replies.Encode(folderReply{Folder: share.Folder, Mounts: share.Mounts()}); err == nil; {
		select {
		case report := <-reports:
			err = replies.Encode(report)
		case <-ctx.Done():
			if finished {
				share.Finish()
			}
			return
		}
	}
}

// receiveDescriptors returns nil if the first byte comes with none.
func receiveDescriptors(conn *net.UnixConn) (dir, mounts *os.File, _ error) {
	control := make([]byte, unix.CmsgLen(2*4))
	_, size, flags, _, err := conn.ReadMsgUnix(make([]byte, 1), control)
	if err == nil && flags&unix.MSG_CTRUNC != 0 {
		return nil, nil, unix.EMFILE
	} else if err != nil || size == 0 {
		return nil, nil, err
	}
	header, data, _, err := unix.ParseOneSocketControlMessage(control[:size])
	if err != nil {
		return nil, nil, err
	}
	fds, err := unix.ParseUnixRights(&unix.SocketControlMessage{Header: header, Data: data})
	if err != nil || len(fds) < 2 {
		return nil, nil, err
	}
	return os.NewFile(uintptr(fds[0]), "a client's folder"), os.NewFile(uintptr(fds[1]), "its mounts"), nil
}
