package kernel_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/vm"
	"rookery/internal/machine"
	"rookery/internal/riscv"
)

// TestStories plays the races of migration in testdata on four whole kernels, with real threads and an
// audit between any two messages. Thread A starts on k0.
//
//	A starts B (a thread)   A forks B          A moves to k2       A pushes B to k2   (sched_setaffinity)
//	A maps                  A touches          A unmaps            (always the same page)
//	A exits                 A ends (its process)                   A kills B          A waits
//	k2 is full              wait 9 (seconds)   where is A
//	k2 fills 3 (MiB of its 8)                  A fills 3           (of private memory)
func TestStories(t *testing.T) {
	t.Parallel()
	puppet := compile(t, "testdata/puppet.S", "-nostdlib")
	nodetest.TellStories(t, func(t *testing.T) nodetest.Stage {
		s := newStage(t, puppet)
		check := func() error { return errors.Join(vm.Audit(s.Nodes), proc.Audit(s.Nodes)) }
		return nodetest.Stage{Chip: s.Chip, Play: s.play, Describe: describe, Check: check}
	})
}

const stageMemory = 8 << 20

type stage struct {
	*nodetest.Chip
	t       *testing.T
	kernels []*kernel.Kernel
	now     int64
	tids    map[string]proc.PID
	orders  map[proc.PID]*order
	exited  *message.Exited
}

// An order is a system call for a puppet to make.
type order struct {
	number uint64
	args   [4]uint64
	// mask is the argument that is an offset into the puppet's affinity masks, or 0.
	mask    int
	names   string // the thread that the call makes
	begun   bool
	outcome string
}

func newStage(t *testing.T, puppet *program) *stage {
	return stageJob(t, puppet, stageMemory, message.Start{Args: []string{"/guest"}})
}

func stageJob(t *testing.T, puppet *program, memory uint64, job message.Start) *stage {
	s := &stage{Chip: nodetest.New(0), t: t, now: node.Second, tids: map[string]proc.PID{}, orders: map[proc.PID]*order{}}
	config := node.Config{Image: puppet.image}
	for range 4 {
		config.Cores = append(config.Cores, node.Core{Type: "test", Hertz: 1e9, Memory: memory})
	}
	for id := range node.ID(4) {
		k := kernel.New(config, int(id), kernel.Host{Disk: &puppet.disk}, func(to machine.Peer, payload []byte) {
			if !to.IsClient() {
				s.Sender(id)(to, payload)
			} else if m, _ := codec.Decode(payload); m != nil {
				if exited, is := m.(message.Exited); is {
					s.exited = &exited
				}
			}
		})
		t.Cleanup(k.Close)
		k.Node().Stamp = func(args [4]uint64, _ uint64) { s.direct(k.Node(), args[0]) }
		s.kernels, s.Nodes = append(s.kernels, k), append(s.Nodes, k.Node())
	}
	s.Receive = func(link nodetest.Link, payload []byte) {
		s.run(link.To, machine.Input{From: machine.Peer(link.From), Payload: payload})
	}
	for range 3 { // a program starts in a kernel's fourth window at the earliest, and here none comes by itself
		s.pass(0)
	}
	s.run(0, machine.Input{From: machine.FirstClient, Payload: codec.Append(nil, job)})
	s.Settle()
	return s
}

// run gives a kernel an entry, and lets it run until all its threads wait.
func (s *stage) run(id node.ID, inputs ...machine.Input) {
	k := s.kernels[id]
	k.Apply(s.now, 0, 0, inputs)
	k.Run(k.Ticks() + 1<<30)
}

func (s *stage) pass(time int64) {
	s.now += time
	for _, n := range s.Nodes {
		s.run(n.ID)
	}
}

// direct takes the result of a puppet's last call, and gives it the next: an order, or else a nap.
func (s *stage) direct(n *node.Node, result uint64) {
	const firstArg, number, nap, masks = 18, 22, 24, 25 // its registers s2, s6, s8 and s9
	t := proc.Of(n).Current
	x, o := &t.Registers.X, s.orders[t.TID]
	if len(s.tids) == 0 {
		s.tids["A"] = t.TID
	}
	if o != nil && !o.begun {
		o.begun, x[number] = true, o.number
		copy(x[firstArg:], o.args[:])
		if o.mask != 0 {
			x[firstArg+o.mask] += x[masks]
		}
		return
	}
	if o != nil {
		delete(s.orders, t.TID)
		if o.outcome = fmt.Sprintf("ok, on k%d", n.ID); int64(result) < 0 {
			o.outcome = fmt.Sprintf("%v, on k%d", abi.Errno(-result), n.ID)
		} else if o.names != "" {
			s.tids[o.names] = proc.PID(result)
		}
	}
	x[number], x[firstArg], x[firstArg+1] = sysNanosleep, x[nap], 0
}

const (
	sysExit, sysExitGroup, sysNanosleep, sysSetAffinity, sysKill = 93, 94, 101, 122, 129
	sysMunmap, sysClone, sysMmap, sysWait4, sysGetrandom         = 215, 220, 222, 260, 278
)

func (s *stage) play(words []string) nodetest.Outcome {
	last := words[len(words)-1]
	switch {
	case words[0] == "wait":
		s.pass(int64(last[0]-'0') * node.Second)
		return nil
	case words[0] == "where":
		return func() string { return s.whereIs(s.tids[last]) }
	case words[1] == "fills":
		s.fill(words[0], uint64(last[0]-'0')<<20)
		return nil
	case last == "full":
		vm.Packed{Pieces: []vm.Piece{{Bytes: make([]byte, stageMemory/16*15)}}}.Unpack(s.Nodes[nodetest.Kernel(words[0])])
		return nil
	}
	o := s.orderFor(words)
	s.orders[s.tids[words[0]]] = o
	s.pass(2 * node.Millisecond) // which ends every nap
	if o.number == sysExit || o.number == sysExitGroup {
		return nil
	}
	return func() string { return o.outcome }
}

func (s *stage) orderFor(words []string) *order {
	const (
		page   = 0x4000_0000
		thread = abi.CLONE_VM | abi.CLONE_FS | abi.CLONE_FILES | abi.CLONE_SIGHAND | abi.CLONE_THREAD
		fixed  = abi.MAP_PRIVATE | abi.MAP_ANONYMOUS | abi.MAP_FIXED
	)
	last := words[len(words)-1]
	switch words[1] {
	case "starts":
		return &order{number: sysClone, args: [4]uint64{thread}, names: last}
	case "forks":
		return &order{number: sysClone, args: [4]uint64{uint64(abi.SIGCHLD)}, names: last}
	case "moves", "pushes": // "to" names no thread, and so stands for the caller
		return &order{number: sysSetAffinity, args: [4]uint64{uint64(s.tids[words[2]]), 8, 8 * uint64(nodetest.Kernel(last))}, mask: 2}
	case "maps":
		return &order{number: sysMmap, args: [4]uint64{page, vm.PageSize, abi.PROT_READ | abi.PROT_WRITE, fixed}}
	case "touches":
		return &order{number: sysGetrandom, args: [4]uint64{page, 8}}
	case "unmaps":
		return &order{number: sysMunmap, args: [4]uint64{page, vm.PageSize}}
	case "kills":
		return &order{number: sysKill, args: [4]uint64{uint64(s.tids[last]), uint64(abi.SIGKILL)}}
	case "waits":
		return &order{number: sysWait4, args: [4]uint64{1<<64 - 1}}
	case "exits":
		return &order{number: sysExit}
	case "ends":
		return &order{number: sysExitGroup}
	}
	s.t.Fatalf("%q is not a command", words)
	return nil
}

// fill gives memory to a file on a kernel, or to a process that has never left k0.
func (s *stage) fill(who string, size uint64) {
	if tid, isThread := s.tids[who]; isThread {
		const addr = 0x5000_0000
		space := proc.Of(s.Nodes[0]).Process(tid).Space
		space.Map(vm.Mapping{Start: addr, End: addr + size, Prot: riscv.Read | riscv.Write})
		space.Fill(addr, make([]byte, size))
	} else {
		vm.Packed{Pieces: []vm.Piece{{Bytes: make([]byte, size)}}}.Unpack(s.Nodes[nodetest.Kernel(who)])
	}
}

func (s *stage) whereIs(tid proc.PID) string {
	for _, n := range s.Nodes {
		for _, p := range proc.Of(n).Processes() {
			for _, t := range p.Threads() {
				if t.TID == tid {
					return fmt.Sprintf("on k%d, with its process's home on k%d", n.ID, p.Home)
				}
			}
		}
	}
	return "on no kernel"
}

// told are the messages that stories of migration show, by their types.
var told = map[string]string{
	"sched.seek": "have you room?", "sched.verdict": "a verdict", "sched.arrival": "a thread", "sched.SetAffinity": "set affinity",
	"proc.join": "may I run its threads?", "proc.membership": "you may", "proc.groupStateChanged": "the process is ending",
	"proc.threadEnded": "a thread has ended", "proc.dismiss": "forget the process", "proc.bury": "the process has ended",
	"proc.killByID": "a signal", "vm.recallRange": "recall the page",
}

func describe(body any) string {
	if errno, ok := body.(abi.Errno); ok {
		return errno.Error()
	}
	what, text := told[strings.TrimPrefix(fmt.Sprintf("%T", body), "*")], fmt.Sprintf("%+v", body)
	switch {
	case what == "a verdict" && strings.Contains(text, "Reservation:{Home:0 Serial:0}"):
		return "no room"
	case what == "a verdict":
		return "room is reserved"
	case what == "a thread" && !strings.Contains(text, "Whole:<nil>"):
		return "a thread, with its whole process"
	}
	return what
}
