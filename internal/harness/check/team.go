package check

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"rookery/internal/harness/check/wire"
)

const teamSize = 3

// team is a few agents that race on one fresh object after another. They are either processes, or the
// threads of one. Each has its own client, so nothing but the call under test passes between them on
// the chip: a flag in shared memory would travel behind a recall, and hide that nobody waited for it.
type team struct {
	run     *run
	random  *rand.Rand
	members []*agent
	threads bool
	// folder is the host's folder in which it plays. With none it plays in /tmp.
	folder  string
	lurking atomic.Bool
	// audits look again, much later, at what earlier rounds left behind.
	audits []func()
}

// auditAfter is how many objects a team leaves lying.
const auditAfter = 24

func (r *run) newTeam(number int, folder string, random *rand.Rand) *team {
	t := &team{run: r, random: random, threads: number%2 == 0, folder: folder}
	for i, home := range random.Perm(r.chip.Kernels())[:min(teamSize, r.chip.Kernels())] {
		role := fmt.Sprintf("team%d.process%d", number, i)
		if t.threads {
			role = fmt.Sprintf("team%d.thread%d", number, i)
		}
		a := r.newAgentIn(folder, role, home, random.IntN(3) > 0, false)
		a.learnPID()
		if t.threads && i > 0 {
			t.members[0].adopt(a)
		}
		a.settle()
		t.members = append(t.members, a)
	}
	return t
}

// adopt has a new thread of a's process take over the streams of another job.
func (a *agent) adopt(other *agent) {
	other.must(Call{Op: "lend its streams"}, instruction(wire.Lend))
	in, out := a.borrow(other, 0, syscall.O_RDONLY), a.borrow(other, 1, syscall.O_WRONLY)
	a.must(Call{Op: "clone"}, instruction(wire.Thread, in, out, other.sent))
	other.pid = a.pid
}

func (a *agent) settle() {
	for !a.move(a.home) {
	}
	a.spare = a.newMemoryFile()
}

func (t *team) play() {
	rounds := []func(){t.wordRound, t.logRound, t.namesRound, t.folderRound, t.pipeRound, t.capabilityRound, t.capabilityRound, t.processRound}
	if t.threads {
		rounds = append(rounds, t.mappingRound, t.mappingRound, t.mappingRound, t.coverRound)
	}
	if t.folder != "" {
		rounds = append(rounds, t.sharedLogRound, t.sharedLogRound, t.sharedLogRound, t.relayRound, t.relayRound)
	}
	for !t.run.ending.Load() {
		for _, i := range t.random.Perm(len(rounds)) {
			rounds[i]()
		}
		t.audit(auditAfter)
	}
	t.audit(0)
	if t.folder != "" {
		t.run.expectEmpty(t.folder)
	}
}

func (t *team) audit(leave int) {
	for ; len(t.audits) > leave; t.audits = t.audits[1:] {
		t.audits[0]()
	}
}

func (t *team) anyone() *agent { return pick(t.random, t.members...) }

func (t *team) newObject(k Kind) (o Object, path string) {
	o = Object{k, t.run.objects.Add(1)}
	if t.folder != "" {
		return o, "/job/" + o.String()
	}
	return o, "/tmp/" + o.String()
}

// each has all members do something at once, and waits for them.
func (t *team) each(do func(i int, a *agent, random *rand.Rand)) { t.alongside(func() {}, do) }

func (t *team) alongside(lead func(), do func(i int, a *agent, random *rand.Rand)) {
	defer t.run.exitIfOver()
	var members sync.WaitGroup
	defer members.Wait()
	for i, a := range t.members {
		random := branch(t.random)
		members.Go(func() { do(i, a, random) })
	}
	lead()
}

// withdraw has one agent make a call. If they are threads, a second may make it at the same time: neither
// may then return just because the other has begun.
func (t *team) withdraw(owner *agent, c Call, q wire.Request) {
	t.lurk()
	callers := []*agent{owner}
	if t.threads {
		callers = []*agent{t.anyone(), t.anyone()}[t.random.IntN(2):]
	}
	var calls sync.WaitGroup
	for _, a := range callers {
		calls.Go(func() { a.must(c, q) })
	}
	calls.Wait()
}

// wander moves an agent now and then, so that migrations race with everything else.
func (a *agent) wander(random *rand.Rand) {
	if random.IntN(8) == 0 {
		a.move(pick(random, a.home, random.IntN(a.run.chip.Kernels())))
	}
}

// contest has every member use an object without a pause, while change gives and takes the right to
// it, and some more times afterwards. change calls pause to let a few uses through.
func (t *team) contest(use func(i int, a *agent, random *rand.Rand), change func(pause func())) {
	const eager, afterwards = 60, 3
	defer t.lurking.Store(false)
	used, changed := make(chan struct{}, 1), make(chan struct{})
	t.alongside(func() {
		change(func() {
			for range 2 + t.random.IntN(8) {
				await(t.run, used)
			}
		})
		close(changed)
	}, func(i int, a *agent, random *rand.Rand) {
		for n, left, home := 0, afterwards, false; left > 0; n++ {
			if n > eager { // a fault holds the change up: keep the object's history short
				t.run.sleep(100 * time.Millisecond)
			}
			select {
			case <-changed:
				left--
			default:
			}
			use(i, a, random)
			select {
			case used <- struct{}{}:
			default:
			}
			if !t.lurking.Load() {
				a.wander(random)
			} else if !home {
				home = a.move(a.home)
			}
		}
	})
}

func pick[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

// branch makes a source for another goroutine.
func branch(random *rand.Rand) *rand.Rand {
	return rand.New(rand.NewPCG(random.Uint64(), random.Uint64()))
}
