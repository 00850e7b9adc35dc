package fs

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
	"rookery/internal/kernel/vm"
	"rookery/internal/machine"
)

// A liveChip is a chip with a fakeHost. Kernel 1 is the gateway.
type liveChip struct {
	*chip
	random   *rand.Rand
	host     *fakeHost
	servers  []*fakeServer
	mounts   []Volume
	lastPeer machine.Peer
	saved    []checkpoint
	// fault, if it is set, is called between any two messages.
	fault func()
	// restartsOthers has try save and load another kernel than the caller's between any two messages.
	restartsOthers bool
	// paused stops all servers.
	paused bool
	// sweeps, unless it is 0, has the gateway give up all that it can after one in so many messages.
	sweeps int
	// unsynced has the files of which the host's disk lacked a change after the last message.
	unsynced map[node.Name]hostFile
}

const testGateway = 1

// newLiveChip makes the host's directories.
func newLiveChip(t testing.TB, random *rand.Rand, dirs ...string) *liveChip {
	c := &liveChip{chip: newChip(t, 3, nil, nil), random: random, lastPeer: machine.FirstClient, saved: make([]checkpoint, 3)}
	c.host = &fakeHost{disk: c.disk, date: func() int64 { return max(c.Nodes[0].Date(), c.Nodes[1].Date(), c.Nodes[2].Date()) }}
	c.host.root = c.host.newFile(abi.S_IFDIR | 0o755)
	c.host.root.links = 1
	for _, dir := range dirs {
		c.host.put(dir, c.host.newFile(abi.S_IFDIR|0o755))
	}
	for _, n := range c.Nodes {
		toKernel := n.Send
		n.Send = func(to machine.Peer, payload []byte) {
			if !to.IsClient() {
				toKernel(to, payload)
			}
			for _, s := range c.servers {
				if to.IsClient() && s.peer == to {
					m, _ := codec.Decode(bytes.Clone(payload))
					s.inbox = append(s.inbox, m)
				}
			}
		}
	}
	var root []string
	for _, point := range append([]string{"a", "b"}, FixedMountPoints...) {
		root = append(root, point+"/hidden")
	}
	c.job = MountRoot(c.Nodes[0], c.job, c.tree(root), "var", false)
	return c
}

func (c *liveChip) serve(top string) *fakeServer {
	s := &fakeServer{
		host: c.host, top: top, folder: foldermsg.Folder{Account: testGateway, Top: c.host.find(top).state().ID},
		results: map[uint64]foldermsg.Result{}, files: map[foldermsg.Handle]*fakeFile{}, left: map[foldermsg.Handle]foldermsg.State{},
	}
	c.servers = append(c.servers, s)
	c.attach(s)
	return s
}

func (c *liveChip) fromServer(peer machine.Peer, m any) {
	ReceiveFromServer(c.Nodes[testGateway], peer, m)
	c.Nodes[testGateway].Drain()
}

func (c *liveChip) attach(s *fakeServer) {
	c.lastPeer++
	if s.peer, s.told = c.lastPeer, (map[*fakeFile]map[string]foldermsg.Stat{}); !s.keepsLocks {
		s.flocks = map[*fakeFile]int16{}
	}
	s.retained = map[foldermsg.Handle]*fakeFile{}
	c.fromServer(s.peer, foldermsg.Serve{Folder: s.folder, Privileged: true})
}

// kill loses all that is on its way to or from a server.
func (c *liveChip) kill(s *fakeServer) {
	peer := s.peer
	s.peer, s.inbox, s.outbox = 0, nil, nil
	c.fromServer(peer, nil)
}

// stepAny delivers one message, if there is any.
func (c *liveChip) stepAny() bool {
	if c.fault != nil {
		c.fault()
	}
	if c.sweeps > 0 && c.random.IntN(c.sweeps) == 0 {
		c.sweep()
	}
	defer c.auditGateway()
	for _, i := range c.random.Perm(2*len(c.servers) + 2) {
		if i >= 2*len(c.servers) {
			if c.DeliverAny(c.random) {
				return true
			}
		} else if s := c.servers[i/2]; i%2 == 0 && len(s.inbox) > 0 && !c.paused {
			s.step()
			return true
		} else if i%2 == 1 && len(s.outbox) > 0 {
			m := s.outbox[0]
			s.outbox = s.outbox[1:]
			c.fromServer(s.peer, m)
			return true
		}
	}
	return false
}

// finishes reports whether a call returns within some seconds.
func (c *liveChip) finishes(call *nodetest.Call) bool {
	for steps, waits := 0, 0; !call.Done && waits < 100 && steps < 100_000; steps++ {
		if id := node.ID(c.random.IntN(len(c.Nodes))); c.restartsOthers && id != call.Task.Node.ID {
			c.restart(id)
		}
		if !c.stepAny() {
			c.pass(50 * node.Millisecond)
			waits++
		}
	}
	return call.Done
}

func (c *liveChip) try(on node.ID, a action) (any, error) {
	c.t.Helper()
	call := c.Start(on, a)
	if !c.finishes(call) {
		c.t.Fatal("a call never returned")
	}
	return call.Answer, call.Err
}

func (c *liveChip) must(on node.ID, a action) any {
	c.t.Helper()
	answer, err := c.try(on, a)
	if err != nil {
		c.t.Fatal(err)
	}
	return answer
}

func (c *liveChip) rest() {
	for range 3 {
		for c.stepAny() {
		}
		c.pass(node.Second)
	}
}

// restart saves a kernel on which no call is being made, and goes on from what was saved.
func (c *liveChip) restart(id node.ID) {
	c.saved[id].save(c.Nodes[id])
	c.Nodes[id] = c.saved[id].load(c.t, c.Nodes[id].Host)
}

// mount does what the start of a job does.
func (c *liveChip) mount(s *fakeServer, at string, readOnly bool) Volume {
	c.t.Helper()
	round, mounting := new(node.Round), new(Mounting)
	v := c.must(0, step(func(t *node.Task) (Volume, error) {
		return MountFolder(t, round, s.folder, foldermsg.Terms{}, s.top, "", readOnly, cred.Owner{})
	})).(Volume)
	c.must(0, func(t *node.Task, _ *node.Ask) (any, error) {
		return nil, mounting.Step(t, c.job, at, func() Volume { return v })
	})
	c.mounts = append(c.mounts, v)
	return v
}

func syncing(volumes []Volume, depth Depth) action {
	round := new(node.Round)
	return step(func(t *node.Task) (FolderReport, error) { return SyncFolders(t, round, volumes, depth) })
}

func (c *liveChip) sync(depth Depth) FolderReport {
	c.t.Helper()
	return c.must(0, syncing(c.mounts, depth)).(FolderReport)
}

func (c *liveChip) check() {
	c.t.Helper()
	c.must(0, checking(c.mounts...))
}

// closing opens a file, applies op, and waits for the close.
func (p *Path) closing(flags uint32, op caps.Operation) action {
	var file caps.Ticket
	var closing *caps.Closing
	var answer any
	var failure error
	return func(t *node.Task, ask *node.Ask) (_ any, err error) {
		if file.Cap == (caps.Cap{}) {
			if file, err = p.Open(t, flags, 0o666); err != nil {
				return nil, err
			}
		}
		if closing == nil {
			if answer, failure = using(file, op)(t, ask); failure == node.ErrWait {
				return nil, failure
			}
			closing = new(caps.Closing)
			closing.Add(t.Node, file)
		}
		return answer, cmp.Or(closing.Wait(t), failure)
	}
}

func (c *liveChip) write(on node.ID, name string, flags uint32, text string) {
	c.t.Helper()
	c.must(on, c.path(name).closing(abi.O_WRONLY|abi.O_CREAT|flags, &caps.Write{Bytes: []byte(text)}))
}

// dump describes all that is beneath a directory, as a kernel sees it.
func (c *liveChip) dump(on node.ID, dir string) (lines []string) {
	c.t.Helper()
	records := c.must(on, c.path(dir).closing(abi.O_RDONLY, &List{Size: 1 << 16})).([]byte)
	for _, name := range slices.Sorted(slices.Values(namesIn(records)[2:])) {
		stat, text := c.must(on, step(c.path(dir+"/"+name).Stat)).(abi.Stat), any("")
		if stat.Mode&abi.S_IFMT == abi.S_IFREG {
			text = fmt.Sprint(stat.Nlink, stat.Size, c.must(on, c.path(dir+"/"+name).reading()))
		} else if stat.Mode&abi.S_IFMT == abi.S_IFDIR {
			text = c.dump(on, dir+"/"+name)
		}
		lines = append(lines, fmt.Sprintf("%s %o %s", name, stat.Mode, text))
	}
	return lines
}

func (f *fakeFile) dump() (lines []string) {
	for _, name := range slices.Sorted(maps.Keys(f.names)) {
		child, text := f.names[name], any("")
		if child.mode&abi.S_IFMT == abi.S_IFREG {
			text = fmt.Sprint(child.links, len(child.data), string(child.data))
		} else if child.names != nil {
			text = child.dump()
		}
		lines = append(lines, fmt.Sprintf("%s %o %s", name, child.mode, text))
	}
	return lines
}

// end unmounts the folders, and checks that nothing is left once their servers have gone.
func (c *liveChip) end() {
	c.t.Helper()
	c.fault, c.sweeps = nil, 0
	for _, v := range c.mounts {
		UnmountFolder(c.Nodes[0], v)
	}
	ReleaseJob(c.Nodes[0], c.job)
	c.Nodes[0].Drain()
	for _, i := range c.random.Perm(len(c.servers)) {
		c.rest()
		c.kill(c.servers[i])
	}
	c.rest()
	for _, n := range c.Nodes {
		if left := Leftovers(n); left != 0 || vm.Of(n).Kept() != 0 {
			c.t.Errorf("kernel %d is left with %d things, %d of them of folders, and %d bytes", n.ID, left, folderLeftovers(n), vm.Of(n).Kept())
		}
	}
}
