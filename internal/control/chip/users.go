package chip

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rookery/internal/control/controller"

	"rookery/internal/codec"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/instance"
	"rookery/internal/storage/hostfile"
	"rookery/internal/wait"
)

// The kernels keep the list of users. A host holds an attachment for each key that is in use there, on which a kernel tells it of
// the key's revocation. So it keeps nothing that could be stale after a restart, and does nothing while no user calls.
//
// Invariant: a host takes a user's RPC only if some kernel has accepted the key since keyLease before that came. A revocation reaches
// every kernel, and then waits as long. So afterwards the key opens nothing, even on a host that is cut off.
// Such a host still greets a key that it holds, and lets it wait at the door (drain.go), so that a new command can wait for the chip.

// User is the name in the key by which the chip is reached. It is empty for the administrator.
func (c *Chip) User() string { return hostnet.UserOf(c.Key).Name }

// forUsers are the RPCs that a job's client and `status` need.
var forUsers = []verb{greet, look, shareOutlook, feel, checkImage, lacks, receive, secure, endLeases, send, enter}

const (
	// passLinger is how long a key stays held after its last connection, so that the next command need not wait for a kernel.
	passLinger = 30 * time.Second
	// keyPatience is how long one kernel is given to say whether a key is good.
	keyPatience = 3 * time.Second
	// keyLease is how long a kernel's word on a key holds.
	keyLease = time.Second
)

var errNoKernelAnswers = errors.New("no kernel answers there, so it cannot tell whether this user's key is still good")

var errTooFewRecords = errors.New("too few hosts that answer have a whole record of revoked keys, so it cannot tell whether this user's key is still good: " +
	"the administrator must bring the others back, or remove them with `rookery hosts remove`")

// OutlastKeyLeases returns when no host relies any more on what a kernel has said before the call.
func OutlastKeyLeases(ctx context.Context) error {
	const drift = keyLease / 10
	wait.Sleep(ctx, keyLease+drift)
	return context.Cause(ctx)
}

// passes has the keys that a host holds.
type passes struct {
	mu   sync.Mutex
	held map[hostnet.User]*heldKey
}

type heldKey struct {
	good    context.Context
	end     context.CancelCauseFunc
	checked chan struct{} // is closed once a kernel has accepted it, and a quorum has no record of it
	inDoubt chan struct{} // is closed if there has been no quorum because most members have lost their records
	uses    int
	// leased is when the last question was asked that a kernel has said yes to. It is set before checked is closed.
	leased atomic.Pointer[time.Time]
	asking chan struct{} // has a token while a caller renews that
}

// AnswerUser implements hostnet.UserServer.
func (o *rpcServer) AnswerUser(ctx context.Context, conn net.Conn, pass hostnet.Pass) {
	o.answer(ctx, conn, &pass)
}

// Admit implements hostnet.UserServer.
func (o *rpcServer) Admit(ctx context.Context, user hostnet.User) (hostnet.Pass, error) {
	c := o.chip.Load()
	if c.Founders == nil {
		return hostnet.Pass{}, errors.New("it is still waiting for the chip's other hosts")
	}
	if isRevoked, err := c.WasRevoked(user.PublicKey); err != nil && len(c.Hosts) == 1 { // or else the others' records serve
		return hostnet.Pass{}, fmt.Errorf("%w: %w", hostnet.ErrRefused, err)
	} else if isRevoked {
		return hostnet.Pass{}, hostnet.ErrRevoked
	}
	key := o.passes.use(ctx, c, user)
	select {
	case <-key.checked:
	case <-key.good.Done():
	case <-time.After(2 * keyPatience):
		return hostnet.Pass{}, errNoKernelAnswers
	case <-key.inDoubt:
		if !isClosed(key.checked) && key.good.Err() == nil {
			return hostnet.Pass{}, errTooFewRecords
		}
	}
	confirm := func() error { return key.confirm(c, user) }
	return hostnet.Pass{Good: key.good, Confirm: confirm, Mark: func(m []byte) []byte { return markAs(user, m) }}, context.Cause(key.good)
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

func markAs(user hostnet.User, m []byte) []byte {
	return codec.Append(nil, message.FromUser{User: message.User(user), Message: m})
}

// use has a key held until a while after ctx is done.
func (p *passes) use(ctx context.Context, c *Chip, user hostnet.User) *heldKey {
	p.mu.Lock()
	defer p.mu.Unlock()
	key := p.held[user]
	if key == nil || key.good.Err() != nil {
		key = &heldKey{checked: make(chan struct{}), inDoubt: make(chan struct{}), asking: make(chan struct{}, 1)}
		key.good, key.end = context.WithCancelCause(context.Background())
		if p.held == nil {
			p.held = map[hostnet.User]*heldKey{}
		}
		p.held[user] = key
		go key.hold(c, user)
		go key.heedRecord(c, user)
	}
	key.uses++
	context.AfterFunc(ctx, func() { time.AfterFunc(passLinger, func() { p.release(user, key) }) })
	return key
}

func (p *passes) release(user hostnet.User, key *heldKey) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if key.uses--; key.uses > 0 {
		return
	}
	if key.end(nil); p.held[user] == key {
		delete(p.held, user)
	}
}

// hold goes from one kernel to another, since one that is blocked would say nothing of a revocation.
func (k *heldKey) hold(c *Chip, user hostnet.User) {
	accept := sync.OnceFunc(func() { go k.heedOthers(c, user) }) // only then, since the hosts may have started with the kernel
	for patience := keyPatience; k.good.Err() == nil; patience = min(2*patience, passLinger) {
		turn, cancel := context.WithTimeout(k.good, patience)
		k.ask(turn, c, user, accept)
		<-turn.Done()
		cancel()
	}
}

// heedOthers admits the key once a quorum has no record of it, and goes on asking the rest.
func (k *heldKey) heedOthers(c *Chip, user hostnet.User) {
	admit, heard := sync.OnceFunc(func() { close(k.checked) }), heardRecords{}
	doubt := sync.OnceFunc(func() { close(k.inDoubt) })
	for c.hear(k.good, heard); !slices.Contains(heard.keys(), user.PublicKey); c.hear(k.good, heard) {
		if c.isQuorum(heard) {
			admit()
		} else if c.lead(func(host int) bool { return heard[host].IsRead && !heard[host].IsWhole }) > 0 {
			doubt()
		}
		if !wait.Sleep(k.good, controller.HeartbeatEvery) {
			return
		}
	}
	k.end(hostnet.ErrRevoked)
	_ = c.recordRevokedHere(user.PublicKey) // or else the others are asked again
}

// heedRecord ends the key's connections once the store has it as revoked. The kernels cannot hear of that while the registrar is blocked.
func (k *heldKey) heedRecord(c *Chip, user hostnet.User) {
	if wait.Until(k.good, func() bool { return hostfile.Exists(c.revokedPath(user.PublicKey)) }) == nil {
		k.end(hostnet.ErrRevoked)
	}
}

// confirm renews a lease that has run out. It asks one more kernel every so often, since some may be blocked.
func (k *heldKey) confirm(c *Chip, user hostnet.User) error {
	const nextKernel = 200 * time.Millisecond
	since := time.Now().Add(-keyLease)
	holds := func() bool { return k.leased.Load().After(since) }
	ctx, cancel := context.WithTimeout(k.good, keyPatience) // less than any caller waits for a status
	defer cancel()
	select {
	case k.asking <- struct{}{}:
		for ; !holds() && ctx.Err() == nil; wait.Sleep(ctx, nextKernel) {
			go k.ask(ctx, c, user, cancel)
		}
		<-k.asking
	case <-ctx.Done():
	}
	if holds() {
		return nil
	}
	return cmp.Or(context.Cause(k.good), errNoKernelAnswers)
}

// ask holds the key at some kernel until ctx is done.
func (k *heldKey) ask(ctx context.Context, c *Chip, user hostnet.User, accepted func()) {
	asked, kernels, blocked := time.Now(), c.KernelIDs(), c.BlockedKernels()
	if len(blocked) < len(kernels) {
		kernels = slices.DeleteFunc(kernels, func(id int) bool { return slices.Contains(blocked, id) })
	}
	err := c.holdKey(ctx, kernels[rand.IntN(len(kernels))], user, func() {
		for last := k.leased.Load(); (last == nil || asked.After(*last)) && !k.leased.CompareAndSwap(last, &asked); {
			last = k.leased.Load()
		}
		accepted()
	})
	if errors.Is(err, hostnet.ErrRevoked) {
		k.end(err)
	}
}

func (c *Chip) holdKey(ctx context.Context, kernel int, user hostnet.User, accept func()) error {
	a, err := instance.Attach(ctx, c.Instances(), kernel, instance.AnyInstance)
	if err != nil {
		return err
	}
	defer func() { go a.Close() }() // which may wait
	for err = a.Send(ctx, markAs(user, codec.Append(nil, message.HoldKey{}))); err == nil; {
		var m any
		m, err = node.ReadAsClient(func() ([]byte, error) { return a.Recv(ctx) })
		switch m.(type) {
		case message.HoldKey:
			accept()
		case message.Refused:
			return hostnet.ErrRevoked
		}
	}
	return err
}
