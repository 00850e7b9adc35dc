package chip

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/control/chip/limits"
	"rookery/internal/control/chip/process"
	"rookery/internal/control/chip/statedir"
	"rookery/internal/replication/members"
	"rookery/internal/storage/folder"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
	"rookery/internal/wait"
)

// A client that no host's folder server can act for, as under --connect, starts one in the background. That outlives it, and serves all
// later clients that have the same rights and see the same files. It ends when it has no job, or the chip is gone.
//
// Invariant: a site belongs to the process that listens at its socket. Clients look for that and start it under one lock, and it
// removes the socket last of all. So a server never removes a file of its successor's.

const (
	backgroundSites = "servers" // in the state folder
	// backgroundLinger only spares the commands of a script a process each.
	backgroundLinger = 100 * time.Millisecond
	// backgroundPatience is how long a server that is awake waits for a chip of which no host answers. `attach` starts another.
	backgroundPatience = 24 * time.Hour
	// listenerFD is the socket that a background server or a lock keeper is started with.
	listenerFD = 3
)

// A Brief is in the standard input of a process that outlives its starter. It has the key, so it is never in a file.
type Brief struct {
	State        string
	Dir          statedir.Dir
	Entry        int
	EntryAddress string
	Decrees      []members.Decree
}

// Brief lets such a process reach the chip as this one does, whatever becomes of the key's file.
func (c *Chip) Brief() Brief {
	return Brief{c.State, c.Dir, c.Entry, c.EntryAddress, c.Membership().Decrees()}
}

// Open is for that process.
func (b Brief) Open() *Chip {
	c := &Chip{Dir: b.Dir}
	c.State, c.Entry, c.EntryAddress = b.State, b.Entry, b.EntryAddress
	c.Instances().Knowing(b.Decrees)
	return c
}

func readBrief(brief any) error {
	if err := json.NewDecoder(os.Stdin).Decode(brief); err != nil {
		return fmt.Errorf("reading what the chip is: %w", err)
	}
	return nil
}

type backgroundBrief struct {
	Chip Brief
	Site string
}

// backgroundSite is that of this process's user, namespaces, root and key, and of all else that a server inherits and its jobs would feel.
func (c *Chip) backgroundSite() folderSite {
	which := fmt.Appendln(nil, folder.OwnAccount(), ownRoot(), c.Key, c.KeyFile, c.Build, c.Birth, os.TempDir(), inheritedLimits())
	for _, kind := range []string{"user", "net"} {
		namespace, _ := os.Readlink("/proc/self/ns/" + kind) // or else Linux has only one
		which = append(which, namespace...)
	}
	return siteIn(filepath.Join(c.Path(backgroundSites), image.Sum(which).String()[:16]))
}

// inheritedLimits has this process's priority and limits. Go raises the soft limit of files by itself.
func inheritedLimits() []uint64 {
	priority, _ := unix.Getpriority(unix.PRIO_PROCESS, 0) // it cannot fail
	all := []uint64{uint64(priority), limits.Rlimit(unix.RLIMIT_NOFILE).Max}
	for _, resource := range []int{unix.RLIMIT_FSIZE, unix.RLIMIT_CPU, unix.RLIMIT_AS, unix.RLIMIT_DATA, unix.RLIMIT_NPROC} {
		all = append(all, limits.Rlimit(resource).Cur)
	}
	return all
}

func siteIn(dir string) folderSite { return folderSite{dir, filepath.Join(dir, "folders")} }

// A launchError says that no background server can be started.
type launchError struct{ error }

func (e launchError) Error() string { return "starting the folders' server: " + e.error.Error() }

// dialBackground starts the server if there is none.
func (c *Chip) dialBackground() (*net.UnixConn, error) {
	site := c.backgroundSite()
	if conn, err := site.dial(); err == nil {
		return conn, nil
	} else if !c.IsOutside() && !c.processes().Running() {
		return nil, ErrDown
	}
	turn, err := statedir.ServersLock.Take(c.State)
	if errors.Is(err, statedir.ErrLocked) {
		return nil, err
	} else if err != nil {
		return nil, launchError{err}
	}
	defer turn.Close()
	if conn, err := site.dial(); !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.ECONNREFUSED) {
		return conn, err
	}
	c.removeAbandonedSites()
	conn, err := c.openSite(site)
	if err != nil {
		return nil, launchError{err}
	}
	return conn, nil
}

// openSite starts a server, and returns the first connection to it.
func (c *Chip) openSite(site folderSite) (*net.UnixConn, error) {
	if err := errors.Join(hostfile.MakePrivate(filepath.Dir(site.dir)), hostfile.MakePrivate(site.dir)); err != nil {
		return nil, err
	}
	listener, err := site.listen()
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	conn, err := site.dial() // first, so that the server never begins with no client
	if err != nil {
		return nil, err
	}
	if err := c.launchBackground(site, listener); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

func (c *Chip) launchBackground(site folderSite, listener *net.UnixListener) error {
	socket, err := listener.File()
	if err != nil {
		return err
	}
	defer socket.Close()
	return launchDetached([]string{process.FoldersCommand, c.State, process.BackgroundFlag}, site.process().Log(), socket, backgroundBrief{c.Brief(), site.dir})
}

// launchDetached starts a process in a session of its own, which is to call readBrief.
func launchDetached(args []string, log string, listener *os.File, brief any) error {
	stdin, feed, err := os.Pipe()
	if err != nil {
		return err
	}
	defer feed.Close()
	pid, err := process.Launch{Args: args, Stdin: stdin, Sockets: []*os.File{listener}, Output: log, Sys: syscall.SysProcAttr{Setsid: true}}.Start()
	if stdin.Close(); err != nil {
		return err
	}
	go process.Reap(pid)
	_ = json.NewEncoder(feed).Encode(brief) // or else the connection ends too
	return nil
}

// removeAbandonedSites removes those of servers that were killed long ago, as by a reboot.
func (c *Chip) removeAbandonedSites() {
	entries, _ := os.ReadDir(c.Path(backgroundSites))
	for _, e := range entries {
		site := siteIn(filepath.Join(c.Path(backgroundSites), e.Name()))
		info, err := e.Info()
		if err == nil && time.Since(info.ModTime()) > abandoned && site.process().PID() == 0 && !site.process().IsElsewhere() {
			os.RemoveAll(site.dir)
		}
	}
}

// serveInBackground is the life of a background server.
func serveInBackground(ctx context.Context) error {
	var brief backgroundBrief
	if err := readBrief(&brief); err != nil {
		return err
	}
	c, site := brief.Chip.Open(), siteIn(brief.Site)
	inherited := os.NewFile(listenerFD, "the server's socket")
	listener, err := net.FileListener(inherited)
	if inherited.Close(); err != nil {
		return err
	}
	if err := site.process().Claim(); err != nil {
		return err
	}
	config := c.FolderConfig()
	config.Linger = backgroundLinger
	s := c.newFolderService(site, config)
	go s.accept(listener.(*net.UnixListener))
	isDisowned, gone := site.process().WatchClaim(), make(chan struct{})
	go func() {
		if c.awaitGone(ctx) {
			close(gone)
		}
	}()
	for {
		select {
		case <-s.vacated:
			if !s.closeIfVacant() {
				continue
			}
		case <-time.After(time.Second):
			if !isDisowned() {
				continue
			}
			s.stop()
			return nil
		case <-ctx.Done(): // its records stay for the next
			s.stop()
			return nil
		case <-gone:
			s.stop()
		}
		if !isDisowned() {
			c.vacate(site)
		}
		return nil
	}
}

// awaitGone reports whether the chip has gone before ctx has ended. One that refuses the key ends each folder's server by itself.
func (c *Chip) awaitGone(ctx context.Context) bool {
	for heard := time.Now(); wait.Sleep(ctx, 2*time.Second); {
		switch {
		case !c.IsOutside():
			if !c.IsDescribed() || c.processes().IsDown() || c.CheckSame() != nil {
				return true
			}
		case c.peers().catchUp(ctx):
			heard = time.Now()
		case time.Since(heard) > backgroundPatience, c.isReplaced(ctx):
			return true
		}
	}
	return false
}

// isReplaced reports whether the chip has been put back from a backup, with other hosts than this process knows.
func (c *Chip) isReplaced(ctx context.Context) bool {
	theirs := c.peers().otherHistory(ctx)
	return theirs != nil && c.hasOtherHosts(theirs)
}

// vacate removes all that a background server has left.
func (c *Chip) vacate(site folderSite) {
	os.RemoveAll(site.records)
	os.Remove(site.process().Log())
	_ = site.process().Resign() // or else the next server takes that file over
	os.Remove(filepath.Join(site.dir, folderSocket))
	if turn, err := statedir.ServersLock.Take(c.State); err == nil { // or else a client is about to use them
		defer turn.Close()
		os.Remove(site.dir)
		os.Remove(filepath.Dir(site.dir))
	}
}
