package folder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
	"rookery/internal/wait"
)

// Config is what the servers of one process need of their chip.
type Config struct {
	// Account is that of the folders which are shared for the first time.
	Account foldermsg.Account
	Dial    func(context.Context, foldermsg.Account) (Link, error)
	// OneLink says that Dial gives no second, so that nothing is gained by waiting for the ledger.
	OneLink  bool
	Contents Contents
	Own      OwnFolders
	// Now reads this machine's clock.
	Now func() time.Time
	// Clock is as in a foldermsg.Timeline.
	Clock uint32
	// DatesChip says that the chip's date follows that clock, so that the two need not be compared.
	DatesChip bool
	// Ledgers returns the folder in which every server of this user on this machine has its ledger. It is nil if the chip ends with this process.
	Ledgers func() (string, error)
	// StartKeeper starts a process that calls Keep with a copy of the socket. It is nil if Ledgers is.
	StartKeeper func(k Keeping, listener *os.File) error
	// StartFileKeeper is the same for a keeper of files, whose process has FileKeeperCommand as its first argument.
	StartFileKeeper   func(k Keeping, listener *os.File) error
	FileKeeperCommand string
	// IsDown, if it is set, reports whether the chip has been stopped on purpose.
	IsDown func() bool
	// Log, if it is set, is told why jobs wait, since they may have no client.
	Log func(...any)
	// Linger is for how long a server goes on once no job has its folder, unless many others follow it. If it is 0, a server ends with its last Share.
	Linger time.Duration
	// Supervised says that another process takes the place of this one when it dies, though it has no client.
	Supervised bool
	// Began, if it is set, is told of each Share, with the top that is served. Ended is told when a server has stopped, with nil if it was not needed.
	Began func(o Offer, top Top)
	Ended func(f foldermsg.Folder, err error)
}

// A Top is a directory that has been shared, and where it was then.
type Top struct {
	ID   foldermsg.FileID
	Path string
	Born foldermsg.Born
}

// Reopen fails unless the very same directory is at the path.
func (t Top) Reopen() (*os.File, error) {
	dir, err := hostfile.OpenReal(t.Path, unix.O_PATH|unix.O_DIRECTORY)
	if err != nil {
		return nil, err
	}
	st, err := systems{}.stat(int(dir.Fd()), "")
	if err == nil && (!isSameAcrossBoots(st.id, t.ID) || st.born.IsAnother(t.Born)) {
		err = fmt.Errorf("another directory is at %s now", printable(t.Path))
	}
	if err != nil {
		dir.Close()
		return nil, err
	}
	return dir, nil
}

func topOf(dir file) Top {
	path, _ := os.Readlink(pathOf(dir.fd)) // or else it has none that could be used
	return Top{dir.id, path, dir.born}
}

// An Offer goes with the descriptor of a folder that a job is to have.
type Offer struct {
	// Folder is the name by which the job knows it, or zero for a new job.
	Folder foldermsg.Folder
	Limits Limits
	// View, unless it is zero, is the one that the job needs.
	View foldermsg.View
	// Sparse, for a new job, is the account that has the folder as a sparse one, or 0.
	Sparse foldermsg.Account
	// Program, if it is set, is the path beneath a sparse folder's top of a file that the job is about to read.
	Program string
}

// A Report is something that a server has to say to the user: a Note, or the Failure with which it has stopped.
type Report struct {
	Note, Failure string
	// Urgent says that the Note is why the job waits, and so cannot wait for its end.
	Urgent bool
}

// Reports is a queue from servers to a client.
type Reports chan Report

// NewReports returns an empty one.
func NewReports() Reports { return make(Reports, 64) }

// Add never waits. It drops a note if many are waiting, and so keeps room for failures, of which the first is enough.
func (q Reports) Add(r Report) {
	if r.Failure != "" || len(q) < cap(q)/2 {
		select {
		case q <- r:
		default:
		}
	}
}

// A Pool has the servers of one process for one chip. It is safe for concurrent use.
type Pool struct {
	config  Config
	mu      sync.Mutex
	closed  bool
	servers map[foldermsg.Folder]*server
	// rested has the last servers to have come to rest, the latest last.
	rested []*server
	// ranged has, by server, the descriptors of its files that have record locks: see noteRanged.
	ranged sync.Map
}

// NewPool returns one with no server yet.
func NewPool(config Config) *Pool {
	return &Pool{config: config, servers: map[foldermsg.Folder]*server{}}
}

// A Share keeps a folder served, for one client.
type Share struct {
	Folder foldermsg.Folder

	server  *server
	limits  Limits
	program string
	report  func(Report)
	// ready is closed when a job may be started, or failure says why not.
	ready    chan struct{}
	failure  error
	finished atomic.Bool
	mounts   atomic.Int64
	askedIn  *session // belongs to the server's goroutine
}

// ErrNotServed says that a folder was offered with no descriptor, and that no server has it.
var ErrNotServed = errors.New("nothing serves the folder")

// Share returns when a job can be given a directory. It makes a descriptor of its own. If dir is nil, the folder must have a
// server already. report is called from another goroutine, and must not wait.
func (p *Pool) Share(ctx context.Context, dir *os.File, o Offer, report func(Report)) (*Share, error) {
	return p.ShareFrom(ctx, dir, nil, o, report)
}

// ShareFrom is Share for a directory that another process has opened. It takes over that one's OpenMounts.
func (p *Pool) ShareFrom(ctx context.Context, dir, mounts *os.File, o Offer, report func(Report)) (*Share, error) {
	var top file
	known := systems{}
	if dir != nil {
		var err error
		top, err = known.duplicate(int(dir.Fd()))
		if err != nil {
			mounts.Close()
			return nil, err
		}
	}
	if o.Folder == (foldermsg.Folder{}) {
		o.Folder = foldermsg.Folder{Account: cmp.Or(o.Sparse, p.config.Account), Top: top.id, Sparse: o.Sparse != 0}
	}
	known.keepNumber(&top, o.Folder.Top)
	p.awaitRest(ctx, o)
	share := &Share{Folder: o.Folder, limits: o.Limits, program: o.Program, report: report, ready: make(chan struct{})}
	if err := p.join(share, o, top, mounts, known); err != nil {
		return nil, err
	}
	var err error
	select {
	case <-share.ready:
		err = share.failure
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	if err != nil {
		share.Close()
		return nil, err
	}
	return share, nil
}

// awaitRest gives a server with other mounts the time to hear that its last job has ended. If it has not, the chip refuses the new one.
func (p *Pool) awaitRest(ctx context.Context, o Offer) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	_ = wait.Until(ctx, func() bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		s := p.servers[o.Folder]
		return s == nil || s.restsAt != "" || s.jobless || s.view.Serves(o.View)
	})
}

// join gives a share its server. It takes over top, which may be the zero file, and mounts.
func (p *Pool) join(share *Share, o Offer, top file, mounts *os.File, known systems) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := p.servers[o.Folder]
	for ; s != nil && (s.ending || s.yieldsTo(top) || top.exists() && s.yieldsToView(o.View)); s = p.servers[o.Folder] {
		s.ending = true
		s.stop()
		p.mu.Unlock()
		<-s.ended
		p.mu.Lock()
	}
	switch {
	case s != nil && s.restsAt != "" && top.exists():
		s.top.fd, s.top.mount, s.top.born, s.mounts, s.view, s.restsAt = top.fd, top.mount, top.born, newMountTable(mounts), o.View, ""
	case s != nil:
		if top.exists() && top.id != s.top.id {
			share.report(Report{Note: "the job still works in its first folder, which is " + s.hostPath(".")})
		}
		top.close()
		mounts.Close()
	case top.exists() && (len(p.servers) >= mostServers() || !forServers.take(serverCost)):
		top.close()
		mounts.Close()
		return errNoRoom("folder")
	case top.exists():
		s = p.startLocked(o.Folder, top, newMountTable(mounts), known)
	default:
		mounts.Close()
		return ErrNotServed
	}
	share.server, s.shares, s.jobless = s, append(s.shares, share), false
	if p.config.Began != nil && s.restsAt == "" {
		p.config.Began(o, topOf(s.top))
	}
	s.nudge()
	return nil
}

// nudge tells the server that its shares have changed.
func (s *server) nudge() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// yieldsTo reports whether another directory is to be served under the folder's name. The one that the name was made for stays
// for as long as it exists, since other jobs may be working in it.
func (s *server) yieldsTo(top file) bool {
	if !top.exists() || top.id == s.top.id {
		return false
	}
	now, err := statAt(s.top.fd, "")
	return s.top.id != s.folder.Top || err != nil || now.links == 0
}

// yieldsToView reports whether it serves only processes that jobs have left, and through other mounts than a new job needs.
func (s *server) yieldsToView(view foldermsg.View) bool {
	return s.jobless && len(s.shares) == 0 && s.restsAt == "" && !s.view.Serves(view)
}

func (s *server) noteJobless() {
	s.pool.mu.Lock()
	defer s.pool.mu.Unlock()
	s.jobless = true
}

// rest closes the top if no process has the folder and no job is about to, so that its disk can be unmounted. The chip's cache stays warm,
// and the next share brings a new descriptor.
func (s *server) rest() {
	s.pool.mu.Lock()
	defer s.pool.mu.Unlock()
	if s.idle && len(s.shares) == 0 && s.restsAt == "" {
		s.restsAt = cmp.Or(topOf(s.top).Path, "/")
		s.handles.reported.close() // of what was reported after Idle, which no poll will age
		s.top.close()
		s.mounts.close()
		s.top.fd = -1
		s.pool.noteRestLocked(s)
	}
	if s.restsAt != "" || len(s.shares) > 0 || !s.serving {
		s.dismissLocked()
	}
}

// dismissLocked ends the wait of those who have left.
func (s *server) dismissLocked() {
	for _, leaver := range s.leavers {
		close(leaver)
	}
	s.leavers = nil
}

func (s *server) dismiss() {
	s.pool.mu.Lock()
	defer s.pool.mu.Unlock()
	s.dismissLocked()
}

func (s *server) hasLeavers() bool {
	s.pool.mu.Lock()
	defer s.pool.mu.Unlock()
	return s.leavers != nil
}

func (s *server) isResting() bool {
	s.pool.mu.Lock()
	defer s.pool.mu.Unlock()
	return s.restsAt != ""
}

func (s *server) setView(view foldermsg.View) {
	s.pool.mu.Lock()
	defer s.pool.mu.Unlock()
	s.view, s.toldView = view, view
}

// mostLingering bounds what the folders of past jobs take, which is about a megabyte each, and a sixteenth of the descriptors in all.
func mostLingering() int { return max(1, min(64, descriptorLimit()/16/serverCost)) }

func (p *Pool) noteRestLocked(s *server) {
	p.forgetRestLocked(s)
	if p.rested = append(p.rested, s); len(p.rested) > mostLingering() {
		p.rested[0].crowdedOut.Store(true)
		p.rested[0].nudge()
		p.rested = slices.Delete(p.rested, 0, 1)
	}
}

func (p *Pool) forgetRestLocked(s *server) {
	p.rested = slices.DeleteFunc(p.rested, func(other *server) bool { return other == s })
}

// A GoneError ends a server whose folder has been removed or replaced while no job had it.
type GoneError struct{ error }

func (e GoneError) Unwrap() error { return e.error }

// endRest has something to do only for a job whose client was lost just as it started the job, or came with no descriptor.
func (s *server) endRest() error {
	s.pool.mu.Lock()
	defer s.pool.mu.Unlock()
	if s.restsAt == "" {
		return nil
	}
	dir, err := Top{s.top.id, s.restsAt, s.top.born}.Reopen()
	if err != nil {
		return GoneError{err}
	}
	defer dir.Close()
	top, err := s.systems.duplicate(int(dir.Fd()))
	if err == nil {
		s.top.fd, s.top.mount, s.mounts, s.restsAt = top.fd, top.mount, newMountTable(nil), ""
	}
	return err
}

func (p *Pool) startLocked(folder foldermsg.Folder, top file, mounts *mountTable, known systems) *server {
	ctx, stop := context.WithCancel(context.Background())
	s := &server{
		pool: p, config: p.config, folder: folder, top: top, mounts: mounts, systems: known, life: ctx, stop: stop, dirty: newDirtySet(),
		wake: make(chan struct{}, 1), ended: make(chan struct{}), guard: newGuard(p.config.Own), copies: map[foldermsg.FileID]fileCopy{},
		xattrs: map[foldermsg.FileID]image.Xattrs{},
		locks:  map[foldermsg.Handle]*lockedFile{},
	}
	s.config.Contents = s.config.Contents.ForServer()
	p.servers[folder] = s
	go func() {
		err := s.run(ctx)
		if err == errUnwanted || ctx.Err() != nil {
			err = nil
		}
		stop()
		p.remove(s, err)
	}()
	return s
}

// remove is for a server that has stopped.
func (p *Pool) remove(s *server, failure error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	defer close(s.ended)
	s.dirty.close()
	s.top.close()
	s.mounts.close()
	giveBack(serverCost)
	delete(p.servers, s.folder)
	p.forgetRestLocked(s)
	if p.closed {
		return
	}
	for _, share := range s.shares {
		why := failure
		if why == nil {
			why = errors.New("another client has said that the job's folder is elsewhere")
		}
		if share.isReady() {
			share.report(Report{Failure: why.Error()})
		}
		share.settle(why)
	}
	if p.config.Ended != nil {
		p.config.Ended(s.folder, failure)
	}
}

// Close stops all servers, as if their process had ended: neither their shares nor Config.Ended are told.
func (p *Pool) Close() {
	p.mu.Lock()
	p.closed = true
	servers := slices.Collect(maps.Values(p.servers))
	p.mu.Unlock()
	for _, s := range servers {
		s.stop()
	}
	for _, s := range servers {
		<-s.ended
	}
}

// IsEmpty reports whether it has no server.
func (p *Pool) IsEmpty() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.servers) == 0
}

func (p *Pool) sharesOf(s *server) []*Share {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(s.shares)
}

func (p *Pool) countShares() (count int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range p.servers {
		count += len(s.shares)
	}
	return count
}

// retireIfUnshared reports whether a server has no share. It then gets no other.
func (p *Pool) retireIfUnshared(s *server) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	s.ending = s.ending || len(s.shares) == 0
	return s.ending
}

func (sh *Share) isReady() bool {
	select {
	case <-sh.ready:
		return true
	default:
		return false
	}
}

// settle ends the wait for a share, unless that is over. Only the server's goroutine calls it.
func (sh *Share) settle(failure error) {
	if !sh.isReady() {
		sh.failure = failure
		close(sh.ready)
	}
}

// Mounts is about how many the folder's gateway has once this share's job has mounted it.
func (sh *Share) Mounts() int { return int(sh.mounts.Load()) }

// Finish says that the job has ended, so that its limits can go with the share.
func (sh *Share) Finish() { sh.finished.Store(true) }

// Close gives the share up. A server that does not linger has stopped when its last share's Close returns.
// After Finish, any other has closed the folder by then, unless another job or a process that one has left has that, or the chip is silent for LeaveWithin.
func (sh *Share) Close() {
	s := sh.server
	s.pool.mu.Lock()
	s.shares = slices.DeleteFunc(s.shares, func(other *Share) bool { return other == sh })
	var dismissed chan struct{}
	if sh.finished.Load() && s.config.Linger > 0 && !s.folder.Sparse && len(s.shares) == 0 {
		dismissed = make(chan struct{})
		s.leavers = append(s.leavers, dismissed)
	}
	s.pool.mu.Unlock()
	s.nudge()
	if s.config.Linger == 0 && s.pool.retireIfUnshared(s) {
		s.stop()
		<-s.ended
	} else if dismissed != nil {
		select {
		case <-dismissed:
		case <-s.ended:
		case <-time.After(LeaveWithin):
		}
	}
}

// LeaveWithin is how long a command that has its job's results waits for a server to let go of the folder.
const LeaveWithin = 2 * time.Second
