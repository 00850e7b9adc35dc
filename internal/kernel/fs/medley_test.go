package fs

import (
	"fmt"
	"math/rand/v2"
	"path"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/anishathalye/porcupine"

	"rookery/internal/abi"
	"rookery/internal/harness/seeds"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
)

// TestEveryNameCallAtOnce has six threads, which move between kernels, make every call on a few names in a few
// directories. Meanwhile links stall, directories get hot, grants are forgotten, and kernels are saved and loaded.
// The answers must be linearizable (model_test.go). Whenever the messages run out, every call must have returned
// and both ends must agree on every loan. In the end nothing is left, and every race of marks_test.go has been run.
func TestEveryNameCallAtOnce(t *testing.T) {
	const usual = 1000
	first, count := seeds.Span(0, usual)
	if testing.Short() {
		count = min(count, usual/10)
	}
	var next atomic.Uint64
	var workers sync.WaitGroup
	reached := make([]marks, runtime.GOMAXPROCS(0))
	for i := range reached {
		reached[i] = marks{}
		workers.Go(func() {
			for seed := next.Add(1) - 1; seed < uint64(count) && !t.Failed(); seed = next.Add(1) - 1 {
				playMedley(seeded{t, first + seed}, false, reached[i])
				playMedley(seeded{t, first + seed}, true, reached[i])
			}
		})
	}
	if workers.Wait(); t.Failed() {
		return
	}
	for _, mark := range wantedMarks {
		total := 0
		for _, some := range reached {
			total += some[mark]
		}
		if t.Logf("%9d %s", total, mark); total == 0 && count >= usual {
			t.Errorf("no seed had this: %s", mark)
		}
	}
}

// seeded turns a failure into a panic, to which playMedley adds the seed.
type seeded struct {
	testing.TB
	seed uint64
}

func (s seeded) Fatal(args ...any)                 { panic(fmt.Sprint(args...)) }
func (s seeded) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
func (s seeded) Errorf(format string, args ...any) { s.Fatalf(format, args...) }

func playMedley(t seeded, hasty bool, reached marks) {
	defer func() {
		if failure := recover(); failure != nil {
			if _, crashed := failure.(runtime.Error); crashed {
				failure = fmt.Sprintf("%v\n%s", failure, debug.Stack())
			}
			t.TB.Errorf("repeat with -seed %d: %v", t.seed, failure)
		}
	}()
	m := newMedley(t, rand.New(rand.NewPCG(t.seed, 2)), reached)
	m.hasty = hasty
	for range 2000 {
		m.step()
	}
	m.end()
}

type medley struct {
	*chip
	random  *rand.Rand
	reached marks
	// What differs from seed to seed.
	root      string
	names     []string
	verbs     []verb                      // the likelier, the more often it is there
	meddlings []func(*medley, *node.Node) // likewise
	busy      int                         // how many of the players take part
	eagerly   int                         // in 100 steps, how many deliver a message
	generous  bool                        // shards lend all that they can
	hasty     bool                        // they lend prefixes to any thread, and threads make files in runs and rename them to anywhere

	dirs        [3]Ref // the root, and two that were made in it
	players     [6]player
	stalled     [2]nodetest.Link
	lately      [2]place // that the last change named
	checkpoints []checkpoint

	first   model
	ended   bool // the job has
	clock   int64
	history []porcupine.Operation
	changed map[node.Name]int64 // by directory: when the last change began, of those that have returned
}

// A player is a thread.
type player struct {
	on   node.ID
	busy bool
	// began is in the history's clock, and time in the chip's. The call must find no Mtime before earliest.
	began, time, earliest int64
	// made is the file that it made last.
	made place
}

func newMedley(t testing.TB, random *rand.Rand, reached marks) *medley {
	base := []string{"x", "d/x.new", "e/x", "e/x.old"}[:random.IntN(5)]
	m := &medley{
		chip: newChip(t, 3+random.IntN(3), nil, base), random: random, reached: reached,
		root:  []string{"/tmp", "/tmp", "/tmp/root", "/tmp/root", "/job"}[random.IntN(5)],
		names: []string{"x.new", "x", "x.old", "y1.o", "y1"}[:2+random.IntN(4)],
		busy:  2 + random.IntN(5), eagerly: 40 + random.IntN(45), generous: random.IntN(4) != 0,
		changed: map[node.Name]int64{},
	}
	for v := range verbs {
		m.verbs = append(m.verbs, slices.Repeat([]verb{v}, anyWeight(random))...)
	}
	for i := range meddlings {
		m.meddlings = append(m.meddlings, slices.Repeat(meddlings[i:i+1], anyWeight(random))...)
	}
	m.meddlings = append(m.meddlings, (*medley).stall, func(m *medley, _ *node.Node) { m.rest() })
	m.verbs = append(m.verbs, create, create, unlink, unlink, rename)
	m.checkpoints = make([]checkpoint, len(m.Nodes))
	m.Receive = m.receive
	if m.root == "/tmp/root" {
		m.must(m.anyKernel(), m.path(m.root).mkdir())
	}
	m.dirs[0] = m.directory(m.root)
	m.first = model{m.dirs[0].Inode, map[spot]Entry{}}
	m.noteBase(m.dirs[0])
	for i := range m.players {
		m.players[i].on = m.anyKernel()
	}
	for i, name := range directoryNames {
		m.begin(i, mkdir, place{Dir: m.dirs[0], Name: name}, place{})
		m.rest()
		m.dirs[1+i] = m.directory(path.Join(m.root, name))
	}
	return m
}

func (m *medley) noteBase(dir Ref) {
	for _, name := range slices.Concat(directoryNames, []string{"x", "x.new", "x.old"}) {
		if e := part.Of(m.Nodes[0]).lookupBase(m.Nodes[0], dir, name); e.exists() {
			if m.first.names[spot{dir.Inode, name}] = e; e.isDir() {
				m.noteBase(Ref{dir.Volume, e.Inode})
			}
		}
	}
}

func anyWeight(random *rand.Rand) int { return []int{0, 1, 1, 4}[random.IntN(4)] }

// directoryNames are where dirs[1] and dirs[2] are made.
var directoryNames = []string{"d", "e"}

func (m *medley) anyKernel() node.ID { return node.ID(m.random.IntN(len(m.Nodes))) }

func (m *medley) anyLink() nodetest.Link {
	return nodetest.Link{From: m.anyKernel(), To: m.anyKernel()}
}

func (m *medley) oneIn(n int) bool { return m.random.IntN(n) == 0 }

func (m *medley) step() {
	if m.generous {
		m.favour(m.dirs[m.random.IntN(3)])
	}
	if m.hasty {
		m.trustMakers()
	}
	switch choice := m.random.IntN(100); {
	case choice < 6:
		m.meddlings[m.random.IntN(len(m.meddlings))](m, m.Nodes[m.anyKernel()])
	case choice < m.eagerly:
		for range 2 * len(m.Nodes) * len(m.Nodes) {
			if link := m.anyLink(); !slices.Contains(m.stalled[:], link) && m.DeliverNext(link) {
				break
			}
		}
	default:
		i := m.random.IntN(m.busy)
		if m.hasty && !m.oneIn(4) {
			i = int(m.clock/100) % m.busy
		}
		if !m.players[i].busy {
			m.play(i)
		}
	}
	m.collect()
}

// meddlings are what happens that no call asks for.
var meddlings = []func(*medley, *node.Node){(*medley).stall, (*medley).idle, (*medley).forget, (*medley).warm, (*medley).restart}

func (m *medley) stall(*node.Node) { m.stalled[m.random.IntN(2)] = m.anyLink() }

func (m *medley) idle(*node.Node) {
	m.pass(m.random.Int64N([]int64{2 * calmClass, 2 * calmDirectory}[m.random.IntN(2)]))
}

func (m *medley) forget(n *node.Node) { delete(part.Of(n).views, m.anyPlace().Dir.Inode) }

// warm leaves a shard a change or two short of being hot.
func (m *medley) warm(n *node.Node) {
	if sh := part.Of(n).shards.Get(m.anyPlace().Dir.Inode); sh != nil && m.oneIn(3) {
		sh.heat = heat{since: m.now + 1000*node.Second, changes: hotChanges - 1 - m.random.IntN(2), writers: node.Set{0, 1, 2, 3}}
	}
}

// restart saves a kernel, and may go on from what was saved.
func (m *medley) restart(n *node.Node) {
	m.noteSaved(n)
	if m.checkpoints[n.ID].save(n); m.oneIn(2) {
		m.Nodes[n.ID] = m.checkpoints[n.ID].load(m.t, n.Host)
	}
}

// play begins a call. Often it is the next in the life of a temporary file, or a look at what has just changed.
func (m *medley) play(i int) {
	p := &m.players[i]
	if m.oneIn(10) {
		p.on = m.anyKernel()
	}
	what, at, to := m.verbs[m.random.IntN(len(m.verbs))], m.anyPlace(), m.anyPlace()
	if m.oneIn(2) {
		to.Dir = at.Dir
	}
	switch {
	case m.hasty && p.made.Name != "" && m.oneIn(2):
		what, at, p.made = []verb{rename, rename, renameNoReplace}[m.random.IntN(3)], p.made, to
	case m.hasty && p.made.Name == "" && m.oneIn(2):
		what, p.made = create, at
	case p.made.Name != "" && m.oneIn(2):
		what, at, to = []verb{rename, unlink}[m.random.IntN(2)], p.made, place{Dir: p.made.Dir, Name: stem(p.made.Name)}
		if p.made = to; what == unlink {
			p.made = place{}
		}
	case m.lately[0].Name != "" && m.oneIn(4):
		at = m.lately[m.random.IntN(2)]
		what, to = []verb{stat, stat, list}[m.random.IntN(3)], at
	case what == create || what == openOrCreate:
		p.made = at
	case (what == mkdir || what == rmdir) && !m.oneIn(4), m.oneIn(30):
		at = place{Dir: m.dirs[0], Name: directoryNames[m.random.IntN(2)]}
	case what == list && at.Dir == m.dirs[0] && m.oneIn(2), m.oneIn(30):
		to = place{Dir: m.dirs[0], Name: directoryNames[m.random.IntN(2)]}
	}
	if what < stat {
		m.lately = [2]place{at, to}
	}
	m.begin(i, what, at, to)
}

func (m *medley) anyPlace() place {
	return place{Dir: m.dirs[[]int{0, 1, 1, 1, 2}[m.random.IntN(5)]], Name: m.names[m.random.IntN(len(m.names))]}
}

func (m *medley) begin(i int, what verb, at, to place) {
	p := &m.players[i]
	m.clock++
	p.busy, p.began, p.time, p.earliest = true, m.clock, m.now, m.changed[at.Dir.Inode]
	if what == list || what == statDirectory {
		at.Name = "."
	}
	n := m.Nodes[p.on]
	e := &nameCall{verb: what, at: at, to: to, path: *m.path(at.Name).in(at.Dir), other: *m.path(to.Name).in(to.Dir)}
	e.path.caller.TID = int32(i)
	nameCalls.Of(n)[i] = e
	n.Spawn(e)
	n.Drain()
}

// collect takes the answers of the calls that have returned.
func (m *medley) collect() {
	for i := range m.players {
		p := &m.players[i]
		e := nameCalls.Of(m.Nodes[p.on])[i]
		if !p.busy || !e.done {
			continue
		}
		m.clock++
		p.busy, nameCalls.Of(m.Nodes[p.on])[i] = false, nil
		for _, f := range e.facts() {
			m.history = append(m.history, porcupine.Operation{ClientId: i, Input: f, Call: p.began, Return: m.clock})
		}
		if e.err == nil && !m.ended {
			m.succeeded(p, e)
		}
	}
}

func (m *medley) succeeded(p *player, e *nameCall) {
	switch dir := e.at.Dir.Inode; e.verb {
	case statDirectory:
		if e.stat.Mtime != 0 && e.stat.Nlink > 0 && e.stat.Mtime < p.earliest { // else it has been removed
			m.t.Fatalf("directory %v last changed %d ns before a change to it began", dir, p.earliest-e.stat.Mtime)
		}
	case mkdir:
		if i := slices.Index(directoryNames, e.at.Name); i >= 0 {
			m.dirs[1+i] = Ref{e.at.Dir.Volume, e.file.Inode}
		}
		fallthrough
	case create, unlink, rmdir:
		m.changed[dir] = max(m.changed[dir], p.time)
	}
}

// rest begins no call until all have returned. A call that only a later one would set free is thus found out.
func (m *medley) rest() {
	for round := 0; ; round++ {
		for m.DeliverAny(m.random) {
			m.collect()
		}
		m.collect()
		i := slices.IndexFunc(m.players[:], func(p player) bool { return p.busy })
		if i < 0 {
			break
		} else if on := m.players[i].on; round == 100 {
			m.t.Fatalf("on kernel %d, this never returns: %v", on, nameCalls.Of(m.Nodes[on])[i])
		}
		m.pass(node.Millisecond)
	}
	m.auditLoans()
}

func (m *medley) end() {
	m.rest()
	for _, dir := range m.dirs {
		for _, name := range m.names {
			m.players[0].on = m.anyKernel()
			m.begin(0, stat, place{Dir: dir, Name: name}, place{})
			m.rest()
		}
	}
	if failure := checkHistory(m.first, m.history); failure != "" {
		m.t.Fatal(failure)
	}
	m.snapshot(m.anyKernel(), m.root)
	if m.root == "/job" {
		m.outliveJob()
	} else if m.empty(m.root); m.root == "/tmp/root" {
		m.must(0, m.path(m.root).removing(true))
	}
	m.checkReleased()
}

// outliveJob ends the job while calls are under way in its folder. Whatever they answer, they must return.
func (m *medley) outliveJob() {
	for i := range 200 {
		if m.step(); i == 100 {
			ReleaseJob(m.Nodes[0], m.job)
			m.Nodes[0].Drain()
			m.ended = true
		}
	}
	m.rest()
}

func (m *medley) empty(dir string) {
	for _, name := range m.list(m.anyKernel(), dir) {
		name = path.Join(dir, name)
		isDir := m.stat(m.anyKernel(), name).Mode&abi.S_IFMT == abi.S_IFDIR
		if isDir {
			m.empty(name)
		}
		m.must(m.anyKernel(), m.path(name).removing(isDir))
	}
}
