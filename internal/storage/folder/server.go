package folder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/image"
	"rookery/internal/wait"
)

// A Link is an attachment to a folder's gateway.
type Link interface {
	// Send and Receive fail with ErrExpired if another Link may be asked for.
	Send(ctx context.Context, messages ...any) error
	Receive(ctx context.Context) (any, error)
	// HasMore reports whether another message has begun to arrive.
	HasMore() bool
	// Arrivals is ready once more of a message has come, be that only a part. It is nil if messages take no time.
	Arrivals() <-chan struct{}
	// Close fails unless the chip has had all that was sent.
	Close() error
}

// ErrExpired ends a Link of which the chip has heard nothing for too long.
var ErrExpired = errors.New("the attachment has expired")

const (
	// eventDelay lets the host's events gather, so that a file which is written all the time costs the chip few commits.
	eventDelay = 10 * time.Millisecond
	// What no watch covers is looked at every leastPoll, or so seldom that it takes one part in pollShare of the time.
	leastPoll, pollShare = 40 * time.Millisecond, 50
	// receivingPeriod is well within the gateway's least patience.
	receivingPeriod = 500 * time.Millisecond
	// syncDelay is how long a change may stay unsynced if nobody asks.
	syncDelay = time.Second
	// dateLife is how long one comparison of the clocks serves for the many jobs of a sparse folder.
	dateLife = 200 * time.Millisecond
)

// A server serves one folder, over one Link after another.
type server struct {
	pool   *Pool
	config Config
	folder foldermsg.Folder
	// wake says that the shares have changed, and ended is closed when the server has let go of everything.
	wake, ended chan struct{}
	life        context.Context
	stop        context.CancelFunc
	// crowdedOut says that it is not to linger any longer.
	crowdedOut atomic.Bool

	// These are guarded by the pool's lock.
	shares []*Share
	ending bool
	view   foldermsg.View
	// restsAt is where the top was when its descriptor was closed, or "": see rest.
	restsAt string
	// jobless says that the chip has told it that the folder has no job, and that no share has come since.
	jobless bool
	// leavers are closed once it rests, or is not about to: see Share.Close.
	leavers []chan struct{}

	// The rest belongs to the server's goroutine, but that the pool may read the top under its lock.
	top         file
	mounts      *mountTable // which goes with the top
	systems     systems
	guard       *guard
	guarded     []*Share // whose limits it has
	abandoned   []Limits // see renewGuard
	jobsLimits  []Limits // as in the last Guard
	clock       clock
	copies      map[foldermsg.FileID]fileCopy
	xattrs      map[foldermsg.FileID]image.Xattrs // see xattrs.go
	copiesKept  int                               // by the last forgetOldCopies
	ledger      *ledger
	dirty       *dirtySet
	refuge      string
	explainedAt time.Time // see explainWait
	// locks outlast a session. Their Handles are those of locksJournal.
	locks        map[foldermsg.Handle]*lockedFile
	locker       *locker // or nil
	locksTerm    uint64
	locksJournal uint64
	*session
}

// A session is the state of a server that lasts for one Link.
type session struct {
	link          Link
	kept          keptAnswers
	offered       time.Time // when Serve was sent
	serving, idle bool
	servingSince  int64            // by the chip's clock
	stoodBy       <-chan time.Time // or nil
	outlived      bool             // as Idle.InUse
	dateQuestions []dateQuestion
	datedAt       time.Time // when the last that has set the clock was asked
	watcher       *watcher
	toldView      foldermsg.View
	paths         map[foldermsg.FileID]int // counts the dirs of each hostID
	dirs          map[foldermsg.FileID]*directory
	inUse         map[foldermsg.FileID]*directory // those that have been listed since it was last idle
	linking       map[*directory]bool             // has all of those that have linked files
	protected     map[event]bool                  // the files that the chip has been told it cannot write, because of the guard
	recent        []event                         // names: see noteUse
	given         []event                         // the same for files that were fetched unasked, whose use the server never hears of
	fetches       int                             // since it was last idle
	idleAt        int64                           // when that was
	handles       handles
	keeper        fileKeeper
	views         map[foldermsg.FileID]*view
	packs         map[image.Hash]bool // see hasCopy
	secured       map[image.Hash]bool // under the present hold
	replay        *replay             // while changes with no record are made again
	// unlinked has the versions in which the chip has left files by removing one of their names. It may know the others by another Handle.
	unlinked     map[foldermsg.FileID]foldermsg.Version
	suspects     []conflict               // see judgeSuspects
	keptVersions map[keptVersion]conflict // see copyHostVersion
	// layered has the names of the files that were fetched from overlayfs, which were last looked at at sweptAt.
	layered map[*directory]map[string]bool
	sweptAt time.Time
	// longAppends has where the last Append of a file ended on the host, if that was so long that the next may continue it.
	longAppends map[foldermsg.Handle]int64
	// lastNames is as in twins.go, kinships as in traits.go, and copyUps as in copyup.go.
	lastNames map[foldermsg.FileID]event
	kinships  map[foldermsg.FileID]kinship
	copyUps   map[foldermsg.FileID]ownCopyUps
	// restless is as the chip was last told, and stories are for the report that is being made.
	restless map[foldermsg.FileID]bool
	stories  map[event]foldermsg.Story
	// diverged says that the chip has changes which the host has refused.
	diverged bool

	// These number changes. Invariant: syncHeard <= synced <= syncStarted <= applied.
	applied, syncWanted, syncStarted, synced, syncHeard uint64

	// sentBefore is the last that may have reached an earlier server.
	sentBefore uint64

	// copied gets the large fetches whose bytes have been copied, and copying counts the others.
	copied  chan largeFetch
	copying sync.WaitGroup
	// largeFetches counts all that have yet to be answered.
	largeFetches int
	programs     map[foldermsg.FileID]*program // by the chip's names

	syncing  sync.WaitGroup
	syncDone chan syncOutcome
}

// A dateQuestion is an AskDate that has no answer yet. The answer also shows that the chip has heard all that was sent before.
type dateQuestion struct {
	asked  time.Time
	synced uint64
	shares []*Share // that are ready then
	// release, if it is set, ends the hold on the contents that had been named.
	release func()
}

var (
	// errUnwanted ends a server that nobody needs.
	errUnwanted = errors.New("no job has the folder")
	// errDiverged ends a session, so that the chip forgets what it takes the folder to have.
	errDiverged = errors.New("the chip's view of the folder is not the host's")
)

// run returns when the server is no longer wanted, or cannot go on.
func (s *server) run(ctx context.Context) error {
	defer s.leaveLocks()
	for {
		link, err := s.config.Dial(ctx, s.folder.Account)
		if err != nil {
			return err
		}
		s.session = &session{
			link: link, watcher: newWatcher(), syncDone: make(chan syncOutcome, 1),
			dirs: map[foldermsg.FileID]*directory{}, inUse: map[foldermsg.FileID]*directory{}, linking: map[*directory]bool{}, layered: map[*directory]map[string]bool{},
			lastNames: map[foldermsg.FileID]event{}, paths: map[foldermsg.FileID]int{}, restless: map[foldermsg.FileID]bool{}, stories: map[event]foldermsg.Story{},
			unlinked: map[foldermsg.FileID]foldermsg.Version{}, programs: map[foldermsg.FileID]*program{}, kinships: map[foldermsg.FileID]kinship{},
			longAppends: map[foldermsg.Handle]int64{},
			copyUps:     map[foldermsg.FileID]ownCopyUps{},
			protected:   map[event]bool{}, copied: make(chan largeFetch), views: map[foldermsg.FileID]*view{}, packs: map[image.Hash]bool{},
			secured: map[image.Hash]bool{}, keptVersions: map[keptVersion]conflict{},
		}
		err = s.converse(ctx)
		failure := s.endSession(ctx, errors.Is(err, ErrExpired))
		err = cmp.Or(failure, err)
		if why, is := errors.AsType[LedgerError](err); is && !s.config.OneLink && !errors.As(err, new(DiskError)) && !errors.Is(err, errReplaced) {
			if err := s.awaitLedger(ctx, why); err != nil {
				return err
			}
		} else if failure != nil || !errors.Is(err, ErrExpired) && !errors.Is(err, errReplaced) && err != errDiverged {
			return err
		}
	}
}

// endSession fails if a sync that was under way has. goesOn says that the next session is likely to be wanted for the same locks.
func (s *server) endSession(ctx context.Context, goesOn bool) (err error) {
	s.copying.Wait()
	s.syncing.Wait()
	if len(s.syncDone) > 0 {
		if outcome := <-s.syncDone; outcome.err != nil {
			err = s.endSync(ctx, outcome)
		}
	}
	if !goesOn {
		s.leaveLocks()
	}
	heard := s.link.Close() == nil && ctx.Err() != nil
	// One that lingers is not ended by its jobs, so changes may be on their way to it. Only the ledger shows that it has not made those.
	isLast := s.idle && !s.outlived || heard && s.config.Linger == 0 && s.synced == s.applied && s.synced >= s.sentBefore
	isDown := s.config.IsDown != nil && s.config.IsDown() // so the disk must be free to be unmounted
	s.leaveFiles(func(held *heldFile) bool { return !isLast && (!isDown || held.users == foldermsg.HiddenUsers) })
	s.endHolds()
	s.handles.close()
	go s.watcher.close() // Linux takes milliseconds over that
	if s.serving {
		if isLast {
			s.ledger.remove()
		}
		s.ledger.close()
	}
	return err
}

// An arrival is a message from the gateway, or the reason why there will be no more.
type arrival struct {
	message any
	err     error
	// more says that another has come with it.
	more bool
}

func listen(ctx context.Context, link Link) <-chan arrival {
	arrivals := make(chan arrival, 1<<15) // more than a gateway has in flight, so that no Ping waits behind them
	go func() {
		for {
			batch := receiveBatch(ctx, link)
			for i, next := range batch {
				next.more = i+1 < len(batch)
				select {
				case arrivals <- next:
				case <-ctx.Done():
					return
				}
				if next.err != nil {
					return
				}
			}
		}
	}()
	return arrivals
}

// showLife keeps a server from being dismissed while a slow link holds the Pings back behind other messages.
func showLife(ctx context.Context, link Link) {
	for {
		select {
		case <-link.Arrivals():
		case <-ctx.Done():
			return
		}
		if !wait.Sleep(ctx, receivingPeriod) || link.Send(ctx, foldermsg.Receiving{}) != nil { // Receive fails too
			return
		}
	}
}

// receiveBatch returns messages that have come together, but for Pings, which it answers. An error is the last.
func receiveBatch(ctx context.Context, link Link) (batch []arrival) {
	const most = 64
	for len(batch) == 0 || len(batch) < most && link.HasMore() {
		var next arrival
		switch next.message, next.err = link.Receive(ctx); next.message.(type) {
		case foldermsg.Ping:
			if next.err = link.Send(ctx, next.message); next.err == nil {
				continue
			}
		case foldermsg.Dismissed:
			next.err = ErrExpired
		}
		if batch = append(batch, next); next.err != nil {
			break
		}
	}
	return batch
}

// converse is one session. It always ends with an error.
func (s *server) converse(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	arrivals := listen(ctx, s.link)
	s.offered = s.config.Now()
	err := s.send(ctx, foldermsg.Serve{
		Folder: s.folder, Privileged: self().privileged, Bound: s.isBound(), Lingers: s.config.Supervised, Keeps: s.config.StartFileKeeper != nil,
		Ledgers: s.ledgersID(), Top: s.top.id, StandsIn: s.standsIn(),
	})
	if err == nil && !s.isResting() {
		s.noteMounts()
		err = s.sendKept(ctx)
	}
	if err == nil {
		go showLife(ctx, s.link)
		err = s.takeShares(ctx)
	}
	// Each of these is nil while it is not running.
	var gathered, poll, syncDue, releaseDue, lingered <-chan time.Time
	pollEvery := leastPoll
	for err == nil {
		busy := s.serving && !s.idle
		var events <-chan struct{}
		if busy && gathered == nil {
			events = s.watcher.ready
		}
		if busy && poll == nil {
			poll = time.After(pollEvery)
		}
		if s.applied > s.syncStarted && syncDue == nil {
			syncDue = time.After(syncDelay)
		}
		if releaseDue == nil && s.config.Contents.IsHolding() {
			releaseDue = time.After(syncDelay)
		}
		if crowdedOut := s.crowdedOut.Swap(false); !s.idle || s.outlived {
			lingered = nil
		} else if crowdedOut {
			lingered = time.After(0)
		} else if lingered == nil && s.config.Linger > 0 {
			lingered = time.After(s.config.Linger)
		}
		select {
		case next := <-arrivals:
			err = s.handleAll(ctx, next, arrivals)
		case <-s.wake:
			err = s.takeShares(ctx)
		case <-events:
			gathered = time.After(eventDelay)
		case <-gathered:
			gathered = nil
			if !s.idle { // or else the top may be closed
				err = s.reportEvents(ctx)
			}
		case <-poll:
			began := time.Now()
			err = s.poll(ctx)
			poll, pollEvery = nil, max(leastPoll, min(pollShare*time.Since(began), 5*time.Second))
		case large := <-s.copied:
			err = s.endLargeFetch(ctx, large)
		case <-s.stoodBy:
			if s.stoodBy = nil; !s.serving {
				s.leaveLocks()
			}
		case <-releaseDue:
			releaseDue, err = nil, s.releaseAfterWaiting(ctx, arrivals)
		case <-syncDue:
			syncDue = nil
			s.startSync()
		case outcome := <-s.syncDone:
			err = s.endSync(ctx, outcome)
		case <-lingered:
			lingered = nil
			if s.pool.retireIfUnshared(s) {
				err = errUnwanted
			}
		case <-ctx.Done():
			err = errUnwanted
		}
	}
	return err
}

// releaseAfterWaiting first handles the messages that have come. They may ask for what is held, which would have to be secured again.
func (s *server) releaseAfterWaiting(ctx context.Context, arrivals <-chan arrival) error {
	for left := len(arrivals); left > 0 && len(arrivals) > 0; left-- {
		if err := s.handleAll(ctx, <-arrivals, arrivals); err != nil {
			return err
		}
	}
	return s.releaseLater(ctx)
}

func (s *server) poll(ctx context.Context) error {
	if err := s.mendKeepers(ctx); err != nil || s.idle {
		return err
	}
	if err := s.reportEvents(ctx); err != nil { // first, since they come in the host's order
		return err
	}
	if time.Since(s.sweptAt) > time.Second {
		return s.reportUnwatched(ctx, append(s.mappable(), s.unwatchedFiles(sweepFiles)...)...)
	}
	return s.reportUnwatched(ctx)
}

// handleAll handles one message. If that is a Fetch, those that wait behind it are answered with it.
func (s *server) handleAll(ctx context.Context, next arrival, arrivals <-chan arrival) error {
	if !s.kept.mayKeepThrough(next.message) {
		if err := s.sendKept(ctx); err != nil {
			return cmp.Or(next.err, err)
		}
	}
	if s.isUnrecorded(next.message) {
		var err error
		next, err = s.replayAll(ctx, next, arrivals)
		if err != nil {
			return err
		}
	}
	var fetches []foldermsg.Fetch
	for {
		m, is := next.message.(foldermsg.Fetch)
		if !is {
			break
		}
		fetches, next = append(fetches, m), arrival{}
		if len(arrivals) > 0 && len(fetches) < descriptorShare() {
			next = <-arrivals
		}
	}
	if len(fetches) > 0 {
		if err := s.serve(ctx, fetches); err != nil {
			return err
		}
	}
	if next.err == nil && next.message != nil {
		next.err = s.handle(ctx, next.message)
	}
	if next.err != nil || next.more || len(arrivals) > 0 {
		return next.err
	}
	if err := s.sendKept(ctx); err != nil {
		return err
	}
	// The next change would have to look at this one's events first. Those of a new file are looked at with those of its writes.
	if c, is := next.message.(foldermsg.Change); is && c.Awaited && (c.Op != foldermsg.Create || c.Mode&unix.S_IFMT != unix.S_IFREG) {
		return s.reportEvents(ctx)
	}
	return nil
}

func (s *server) handle(ctx context.Context, message any) error {
	switch m := message.(type) {
	case foldermsg.Standby:
		s.stoodBy = time.After(standbyKeeps)
		return nil
	case foldermsg.ServedElsewhere:
		for _, share := range s.pool.sharesOf(s) {
			share.report(Report{Note: "another client or host serves the job's folder from another directory, and the job works there for as long as it does"})
		}
		return nil
	case foldermsg.Serving:
		return s.beginServing(ctx, m)
	case foldermsg.Guard:
		return s.takeGuard(m)
	case foldermsg.Date:
		return s.takeDate(ctx, m)
	case foldermsg.Idle:
		s.outlived = m.InUse
		s.noteJobless()
		if !m.InUse { // or else the chip may have yet to name the locks of what is left running
			if err := s.endInherited(ctx); err != nil {
				return err
			}
		}
		return s.endJobs()
	case foldermsg.Wanted:
		s.dismiss()
		return nil
	case foldermsg.Sync:
		s.syncWanted = m.Through
		s.startSync()
		return nil
	}
	return s.serve(ctx, message)
}

// serve answers what a job has asked for.
func (s *server) serve(ctx context.Context, request any) error {
	if !s.serving {
		return fmt.Errorf("the kernel sent %T to a server that is standing by", request)
	}
	if m, is := request.(foldermsg.Hold); is && len(m.Open)+len(m.Watched)+len(m.Retain.Files) == 0 && s.isResting() { // it has closed all
		return s.hold(ctx, m)
	}
	if err := s.endRest(); err != nil {
		return err
	}
	s.forgetPacks()
	check, isCheck := request.(foldermsg.Check)
	if _, isChange := request.(foldermsg.Change); isChange || isCheck && !check.Brief { // each job begins with a Check
		s.idle = false
	} else { // one that an ended job has left behind is followed by no other Idle
		defer s.rest()
	}
	if c, isChange := request.(foldermsg.Change); !isChange || c.Awaited { // or else the events can gather
		if err := s.reportEvents(ctx); err != nil {
			return err
		}
	} else {
		s.noteMounts()
	}
	switch m := request.(type) {
	case foldermsg.List:
		return s.list(ctx, m)
	case []foldermsg.Fetch:
		return s.fetch(ctx, m)
	case foldermsg.Read:
		return s.excerpt(ctx, m)
	case foldermsg.ProbeMode:
		return s.probeMode(ctx, m)
	case foldermsg.Lock:
		return s.lock(ctx, m)
	case foldermsg.Hold:
		return s.hold(ctx, m)
	case foldermsg.Probe:
		if m.Parts {
			return s.part(ctx, m)
		} else if m.Spellings[0] != "" {
			return s.send(ctx, foldermsg.Probed{Question: m.Question, Errno: errnoOf(s.compareSpellings(m))})
		}
		return s.probe(ctx, m)
	case foldermsg.Locate:
		return s.trace(ctx, m)
	case foldermsg.Check:
		if m.Starts && !s.folder.Sparse { // where each program is a job
			s.handles.dropUnlinked(func(h foldermsg.Handle) bool { return s.handles.open[h] != nil })
			s.handles.reported.dropUnlinked(func(foldermsg.FileID) bool { return !s.outlived }) // or else Idle has, but for those of other jobs
		}
		if looks := s.largeDoubts(); looks != nil {
			if err := s.report(ctx, looks); err != nil {
				return err
			}
		}
		return s.check(ctx, m)
	case foldermsg.Change:
		if err := s.noticeSetting(ctx, m.SentAt); err != nil {
			return err
		}
		err := s.change(ctx, m)
		if s.applied == s.syncWanted || len(s.dirty.files) >= descriptorShare()/2 {
			s.startSync()
		}
		return err
	}
	return fmt.Errorf("the kernel sent an unexpected %T", request)
}

func (s *server) beginServing(ctx context.Context, m foldermsg.Serving) error {
	if s.config.Ledgers != nil {
		dir, err := s.config.Ledgers()
		if err == nil {
			s.ledger, err = openLedger(ctx, dir, m)
		}
		if err != nil && m.Term == 1 { // no job has been started, so none waits
			return errors.New(LedgerError{err}.Error())
		} else if err != nil {
			return LedgerError{err}
		}
	} else if s.ledger == nil || s.ledger.journal != m.Journal {
		s.ledger = newLedger(m.Journal)
		s.ledger.BlindThrough = m.Sent
	}
	s.serving, s.servingSince, s.sentBefore, s.ledger.term = true, m.Date, m.Sent, m.Term
	s.applied, s.syncStarted, s.synced, s.syncHeard = m.Synced, m.Synced, m.Synced, m.Synced
	s.clock.timeline = timeline(m.Times)
	s.inheritViews()
	if err := s.setClock(ctx, foldermsg.Date{Now: m.Date, KeepShift: m.KeepShift, Latest: m.Latest}, s.offered); err != nil {
		return err
	}
	if err := s.claimFiles(ctx, m); err != nil {
		return err
	}
	return s.offerLocks(ctx, m)
}

// endJobs follows the last. While a process of theirs is left, all that the server knows and holds for that stays.
func (s *server) endJobs() error {
	s.fetches, s.idleAt = 0, time.Now().UnixNano()
	clear(s.unlinked)
	clear(s.keptVersions)
	clear(s.ledger.left)
	if s.handles.closeUnused(); !s.outlived {
		s.becomeIdle()
	}
	s.abandoned, s.guarded, s.jobsLimits = nil, nil, nil
	s.renewGuard()
	s.rest()
	if s.diverged {
		clear(s.ledger.diverted)
		s.refuge = ""
		return errDiverged
	}
	return nil
}

func (s *server) becomeIdle() {
	s.idle, s.recent = true, nil
	clear(s.inUse)
	s.dropViews()
	s.forgetOldCopies()
	s.handles.close()
	_ = s.sendChanged() // or else it has gone, or is paused
	if s.settleKeeper(); len(s.locks) == 0 {
		s.leaveLocks() // which ends the keeper
	}
	clear(s.ledger.views)
}

// renewGuard enforces the limits of all the folder's jobs, of the present shares, and of those whose jobs may have gone on without them. It returns the present ones.
func (s *server) renewGuard() []*Share {
	shares := s.pool.sharesOf(s)
	for _, share := range s.guarded {
		isKnown := func(l Limits) bool { return reflect.DeepEqual(l, share.limits) }
		if !slices.Contains(shares, share) && !share.finished.Load() && !s.idle && !slices.ContainsFunc(s.abandoned, isKnown) {
			s.abandoned = append(s.abandoned, share.limits)
		}
	}
	s.guard, s.guarded = newGuard(s.config.Own), shares
	for _, share := range shares {
		s.guard.add(share.limits)
	}
	for _, limits := range slices.Concat(s.abandoned, s.jobsLimits) {
		s.guard.add(limits)
	}
	for e := range s.protected {
		if d := s.dirs[e.dir]; d != nil {
			s.doubt(d, e.name)
		}
	}
	clear(s.protected)
	return shares
}

// takeShares prepares for the jobs of any new shares.
func (s *server) takeShares(ctx context.Context) error {
	var fresh []*Share
	for _, share := range s.renewGuard() {
		if share.askedIn != s.session && !share.isReady() {
			fresh, share.askedIn = append(fresh, share), s.session
			s.fetchProgram(ctx, share.program)
		}
	}
	if fresh == nil {
		if s.rest(); s.hasLeavers() {
			return s.send(ctx, foldermsg.AskIfWanted{})
		}
		return nil
	}
	s.dismiss()
	if s.folder.Sparse && s.serving && s.config.Now().Round(0).Sub(s.datedAt).Abs() < dateLife {
		for _, share := range fresh {
			share.settle(nil)
		}
		return nil
	}
	return s.askDate(ctx, fresh)
}

// askDate has the clocks compared when the answer comes, if shares is not nil.
func (s *server) askDate(ctx context.Context, shares []*Share) error {
	s.dateQuestions = append(s.dateQuestions, dateQuestion{asked: s.config.Now(), synced: s.synced, shares: shares})
	return s.send(ctx, foldermsg.AskDate{ToCompare: shares != nil})
}

func (s *server) takeDate(ctx context.Context, m foldermsg.Date) error {
	if len(s.dateQuestions) == 0 {
		return errors.New("the kernel sent a date that was not asked for")
	}
	q := s.dateQuestions[0]
	s.dateQuestions = s.dateQuestions[1:]
	s.syncHeard = max(s.syncHeard, q.synced)
	if q.release != nil {
		go q.release()
	}
	if q.shares == nil {
		return nil
	}
	if err := s.setClock(ctx, m, q.asked); err != nil {
		return err
	}
	s.datedAt = q.asked
	mounts := max(m.Mounts+1, s.pool.countShares()) // jobs that start together have no mounts yet
	for _, share := range q.shares {
		share.mounts.Store(int64(mounts))
		share.settle(nil)
	}
	return nil
}

func (s *server) doubtAll() {
	for _, d := range s.dirs {
		for name := range d.told {
			s.doubt(d, name)
		}
	}
}

// hostPath names a file of the folder for the user, wherever the folder is by now.
func (s *server) hostPath(name string) string {
	top, _ := os.Readlink(pathOf(s.top.fd)) // or else the path is relative
	return printable(path.Join(top, name))
}

// printable quotes a path that could disturb a terminal.
func printable(path string) string {
	if strings.ContainsFunc(path, func(r rune) bool { return !unicode.IsGraphic(r) || r == unicode.ReplacementChar }) {
		return strconv.Quote(path)
	}
	return path
}
