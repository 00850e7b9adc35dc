package backup

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"rookery/internal/control/chip"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/archive"
	"rookery/internal/storage/folder"
)

// A replay makes archived changes in a folder. It runs the server of live folders in this process, and plays the kernel to it.
// So the changes meet the same guards, and the same rules for conflicts, as those of a job whose folder was out of reach.
type replay struct {
	// serving ends with the server, and has the cause.
	serving  context.Context
	stop     context.CancelCauseFunc
	share    *folder.Share
	toServer chan any
	// record leads to the kernel that keeps the progress.
	record link
	// config has the host's ledgers, and forebear is the journal that the changes are from, or 0.
	config   folder.Config
	forebear uint64

	last    uint64 // the number of the last change that was added
	inDoubt uint64 // changes up to this one may have been made before
	synced  chan struct{}

	mu       sync.Mutex // the server's goroutine uses the rest too
	progress replayProgress
	notes    []string
	// unanswered has the File and To of each change that has no Result yet.
	unanswered map[uint64][2]foldermsg.Target
}

const (
	// sentStride is how far progress.Sent is set ahead at a time, so that it need not be synced for each change.
	sentStride = 4096
	mostNotes  = 20
)

var errReplayed = errors.New("all changes have been made")

// beginReplay starts a server for an open folder. It waits for any other replay with this name, and goes on from where the last
// has got: on this chip, or else as carried says, which may be nil.
func beginReplay(ctx context.Context, c *chip.Chip, limits folder.Limits, top *os.File, journal *archive.Journal, name message.ProgressKey, carried *archive.Progress) (*replay, error) {
	record, kept, err := askProgress(ctx, c, message.GetProgress{Key: name})
	if err != nil {
		return nil, err
	}
	config, dialled := c.FolderConfig(), false
	reach, err := config.HeirsReach(journal.Id)
	if err != nil {
		record.Close()
		return nil, err
	}
	r := &replay{toServer: make(chan any, 16), synced: make(chan struct{}, 1), record: record, config: config, forebear: journal.Id, last: journal.Done}
	first := &archive.Progress{Ledger: rand.Uint64(), Term: 1} // the old chip's server counts, so this one searches for the files that it held
	r.unanswered, r.progress = map[uint64][2]foldermsg.Target{}, liveProgress(cmp.Or(kept, carried, first))
	r.serving, r.stop = context.WithCancelCause(ctx)
	r.progress.Term++
	r.progress.Synced, r.progress.Sent = max(r.progress.Synced, journal.Done), max(r.progress.Sent, journal.MaybeDone, journal.Done, reach)
	if err := r.announceLocked(); err != nil {
		r.close()
		return nil, err
	}
	p := r.progress
	r.inDoubt = p.Sent
	serving := foldermsg.Serving{Journal: p.Journal, Term: p.Term, Synced: p.Synced, Sent: p.Sent, Date: time.Now().UnixNano()}
	r.toServer <- serving

	from := folder.Forebear{Journal: journal.Id, LastTerm: journal.Term, MadeIn: liveID(journal.Top)}
	if kept != nil || carried != nil || reach != 0 { // an earlier replay has come after all of that journal's servers
		from.LastTerm = math.MaxUint64
	}
	if err := config.InheritLedger(serving, from, top); err != nil {
		r.close()
		return nil, err
	}
	config.Now, config.Ended = time.Now, func(_ foldermsg.Folder, err error) { r.stop(err) }
	config.StartFileKeeper, config.OneLink = nil, true // no guest has a file open
	config.Dial = func(context.Context, foldermsg.Account) (folder.Link, error) {
		if dialled {
			return nil, errReplayed
		}
		dialled = true
		return gatewayLink{r}, nil
	}
	// A top of another id has the server treat the folder as a copy, where inode numbers and ctimes mean nothing.
	offer := folder.Offer{Folder: foldermsg.Folder{Account: 1, Top: liveID(journal.Top)}, Limits: limits}
	r.share, err = folder.NewPool(config).Share(ctx, top, offer, func(report folder.Report) { r.take(foldermsg.Result{Note: report.Note}) })
	if err != nil {
		r.close()
		return nil, err
	}
	return r, nil
}

func (r *replay) saveLocked() error { return saveProgress(r.serving, r.record, r.progress.archived()) }

// announceLocked tells the chip and the host how far changes may be sent.
func (r *replay) announceLocked() error {
	if err := r.config.RaiseHeirsReach(r.forebear, r.progress.Sent); err != nil {
		return err
	}
	return r.saveLocked()
}

// add queues the next change. If that fails, failure says why.
func (r *replay) add(c foldermsg.Change) {
	r.last++
	c.Number = r.last
	r.mu.Lock()
	done := c.Number <= r.progress.Synced
	if !done {
		r.unanswered[c.Number] = [...]foldermsg.Target{c.File, c.To}
	}
	if c.Number > r.progress.Sent {
		r.progress.Sent = c.Number + sentStride
		if err := r.announceLocked(); err != nil {
			r.stop(err)
		}
	}
	r.mu.Unlock()
	if !done {
		r.send(c)
	}
}

func (r *replay) send(m any) {
	if r.failure() != nil {
		return
	}
	select {
	case r.toServer <- m:
	case <-r.serving.Done():
	}
}

func (r *replay) failure() error { return context.Cause(r.serving) }

// finish returns when all changes are on the disk.
func (r *replay) finish() error {
	for r.last < r.inDoubt { // the server settles its doubts when it reaches that number
		r.add(foldermsg.Change{Op: foldermsg.Skip})
	}
	r.send(foldermsg.Sync{Through: r.last})
	for !r.isSynced() {
		select {
		case <-r.synced:
		case <-r.serving.Done():
			return r.failure()
		}
	}
	r.send(foldermsg.Idle{}) // which lets it remove its ledger
	r.send(errReplayed)
	<-r.serving.Done()
	return nil
}

func (r *replay) isSynced() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.progress.Synced >= r.last
}

// close ends the server. The notes and the problems can be read afterwards.
func (r *replay) close() {
	r.stop(nil)
	if r.share != nil {
		r.share.Close()
	}
	r.record.Close()
}

func (r *replay) take(result foldermsg.Result) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, state := range [...]foldermsg.State{result.File, result.To} {
		t := r.unanswered[result.Number][i]
		if _, isPartial := r.progress.Partial[t.Handle]; isPartial || result.Resend && i == 0 {
			r.progress.Partial[t.Handle] = partialFile{[]byte(t.Path), state}
		}
	}
	delete(r.unanswered, result.Number)
	r.notes, r.progress.Problems = withNote(r.notes, result.Note), withNote(r.progress.Problems, result.Problem)
}

func withNote(notes []string, note string) []string {
	switch {
	case note == "" || len(notes) > mostNotes || slices.Contains(notes, note):
		return notes
	case len(notes) == mostNotes:
		return append(notes, "and more of the like")
	}
	return append(notes, note)
}

// A gatewayLink is the server's end of a replay.
type gatewayLink struct{ *replay }

func (l gatewayLink) Send(_ context.Context, messages ...any) error {
	for _, m := range messages {
		if err := l.hear(m); err != nil {
			return err
		}
	}
	return nil
}

func (l gatewayLink) hear(m any) error {
	switch m := m.(type) {
	case foldermsg.AskDate:
		go l.send(foldermsg.Date{Now: time.Now().UnixNano()}) // the queue may be full, and only the caller empties it
	case foldermsg.Result:
		l.take(m)
	case foldermsg.Synced:
		l.mu.Lock()
		defer l.mu.Unlock()
		l.progress.Synced = m.Through
		select {
		case l.synced <- struct{}{}:
		default:
		}
		return l.saveLocked()
	}
	return nil
}

func (l gatewayLink) Receive(ctx context.Context) (any, error) {
	select {
	case m := <-l.toServer:
		if err, isEnd := m.(error); isEnd {
			return nil, err
		}
		return m, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (gatewayLink) HasMore() bool { return false }

func (gatewayLink) Arrivals() <-chan struct{} { return nil }

func (gatewayLink) Close() error { return nil }
