package fs

import (
	"cmp"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

// The gateway's end of the conversation with the servers of live folders.
//
// Invariant: what servers say is acted on in order, each message to its end, by one task. So when an answer is handed to
// its asker, all that the server had reported before it has been recalled from every kernel. That task never waits for
// anything that waits for a server.

func init() { codec.Register(readInbox{}, (*fromServer)(nil)) }

// IsFolderServer reports whether an attachment is that of a folder's server, given what it has just sent, if anything.
func IsFolderServer(n *node.Node, peer machine.Peer, m any) bool {
	switch m.(type) {
	case foldermsg.Serve, foldermsg.ChooseAccount, foldermsg.AskIfKept, foldermsg.GetBacklog, foldermsg.ListBacklogs, foldermsg.GetPart:
		return true
	}
	_, is := serversPart.Of(n).folders[peer]
	return is || serversPart.Of(n).chosen[peer] != nil
}

// servers has the folder that each attachment has offered to serve, or has been given for a new job.
type servers struct {
	chosen  map[machine.Peer][]*folder
	folders map[machine.Peer]foldermsg.Folder
}

var serversPart = node.NewPart(func(*node.Node) *servers {
	return &servers{map[machine.Peer][]*folder{}, map[machine.Peer]foldermsg.Folder{}}
})

// ReceiveFromServer takes in a message from such an attachment, or nil for its end.
func ReceiveFromServer(n *node.Node, peer machine.Peer, m any) {
	g, folders, chosen := gatewayPart.Of(n), serversPart.Of(n).folders, serversPart.Of(n).chosen
	if given := chosen[peer]; given != nil {
		if m == nil {
			delete(chosen, peer)
			for _, f := range given {
				f.naming.chosen--
				g.tidy(n, f)
			}
		}
		return
	}
	if f := g.find(folders[peer]); f != nil && len(f.servers) > 0 && f.servers[0] == peer {
		if f.silent = 0; m == any(foldermsg.Ping{}) {
			f.tellOfOtherTop(n)
		}
	}
	switch m := m.(type) {
	case foldermsg.Ping, foldermsg.Receiving:
		return
	case foldermsg.ChooseAccount:
		if _, serves := folders[peer]; serves {
			return
		} else if given := g.chooseAccount(n, peer, m); given != nil {
			chosen[peer] = given
		}
		return
	case foldermsg.AskDate:
		askDate(n, peer, m)
		return
	case foldermsg.AskIfWanted:
		n.Spawn(&tellIfWanted{peer: peer})
		return
	case foldermsg.AskIfKept:
		n.TellClient(peer, g.wantsKept(m))
		return
	case foldermsg.GetBacklog:
		g.tellBacklog(n, peer, m.Folder)
		return
	case foldermsg.ListBacklogs, foldermsg.GetPart:
		n.Spawn(exportQuery(peer, m))
		return
	case foldermsg.Serve:
		if _, again := folders[peer]; again {
			return
		}
		folders[peer] = m.Folder
	}
	g.post(n, &fromServer{folder: folders[peer], peer: peer, message: m})
	if m == nil {
		delete(folders, peer)
	}
}

// post adds to the inbox.
func (g *gateway) post(n *node.Node, r node.Request) {
	if g.inbox = append(g.inbox, r); len(g.inbox) == 1 {
		g.inboxMovedAt = n.Now()
		n.Spawn(readInbox{})
	}
}

type readInbox struct{}

func (readInbox) Serve(t *node.Task) (any, error) {
	g := gatewayPart.Of(t.Node)
	if _, err := g.inbox[0].Serve(t); err == node.ErrWait {
		return nil, err
	}
	g.changed.WakeAll()
	g.inbox[0], g.inboxMovedAt = nil, t.Node.Now()
	if g.inbox = g.inbox[1:]; len(g.inbox) == 0 {
		return nil, nil
	}
	t.Wake() // those who have waited for this message go before the next
	return nil, node.ErrWait
}

type fromServer struct {
	folder  foldermsg.Folder
	peer    machine.Peer
	message any

	begun  bool
	recall node.Round
	merge  *batchMerge
	freeze freeze
	round  node.Round
	latest node.LatestDate
}

func (r *fromServer) Serve(t *node.Task) (any, error) {
	n, g := t.Node, gatewayPart.Of(t.Node)
	f := g.open(n, r.folder)
	if !r.begun {
		r.begun = true
		f.recallExcerpt(t, &r.recall)
	}
	if err := r.recall.Wait(); err != nil {
		return nil, err
	}
	if serve, offers := r.message.(foldermsg.Serve); offers || r.message == nil {
		if offers || len(f.servers) > 1 { // a term may begin
			if err := r.latest.Step(t); err != nil {
				return nil, err
			}
		}
		if err := gatherReads(t, f, &r.round); err != nil {
			return nil, err
		}
		if offers {
			g.attach(n, f, r.peer, serve)
		} else {
			g.detach(n, f, r.peer)
		}
		return nil, nil
	}
	if m, is := r.message.(foldermsg.Viewed); is {
		g.takeView(n, f, r.peer, m.View)
	}
	if f.servers[0] != r.peer {
		return nil, nil
	}
	if f.reachable() {
		f.unblock(n, 0)
	}
	return nil, r.act(t, g, f)
}

func (r *fromServer) act(t *node.Task, g *gateway, f *folder) error {
	n := t.Node
	switch m := r.message.(type) {
	case foldermsg.Result:
		g.takeResult(n, f, &m)
		g.pump(n)
	case foldermsg.Synced:
		f.journal.dropThrough(n, min(m.Through, f.journal.heard))
		g.tidy(n, f)
	case foldermsg.Shifted:
		g.takeShift(f, m)
	case foldermsg.Unsynced:
		f.journal.failure, f.journal.failedThrough = m.Errno, f.journal.heard
		g.changed.WakeAll()
	case foldermsg.Listing:
		if r.merge == nil {
			m = g.admit(n, f, m)
			r.message = m
			whole := f.assemble(m)
			if whole == nil {
				return nil
			}
			if f.batch = append(f.batch, &listingMerge{listing: whole, question: f.question(m.Question)}); m.WithNext {
				return nil
			}
			r.merge, f.batch = newBatchMerge(t, g, f), nil
		}
		if err := r.merge.step(t, g, f); err != nil {
			return err
		}
		f.answer(m.Question, m.Errno, nil)
	case foldermsg.Fetched:
		if err := r.refreshSubject(t, g, f, m.Question, m.Errno, &m.Stat); err != nil {
			return err
		}
		if errno, failed := firstError(&r.round).(abi.Errno); failed {
			m.Errno = errno
		}
		f.answer(m.Question, m.Errno, foldermsg.Fetched{Note: m.Note, Setback: m.Setback})
	case foldermsg.Excerpt:
		f.answer(m.Question, 0, heardExcerpt{m, f.excerpts.messages})
	case foldermsg.Checked:
		if err := r.refreshSubject(t, g, f, m.Question, m.Errno, &m.Top); err != nil {
			return err
		}
		g.vouchChecked(f, f.question(m.Question))
		f.answer(m.Question, m.Errno, m)
	case foldermsg.Written:
		name := fileOf(m.File)
		if m.OnlyWatched {
			return g.takeAdrift(t, &r.round, f, name, &m.Stat)
		}
		if file := g.files.Get(name); file != nil && r.round.Len() == 0 {
			file.sharing.users, file.sharing.behind = cmp.Or(m.Users, file.sharing.users), hasOtherBytes(file.seen.Version, m.Stat.Version)
			// A new ctime may be all that shows a rewrite. The old bytes stay until the new ones are here.
			doubtful := m.Stat.Links > 0 && !file.unfetched &&
				(file.sharing.presumed || file.seen.Version != m.Stat.Version && !g.unanswered(file.lastChange))
			if (m.Silent || doubtful) && g.hasLeft(name) {
				g.fetch(n, f, name).forOpenFile = true
			}
			if m.InFolder && (g.hasLeft(name) || !f.name.Sparse) { // the chip may have that name from another folder
				g.trace(n, f, name)
			}
		}
		return g.takeNameless(t, &r.round, f, name, &m.Stat)
	case foldermsg.CopiedUp:
		g.takeCopiedUp(n, f, m)
	case foldermsg.Restless:
		return g.takeRestless(t, f, m.Dirs, &r.freeze)
	case foldermsg.Probed:
		f.answer(m.Question, m.Errno, nil)
	case foldermsg.ModeProbed:
		f.answer(m.Question, 0, m.Refusal)
	case foldermsg.KeptOpen:
		g.takeKeptOpen(n, f, m.Files)
	case foldermsg.Kept:
		g.takeKept(n, f, m.Files)
	case foldermsg.Held:
		g.takeRetained(n, f, &m)
		f.answer(m.Question, 0, m)
	case foldermsg.Located:
		if q := f.question(m.Question); q != nil && m.Errno == 0 && m.Path == "" {
			if err := g.takeNameless(t, &r.round, f, q.subject, &m.Stat); err != nil {
				return err
			}
		}
		f.answer(m.Question, m.Errno, m)
	case foldermsg.Locked:
		if q := f.question(m.Question); q != nil && q.endsLocks() { // the server may be lost before the call has ended
			f.noteLocks(q.subject, nil)
		}
		f.answer(m.Question, m.Errno, m)
	}
	return nil
}

// refreshSubject takes in what an answer says of the file that was asked about.
func (r *fromServer) refreshSubject(t *node.Task, g *gateway, f *folder, number uint64, errno abi.Errno, stat *foldermsg.Stat) error {
	if q := f.question(number); q != nil && errno == 0 && r.round.Len() == 0 {
		g.refresh(t, &r.round, f, q.subject, stat, q.number)
	}
	return r.round.Wait()
}

// assemble returns nil until it is given the last part of a Listing.
func (f *folder) assemble(part foldermsg.Listing) *foldermsg.Listing {
	if before := f.partial; before != nil {
		part.Entries, part.Gone = append(before.Entries, part.Entries...), append(before.Gone, part.Gone...)
	}
	if f.partial = nil; part.More {
		f.partial = &part
		return nil
	}
	return &part
}

func (g *gateway) attach(n *node.Node, f *folder, peer machine.Peer, m foldermsg.Serve) {
	if j := &f.journal; m.Ledgers != j.ledgers {
		j.ledgers, j.mixedThrough = m.Ledgers, j.term+uint64(len(f.servers))
	}
	f.servers, f.privileged, f.bound, f.lingers = append(f.servers, peer), m.Privileged, m.Bound, m.Lingers
	f.keeps = m.Keeps
	if f.noteServer(peer, m); len(f.servers) > 1 {
		n.TellClient(peer, foldermsg.Standby{})
		f.watch(n)
	} else {
		g.beginTerm(n, f)
		g.tidy(n, f)
	}
}

func (g *gateway) detach(n *node.Node, f *folder, peer machine.Peer) {
	served := f.servers[0] == peer
	delete(f.offers, peer)
	f.servers = slices.DeleteFunc(f.servers, func(other machine.Peer) bool { return other == peer })
	if served {
		g.loseLocks(n, f)
		j := &f.journal
		j.sent, j.heard, j.syncSent, j.inFlight, j.stalled, f.partial = j.synced, j.synced, j.synced, 0, false, nil
		f.batch, f.restless = nil, nil
		f.endRetention(n)
		for _, q := range f.questions {
			q.sent = false
		}
		g.loseReach(n, f)
		g.releaseRemoved(n, f)
		if len(f.servers) > 0 {
			g.beginTerm(n, f)
		}
	}
	g.pump(n)
	g.tidy(n, f)
}

func (g *gateway) beginTerm(n *node.Node, f *folder) {
	j := &f.journal
	same := j.term - min(j.term, j.mixedThrough)
	j.term, f.toldIdle, f.sendTimer = j.term+1, false, nil
	n.TellClient(f.servers[0], foldermsg.Serving{
		Journal: j.name, Term: j.term, SameLedgers: same, Synced: j.synced, Sent: j.everSent,
		Date: n.Date(), Times: f.absence.times, Latest: g.timelinesOf(f.name.Account), KeepShift: same > 0 && f.keepsShift(),
	})
	if f.tellLimits(n, nil); !f.keeps {
		g.takeKeptOpen(n, f, nil)
	}
	g.doubtKinsLocks(n, f)
	f.followAgain(n)
	g.checkViews(f)
	g.pump(n)
}

// isServed reports whether what is sent to the folder's server now can expect an answer.
func (f *folder) isServed() bool { return len(f.servers) > 0 && !f.journal.stalled }

// reachable reports whether jobs may ask it.
func (f *folder) reachable() bool { return f.isServed() && !f.absence.barred }

// loseReach ends the trust in a folder, and the questions that have not been sent, since they will not be for now.
func (g *gateway) loseReach(n *node.Node, f *folder) {
	f.leftAt = n.Now()
	f.endTrust(n)
	f.endLingering(n, nil)
	f.absence.missed = f.absence.missed || len(f.directories) > 0
	f.questions = slices.DeleteFunc(f.questions, func(q *question) bool {
		if !q.sent {
			q.done, q.err = true, errAbsent
		}
		return !q.sent
	})
	g.changed.WakeAll()
}

// A question is a List, a Fetch, a Lock or a Check.
type question struct {
	// number is by the gateway's clock.
	number  uint64
	message any
	// subject is the file that it is about.
	subject node.Name
	// after is the last change that goes before it, and lastMount the last mount that was made before it.
	after     uint64
	lastMount uint32
	askedAt   int64
	// reserved is the room that is kept for its answer, and lacks what one has needed that had none.
	reserved, lacks uint64

	sent, done bool
	answer     any
	err        error
}

// ask puts a question. build makes its message, given its number.
func (g *gateway) ask(n *node.Node, f *folder, subject node.Name, build func(number uint64) any) *question {
	if !f.reachable() {
		return &question{done: true, err: errAbsent}
	}
	return g.put(n, f, subject, build)
}

// put is ask for a folder that need only be served.
func (g *gateway) put(n *node.Node, f *folder, subject node.Name, build func(number uint64) any) *question {
	g.clock++
	q := &question{number: g.clock, message: build(g.clock), subject: subject, after: f.journal.last, lastMount: g.lastNumber, askedAt: n.Now()}
	f.questions = append(f.questions, q)
	if m, holds := q.message.(foldermsg.Hold); holds && !m.Relocked {
		g.sendSoon(n, f, 0)
	} else {
		g.send(n, f)
	}
	return q
}

// wait returns ErrWait, and then nil, the answer's Errno or errAbsent.
func (q *question) wait(t *node.Task) error {
	if !q.done {
		return gatewayPart.Of(t.Node).changed.Wait(t)
	}
	return q.err
}

func (f *folder) question(number uint64) *question {
	for _, q := range f.questions {
		if q.number == number {
			return q
		}
	}
	return nil
}

func (f *folder) answer(number uint64, errno abi.Errno, answer any) {
	q := f.question(number)
	if q == nil {
		return
	}
	f.questions = slices.DeleteFunc(f.questions, func(other *question) bool { return other == q })
	f.noteAnswer(q)
	if q.done, q.answer = true, answer; errno != 0 {
		q.err = errno
	}
}

// pump sends all that can be sent. One folder's changes may have waited for another's.
func (g *gateway) pump(n *node.Node) {
	for _, f := range g.folders {
		if f.sendTimer == nil || f.journal.sent < f.journal.due {
			g.send(n, f)
		}
	}
	g.changed.WakeAll()
}

// mostInFlight bounds the bytes of the changes that a server has been sent and has not answered. Those that are sent
// again all go at once and before any question, since a server with no ledger must see them all to tell how far the host has got.
const mostInFlight = 8 << 20

// send passes on a folder's changes and questions, in the order in which they were made.
func (g *gateway) send(n *node.Node, f *folder) {
	j := &f.journal
	if f.sendTimer, f.delayed = nil, 0; len(f.servers) == 0 {
		return
	}
	for j.due = j.last; ; {
		for _, q := range f.questions {
			if !q.sent && max(q.after, j.everSent) <= j.sent {
				q.sent = true
				n.TellClient(f.servers[0], q.message)
			}
		}
		// A new change presumes what the earlier ones have left, so it waits for the Results of those that are sent again.
		mustWait := j.inFlight > mostInFlight || j.heard < j.answered
		if j.sent == j.last || mustWait && j.sent >= j.everSent || g.isBlocked(f) {
			break
		}
		n.TellClient(f.servers[0], g.nextChange(n, f))
	}
	f.askSync(n, 0)
	wasStalled := j.stalled
	if j.stalled = g.waitsForAbsent(f); j.stalled {
		if !wasStalled {
			g.loseReach(n, f)
		}
	} else if f.absence.missed && !f.absence.barred {
		g.beginCatchingUp(n, f)
	}
}
