package vm

import (
	"encoding/binary"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/failpoint"
	"rookery/internal/kernel/node"
	"rookery/internal/riscv"
)

func init() {
	codec.Register((*FutexWait)(nil), FutexWake{}, FutexBequeath{}, FutexDisclaim{}, FutexClaimed{})
}

// FutexKey names a word by its object, so that all who map it agree. A private futex is another one, for each address space and
// address. The sleepers of both are kept at the home of the word's page.
//
// Invariant: no wake is missed. A thread checks the word while its kernel holds the page, and asks to
// sleep in the same step. To change the word, a waker needs the home to recall that copy, and the
// answer to the recall travels behind the request to sleep. A page that is handed over does not pass the
// home, so a request dates its copy, and is refused if a wake in a later owner epoch has come first.
type FutexKey struct {
	object ObjectID
	offset uint64
	// These are zero for a shared futex.
	space node.Name
	addr  uint64
}

// Home is where requests about the futex are served.
func (k FutexKey) Home() node.ID { return k.object.home }

// FutexKey returns the key of the word at addr. It may return ErrWait.
func (x *Accessor) FutexKey(addr uint64, private bool) (FutexKey, error) {
	if addr%4 != 0 {
		return FutexKey{}, abi.EINVAL
	}
	a, m, err := x.Space.mapping(x.task, addr, 0)
	if err != nil {
		return FutexKey{}, err
	}
	if m.Shared && m.Source.Object != (ObjectID{}) {
		return x.futexIn(m.Source.Object, m.Offset+addr-m.Start, addr, private), nil
	}
	return x.futexIn(a.pages.id, addr, addr, private), nil
}

func (x *Accessor) futexIn(object ObjectID, offset, addr uint64, private bool) FutexKey {
	if private {
		return FutexKey{object, offset, x.Space.name, addr}
	}
	return FutexKey{object: object, offset: offset}
}

// WakeKey is FutexKey for a wake, or for where a requeue leads. As in Linux a shared futex must be in a page that can be
// read, and a private one is only an address, which need not be mapped.
//
// It reads the word if that may have been changed on another kernel, from where a request to sleep is still on its
// way. A waker that has just changed it here has the page already.
func (x *Accessor) WakeKey(addr uint64, private bool) (FutexKey, error) {
	key, err := x.FutexKey(addr, private)
	if err == ErrUnmapped && private && addr < Top {
		a, err := x.Space.reach(x.task, addr, true)
		if err != nil {
			return key, err
		}
		return x.futexIn(a.pages.id, addr, addr, private), nil
	}
	if err != nil || private && !x.Space.Contested() {
		return key, err
	}
	if _, err := x.rest(addr, riscv.Read); err == node.ErrWait || !private {
		return key, err
	}
	return key, nil
}

// Expect returns EAGAIN unless the word at addr has this value. It may return ErrWait.
func (x *Accessor) Expect(addr uint64, value uint32) error {
	x.remoteAtomics.run = 0
	if addr%4 != 0 {
		return abi.EINVAL
	}
	word, err := x.rest(addr, riscv.Read)
	if err == nil && binary.LittleEndian.Uint32(word) != value {
		return abi.EAGAIN
	}
	return err
}

// futexState is what a kernel keeps of the futexes that are homed on it.
type futexState struct {
	futexes map[FutexKey][]*sleeper
	// claimants are the threads that have slept with a Claim, until they are made the heir or send FutexDisclaim.
	claimants map[FutexKey][]int32
	// requeueing has the wakes that wait for a requeue, and placed the sleepers whose calls are on their way here (requeue.go).
	requeueing map[FutexKey]*node.Queue
	placed     map[node.Name]*sleeper
}

func newFutexState() futexState {
	return futexState{map[FutexKey][]*sleeper{}, map[FutexKey][]int32{}, map[FutexKey]*node.Queue{}, map[node.Name]*sleeper{}}
}

type sleeper struct {
	task  *node.Task // or nil until its call has come
	key   FutexKey
	bits  uint32
	woken bool
	claim Claim
	heir  bool // see FutexBequeath
	// ownerEpoch is that of the word's page when it joined the futex.
	ownerEpoch uint64
	// leaving says that a requeue is about to wake it, or to send it to next.
	leaving bool
	next    SleepOn
}

func (s *sleeper) wake() {
	if s.woken = true; s.task != nil {
		s.task.Wake()
	}
}

func (m *Memory) enqueue(key FutexKey, s *sleeper) {
	s.key, s.ownerEpoch = key, 0
	if line := key.page(m.node).line; line != nil {
		s.ownerEpoch = line.ownerEpoch
	}
	m.futexes[key] = append(m.futexes[key], s)
}

// A Claim is a sleeper's wish to own the futex. The zero Claim is none.
type Claim struct {
	TID int32
	// Since is when its call began, however often it has slept.
	Since int64
}

// ErrOvertaken says that a FutexWait may have missed its wake, so that the word must be checked again.
const ErrOvertaken = abi.ESTALE

// A Sight dates the copy in which a word was checked, if that can matter.
type Sight struct {
	Far        bool
	OwnerEpoch uint64
}

// isOvertaken reports, at the home, whether a wake in a later owner epoch may have come first.
func (s Sight) isOvertaken(n *node.Node, key FutexKey) bool {
	line := key.page(n).line
	return s.Far && (line == nil || s.OwnerEpoch < line.soundFrom)
}

func (k FutexKey) noteWake(n *node.Node) {
	if line := k.page(n).line; line != nil {
		line.soundFrom = max(line.soundFrom, line.ownerEpoch)
	}
}

// Sight is for a FutexWait or a FutexRequeue, in the step in which its word is checked. It ends the page's pairing, within which no owner epoch would
// tell a wake from before the check from one after it. A guest's copy passes for the oldest.
func (k FutexKey) Sight(n *node.Node) Sight {
	p := k.page(n)
	if p.pairing != (pairing{}) && !failpoint.On(failpoint.SleepOnPairedPage) {
		Of(n).object(k.object).unpair(k.offset >> pageShift)
	}
	if p.stay == guest {
		p.ownerEpoch = 0
	}
	return Sight{k.Home() != n.ID && p.mode != absent, p.ownerEpoch}
}

// page returns the record of a word in private memory. No other is ever handed over.
func (k FutexKey) page(n *node.Node) page {
	if a := k.object; !a.isFile() {
		if o := Of(n).object(a); o != nil {
			return o.pages.get(k.offset >> pageShift)
		}
	}
	return page{}
}

// FutexWait sleeps until a wake, an interruption or the deadline. It answers true if it has been made the heir, or with a SleepOn.
type FutexWait struct {
	Key      FutexKey
	Bits     uint32
	Deadline int64
	Clock    node.Clock // of the deadline
	Sight    Sight
	Claim    Claim
	// Place, unless it is zero, is from a SleepOn, and stands for the Key and the Bits.
	Place   node.Name
	sleeper *sleeper
}

// Serve runs at the futex's home.
func (w *FutexWait) Serve(t *node.Task) (any, error) {
	m := Of(t.Node)
	switch {
	case w.sleeper != nil:
	case w.Place != node.Name{}:
		w.sleeper = m.placed[w.Place]
		w.sleeper.task = t
		delete(m.placed, w.Place)
	case w.Sight.isOvertaken(t.Node, w.Key):
		return nil, ErrOvertaken
	default:
		w.sleeper = &sleeper{task: t, bits: w.Bits, claim: w.Claim}
		if m.enqueue(w.Key, w.sleeper); w.Claim.TID != 0 && !slices.Contains(m.claimants[w.Key], w.Claim.TID) {
			m.claimants[w.Key] = append(m.claimants[w.Key], w.Claim.TID)
		}
	}
	var err error
	switch {
	case w.sleeper.woken && w.sleeper.heir:
		m.disclaim(w.Key, w.Claim.TID)
		return true, nil
	case w.sleeper.woken && w.sleeper.next != SleepOn{}:
		return w.sleeper.next, nil
	case w.sleeper.woken:
		return nil, nil
	case w.sleeper.heir || w.sleeper.leaving:
		return nil, node.ErrWait
	case t.Node.Read(w.Clock) >= w.Deadline:
		err = abi.ETIMEDOUT
	case t.Interrupted():
		err = abi.ERESTARTSYS
	default:
		t.Awaits(node.AwaitsEvent)
		return nil, t.WakeBy(w.Clock, w.Deadline)
	}
	m.takeSleepers(w.sleeper.key, 1, func(s *sleeper) bool { return s == w.sleeper })
	return nil, err
}

// takeSleepers removes and returns up to limit sleepers that match, oldest first.
func (m *Memory) takeSleepers(key FutexKey, limit int, match func(*sleeper) bool) (taken []*sleeper) {
	left := slices.DeleteFunc(m.futexes[key], func(s *sleeper) bool {
		if len(taken) >= limit || !match(s) {
			return false
		}
		taken = append(taken, s)
		return true
	})
	if len(left) == 0 {
		delete(m.futexes, key)
	} else {
		m.futexes[key] = left
	}
	return taken
}

// FutexBequeath makes the sleeper with the oldest Claim the heir, and answers with its TID, or 0 if there is none.
// The heir sleeps on, whatever happens, until the FutexWake for it that must follow.
type FutexBequeath struct{ Key FutexKey }

// Serve runs at the futex's home.
func (b FutexBequeath) Serve(t *node.Task) (any, error) {
	var oldest *sleeper
	for _, s := range Of(t.Node).futexes[b.Key] {
		if s.claim.TID != 0 && !s.heir && (oldest == nil || s.claim.Since < oldest.claim.Since) {
			oldest = s
		}
	}
	if oldest == nil {
		return int32(0), nil
	}
	oldest.heir = true
	return oldest.claim.TID, nil
}

// FutexDisclaim ends a thread's Claim.
type FutexDisclaim struct {
	Key FutexKey
	TID int32
}

// Serve runs at the futex's home.
func (d FutexDisclaim) Serve(t *node.Task) (any, error) {
	Of(t.Node).disclaim(d.Key, d.TID)
	return nil, nil
}

func (m *Memory) disclaim(key FutexKey, tid int32) {
	if m.claimants[key] = slices.DeleteFunc(m.claimants[key], func(other int32) bool { return other == tid }); len(m.claimants[key]) == 0 {
		delete(m.claimants, key)
	}
}

// FutexClaimed answers whether some thread has a Claim, even if that is not asleep just now.
type FutexClaimed struct{ Key FutexKey }

// Serve runs at the futex's home.
func (c FutexClaimed) Serve(t *node.Task) (any, error) {
	return len(Of(t.Node).claimants[c.Key]) > 0, nil
}

// FutexWake wakes up to Count sleepers, and answers how many.
type FutexWake struct {
	Key   FutexKey
	Bits  uint32
	Count int
	// Heir, unless it is 0, is the one to wake. No other wake reaches an heir.
	Heir int32
	// Plain says that it is a guest's own, which is not for a sleeper with a Claim.
	Plain bool
}

// Serve runs at the futex's home.
func (w FutexWake) Serve(t *node.Task) (any, error) {
	m := Of(t.Node)
	if requeue := m.requeueing[w.Key]; requeue != nil {
		return nil, requeue.Wait(t)
	}
	w.Key.noteWake(t.Node)
	taken := m.takeSleepers(w.Key, w.Count, func(s *sleeper) bool {
		if w.Plain && s.claim != (Claim{}) {
			return false
		} else if s.heir || w.Heir != 0 {
			return s.heir && s.claim.TID == w.Heir
		}
		return s.bits&w.Bits != 0
	})
	for _, s := range taken {
		s.wake()
	}
	if w.Plain && m.meetsClaim(w.Key, len(taken), w.Count) {
		return nil, abi.EINVAL
	}
	return uint64(len(taken)), nil
}

// meetsClaim reports whether a wake or a requeue would go on to a thread with a Claim, at which Linux's fails.
func (m *Memory) meetsClaim(key FutexKey, taken, wanted int) bool {
	return taken < wanted && len(m.claimants[key]) > 0
}
