// Package terminal holds pseudo-terminals: the line discipline, and the terminal's half of job control.
//
// A terminal lives where /dev/ptmx was opened, and its number says where that is. It knows its session
// and its foreground group, and each call brings the caller's (caps.Caller), so that deciding who may
// read costs no message.
package terminal

import (
	"cmp"
	"maps"
	"slices"
	"strconv"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/ipc"
	"rookery/internal/kernel/node"
)

func init() {
	codec.Register(Open{}, Opened{}, editNode{}, list{}, NewMaster{})
	fs.ListTerminals = func(id fs.TerminalID) node.Request { return list{id.Devpts()} }
	fs.AskTerminal = func(n *node.Node, id fs.TerminalID, e fs.Edit) (node.ID, node.Request) {
		return id.Home(n), editNode{id, e}
	}
}

// state is this package's part of a kernel: the terminals whose master is open. One stays named while its session has a leader.
type state struct {
	numbered map[fs.TerminalID]*terminal
	named    map[node.Name]*terminal
}

var part = node.NewPart(func(*node.Node) *state {
	return &state{map[fs.TerminalID]*terminal{}, map[node.Name]*terminal{}}
})

// Leftovers is zero on a kernel that is home to no terminal.
func Leftovers(n *node.Node) int { return len(part.Of(n).numbered) + len(part.Of(n).named) }

const (
	// maxTerminals is the most on one kernel, and each needs memoryPerTerminal of the core's.
	maxTerminals, memoryPerTerminal = 1024, 1 << 20
	// queueSize is how much input or output may wait before its writer does.
	queueSize = 64 << 10
)

type terminal struct {
	name     node.Name // for one session: see disown
	id       fs.TerminalID
	stat     abi.Stat // of the slave
	modes    abi.Termios
	size     abi.Winsize
	activity ipc.Activity

	locked      bool // the slave cannot be opened yet
	slaves      int
	slaveLocks  fs.StreamLocks
	slaveClosed bool                         // it has been open, and is not now
	hungUp      bool                         // the master is closed
	exclusive   struct{ master, slave bool } // by TIOCEXCL
	packets     packetMode

	session, foreground int32 // zero if it is no session's
	// lent says that it is a job's, and stands for the user's own. There the shell leads the session and outlives the job. So the
	// end of the job's first process does not hang its own group up, and a process that outlives the job does not fail for writing to it.
	lent   bool
	screen Screen // or nil
	// jobControl says that a process has ever chosen its foreground, as an interactive shell does.
	jobControl bool
	// leaderless is the session of a lent terminal, once its leader has ended. It still finds the terminal as /dev/tty.
	leaderless int32

	input   ipc.Buffer // ready to be read
	lines   []line     // into which input is cut, in canonical mode
	editing []byte     // the line that is being typed
	literal bool       // the next key has no special meaning
	erasing bool       // erased keys are being shown, for ECHOPRT
	output  ipc.Buffer
	// column is where the cursor is, and lineColumn where the line that is being typed begins.
	column, lineColumn int
	stopped            bool // by VSTOP or TCOOFF
	suspended          bool // by TCOOFF
	// held is what has been echoed since it was stopped, and the other two are the columns of that moment.
	held                       []byte
	stopColumn, stopLineColumn int
}

func control(key byte) byte { return key ^ 0x40 }

var defaultModes = abi.Termios{
	Input:   abi.ICRNL | abi.IXON,
	Output:  abi.OPOST | abi.ONLCR,
	Control: abi.B38400 | abi.CS8 | abi.CREAD,
	Local:   abi.ISIG | abi.ICANON | abi.ECHO | abi.ECHOE | abi.ECHOK | abi.ECHOCTL | abi.ECHOKE | abi.IEXTEN,
	Keys: [...]uint8{
		abi.VINTR: control('C'), abi.VQUIT: control('\\'), abi.VERASE: control('?'), abi.VKILL: control('U'),
		abi.VEOF: control('D'), abi.VMIN: 1, abi.VSTART: control('Q'), abi.VSTOP: control('S'),
		abi.VSUSP: control('Z'), abi.VREPRINT: control('R'), abi.VDISCARD: control('O'),
		abi.VWERASE: control('W'), abi.VLNEXT: control('V'), 18: 0,
	},
}

func newTerminal(n *node.Node, devpts fs.TerminalID, owner uint32) (*terminal, error) {
	s := part.Of(n)
	if len(s.numbered) >= min(maxTerminals, int(n.Self().Memory/memoryPerTerminal)) {
		return nil, abi.ENOSPC
	}
	tty, step := &terminal{name: n.NewName(), id: devpts, modes: defaultModes}, fs.TerminalID(1)
	if devpts == 0 {
		tty.id, step = fs.TerminalID(n.ID), fs.TerminalID(n.Kernels())
	}
	for s.numbered[tty.id] != nil {
		tty.id += step
	}
	tty.stat = fs.TerminalStat(tty.id, owner)
	s.numbered[tty.id], s.named[tty.name] = tty, tty
	return tty, nil
}

func (tty *terminal) openMaster(n *node.Node, flags uint32) caps.Ticket {
	return caps.NewRoot(n, &master{tty: tty}, flags, "/dev/ptmx")
}

func (tty *terminal) openSlave(n *node.Node, flags uint32) caps.Ticket {
	if tty.lent && tty.slaveClosed { // see IsIdle
		tty.activity.Changed()
	}
	tty.slaves, tty.slaveClosed = tty.slaves+1, false
	return caps.NewRoot(n, &slave{tty}, flags, "/dev/pts/"+strconv.Itoa(int(tty.id.Number())))
}

// NewMaster is the Request that opens /dev/ptmx. Its answer is a caps.Ticket.
type NewMaster struct {
	Devpts       fs.TerminalID
	Flags, Owner uint32
}

// Serve implements node.Request.
func (r NewMaster) Serve(t *node.Task) (any, error) {
	if home := r.Devpts.Home(t.Node); r.Devpts != 0 && home != t.Node.ID {
		return nil, t.Forward(home)
	}
	tty, err := newTerminal(t.Node, r.Devpts, r.Owner)
	if err != nil {
		return nil, err
	}
	tty.locked = true
	return tty.openMaster(t.Node, r.Flags), nil
}

// list is the request of fs.ListTerminals.
type list struct{ Devpts fs.TerminalID }

func (r list) Serve(t *node.Task) (any, error) {
	all := slices.Sorted(maps.Keys(part.Of(t.Node).numbered))
	return slices.DeleteFunc(all, func(id fs.TerminalID) bool { return id.Devpts() != r.Devpts }), nil
}

// A Pair is a terminal that the kernel has made for a job.
type Pair struct {
	Name          node.Name
	Master, Slave caps.Ticket
}

// A Screen reads the master of a Pair.
type Screen interface {
	// BeforeShow returns nil if a guest may write to the slave in this step, and otherwise ErrWait.
	BeforeShow(t *node.Task) error
}

// NewPair makes a terminal on n. modes may be nil. Kernel code uses the master through caps.DoCap, with caps.Read,
// caps.Write and Control.
func NewPair(n *node.Node, size abi.Winsize, modes *abi.Termios, owner uint32, screen Screen) (Pair, error) {
	tty, err := newTerminal(n, 0, owner)
	if err != nil {
		return Pair{}, err
	}
	if tty.size, tty.lent, tty.screen = size, true, screen; modes != nil {
		tty.modes = *modes
	}
	return Pair{tty.name, tty.openMaster(n, abi.O_RDWR), tty.openSlave(n, abi.O_RDWR)}, nil
}

// IsIdle reports whether nobody has a Pair's slave open, and all its output has been read. If so, t is woken when that changes.
func IsIdle(t *node.Task, pairsMaster caps.Cap) bool {
	d, err := caps.Find(t.Node, pairsMaster)
	if err != nil {
		return false
	}
	tty := d.File().(*master).tty
	idle := tty.slaveClosed && tty.output.Len() == 0
	if idle {
		tty.activity.Report(t, 0)
	}
	return idle
}

// HadJobControl reports whether a process has ever chosen the foreground of a Pair that is homed on n.
func HadJobControl(n *node.Node, pairsMaster caps.Cap) bool {
	d, err := caps.Find(n, pairsMaster)
	return err == nil && d.File().(*master).tty.jobControl
}

// Assign gives a terminal that is homed on n to a new session, and a group of that.
func Assign(n *node.Node, name node.Name, session, foreground int32) {
	if tty := part.Of(n).named[name]; tty != nil {
		tty.session, tty.foreground = session, foreground
	}
}

// editNode is the request of fs.AskTerminal.
type editNode struct {
	ID   fs.TerminalID
	Edit fs.Edit
}

func (r editNode) Serve(t *node.Task) (_ any, err error) {
	tty := part.Of(t.Node).numbered[r.ID]
	if tty == nil {
		return nil, abi.ENOENT
	} else if r.Edit != nil {
		err = fs.EditUnnamed(t, &tty.stat, r.Edit)
	}
	return cred.FileOf(&tty.stat), err
}

// Open is the Request that opens a slave, at its home. Its answer is Opened.
type Open struct {
	// Name is the session's terminal, for /dev/tty. If it is zero, ID counts.
	Name    node.Name
	ID      fs.TerminalID
	Flags   uint32
	Session int32
	// Adopt says that the caller leads a session that has no terminal, and wants one.
	Adopt bool
	// Privileged says that TIOCEXCL does not keep the caller out.
	Privileged bool
}

// Opened is a slave that has been opened.
type Opened struct {
	Ticket caps.Ticket
	// Adopted is the terminal's name, if it has become the session's.
	Adopted node.Name
}

// Serve implements node.Request.
func (o Open) Serve(t *node.Task) (any, error) {
	s := part.Of(t.Node)
	if o.Name != (node.Name{}) {
		if tty := s.named[o.Name]; tty != nil && cmp.Or(tty.session, tty.leaderless) == o.Session && !tty.hungUp {
			return Opened{Ticket: tty.openSlave(t.Node, o.Flags)}, nil
		}
		return nil, abi.ENXIO
	}
	if tty := s.numbered[o.ID]; tty != nil {
		return o.open(t.Node, tty)
	}
	return nil, abi.ENOENT
}

func (o Open) open(n *node.Node, tty *terminal) (any, error) {
	if tty.locked {
		return nil, abi.EIO
	} else if tty.exclusive.slave && !o.Privileged {
		return nil, abi.EBUSY
	}
	opened := Opened{Ticket: tty.openSlave(n, o.Flags)}
	if o.Adopt && tty.session == 0 && opened.Ticket.Cap.Rights.Has(caps.MayRead) {
		if tty.leaderless != 0 {
			tty.disown(n)
		}
		Assign(n, tty.name, o.Session, o.Session)
		opened.Adopted = tty.name
	}
	return opened, nil
}

// Apply makes Open the Operation of TIOCGPTPEER.
func (o Open) Apply(t *node.Task, d *caps.Description) (any, error) {
	m, ok := d.File().(*master)
	switch _, onSlave := d.File().(*slave); {
	case onSlave:
		return nil, abi.EIO
	case !ok:
		return nil, abi.ENOTTY
	case !d.Cap.Rights.Has(caps.MayRead | caps.MayWrite), d.Cap.Derived: // a new root would outlive a revoke
		return nil, abi.EPERM
	}
	return o.open(t.Node, m.tty)
}
