package fs

import (
	"slices"
	"strconv"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

func init() { codec.Register((*device)(nil), (*zeroDevice)(nil), Entropy{}) }

// A Special is a FIFO or a terminal that is being opened.
type Special struct {
	// Stat is what fstat should say. Its Rdev tells terminals apart.
	Stat   abi.Stat
	Path   string
	Flags  uint32
	PID    int32
	Opener cred.Owner
	Name   FIFOName
	// Terminal is the one to open, or for /dev/ptmx the first of the devpts in which to make one.
	Terminal TerminalID
}

// OpenFIFO and OpenTerminal are set, in init, by the package that knows such files. Each makes the
// request that opens one, whose answer is a caps.Ticket. A FIFO's is served at its inode's home, and a
// terminal's on the caller's kernel.
var OpenFIFO, OpenTerminal func(Special) node.Request

// AskTerminal is set in the same way. Its request applies an Edit to /dev/pts/N, unless that is nil, and answers with its cred.File.
var AskTerminal func(n *node.Node, id TerminalID, e Edit) (node.ID, node.Request)

// askTerminal returns no request for a file of /dev that is no terminal.
func askTerminal(n *node.Node, file uint64, e Edit) (node.ID, node.Request) {
	id, is := terminalAt(file)
	if !is || AskTerminal == nil {
		return 0, nil
	}
	return AskTerminal(n, id, e)
}

// The devices' numbers, which are Linux's.
var (
	nullDevice    = abi.Device(1, 3)
	zerosDevice   = abi.Device(1, 5)
	fullDevice    = abi.Device(1, 7)
	randomDevice  = abi.Device(1, 8)
	urandomDevice = abi.Device(1, 9)

	// TTYDevice is /dev/tty, and PtmxDevice /dev/ptmx.
	TTYDevice  = abi.Device(5, 0)
	PtmxDevice = abi.Device(5, 2)
)

// PtsMajor is the major number of /dev/pts/N. Its minor number is N.
const PtsMajor = 136

type devFile struct {
	name   string
	mode   uint32
	device uint64
	target string
}

const character = abi.S_IFCHR | 0o666

// devFiles are numbered by their place. The terminals in /dev/pts come after them.
var devFiles = [...]devFile{
	{name: "", mode: abi.S_IFDIR | 0o755},
	ptsDirectory: {name: "pts", mode: abi.S_IFDIR | 0o755},
	{name: "null", mode: character, device: nullDevice},
	{name: "zero", mode: character, device: zerosDevice},
	{name: "full", mode: character, device: fullDevice},
	{name: "random", mode: character, device: randomDevice},
	{name: "urandom", mode: character, device: urandomDevice},
	{name: "tty", mode: character, device: TTYDevice},
	ptmxFile: {name: "ptmx", mode: character, device: PtmxDevice},
	{name: "fd", mode: abi.S_IFLNK | 0o777, target: "/proc/self/fd"},
	{name: "stdin", mode: abi.S_IFLNK | 0o777, target: "/proc/self/fd/0"},
	{name: "stdout", mode: abi.S_IFLNK | 0o777, target: "/proc/self/fd/1"},
	{name: "stderr", mode: abi.S_IFLNK | 0o777, target: "/proc/self/fd/2"},
}

const (
	ptsDirectory  = 1
	ptmxFile      = 8
	firstTerminal = uint64(len(devFiles))
)

// TerminalStat is what stat says of a new /dev/pts/N. ttyname wants fstat to say the same.
func TerminalStat(id TerminalID, owner uint32) abi.Stat {
	const ttyGroup = 5
	a := devices{}.Attributes(id.file().Inode.Serial)
	a.Links, a.UID, a.GID = 1, owner, ttyGroup
	return a.stat(id.file())
}

// MasterStat is the same for the ptmx that has made it.
func MasterStat(id TerminalID) abi.Stat {
	a := devices{}.Attributes(ptmxFile)
	a.Links = 1
	return a.stat(Ref{id.file().Volume, node.Name{Serial: ptmxFile}})
}

// devices is the Provider of /dev. Nobody knows all the terminals, so /dev/pts lists none of them, has
// a node for every number, and leaves it to open to tell.
type devices struct{}

func devEntry(file int) Entry {
	return Entry{Inode: node.Name{Serial: uint64(file)}, Type: devFiles[file].mode & abi.S_IFMT, Target: devFiles[file].target}
}

func (devices) Lookup(t *node.Task, q *Query, dir uint64, name string) (Entry, error) {
	if dir >= firstTerminal {
		names, err := listDevpts(t, q, dir)
		if i := slices.IndexFunc(names, func(l Listed) bool { return l.Name == name }); i >= 0 {
			return names[i].Entry, err
		}
		return Entry{}, err
	} else if dir != ptsDirectory {
		if i := slices.IndexFunc(devFiles[:], func(f devFile) bool { return f.name == name }); i > 0 {
			return devEntry(i), nil
		}
	} else if name == ".." {
		return Entry{Type: abi.S_IFDIR, Target: "pts"}, nil
	} else if name == "ptmx" {
		return devEntry(ptmxFile), nil
	} else if number, err := strconv.ParseUint(name, 10, 32); err == nil {
		return Entry{Inode: node.Name{Serial: firstTerminal + number}, Type: abi.S_IFCHR}, nil
	}
	return Entry{}, nil
}

func (devices) List(t *node.Task, q *Query, dir uint64) (names []Listed, _ error) {
	if dir >= firstTerminal {
		return listDevpts(t, q, dir)
	}
	for i := 1; dir != ptsDirectory && i < len(devFiles); i++ {
		names = append(names, Listed{Name: devFiles[i].name, Entry: devEntry(i)})
	}
	return names, nil
}

func (devices) Attributes(file uint64) Attributes {
	if id, is := terminalAt(file); is {
		return Attributes{Mode: abi.S_IFCHR | 0o620, Device: abi.Device(PtsMajor, id.Number())}
	} else if file >= firstTerminal {
		file = ptsDirectory
	}
	f := devFiles[file]
	return Attributes{Mode: f.mode, Device: f.device, Size: int64(len(f.target))}
}

func (devices) Owner(n *node.Node, file uint64) (node.ID, node.Request) {
	return askTerminal(n, file, nil)
}

func (d devices) Permit(t *node.Task, q *Query, file uint64, access uint32) (err error) {
	owner := cred.File{Mode: d.Attributes(file).Mode}
	if home, request := d.Owner(t.Node, file); request != nil {
		if owner, err = node.Do[cred.File](t, &q.Asks[0], home, request); err != nil {
			return err
		}
	}
	return q.Credentials.Permit(owner, access)
}

func (devices) Read(*node.Task, *Query, uint64) ([]byte, error) { return nil, abi.EINVAL }
func (devices) Write(*node.Task, *Query, uint64, []byte) error  { return abi.EINVAL }
func (devices) Link(*node.Task, *Query, uint64) (Link, error)   { return Link{}, abi.EINVAL }

// openSpecial opens a device, a FIFO or a socket's node.
func (p *Path) openSpecial(t *node.Task, flags uint32) (caps.Ticket, error) {
	n, s, m := t.Node, part.Of(t.Node), p.progress()
	if m.second.Begun() {
		return node.Do[caps.Ticket](t, &m.second, n.ID, nil)
	}
	if (p.found.Type == abi.S_IFCHR || p.found.Type == abi.S_IFBLK) && p.restricted(abi.MS_NODEV) {
		return caps.Ticket{}, abi.EACCES
	}
	a, err := s.attributesOf(t, &p.ask, p.found)
	if err != nil {
		return caps.Ticket{}, err
	}
	special := Special{a.stat(p.found.Ref), p.knownPath(n), flags, p.caller.PID, p.caller.Credentials.Owner(), FIFOName{handle{opened: p.opened()}}, p.terminal(a.Device)}
	switch major, _ := abi.SplitDevice(a.Device); {
	case p.found.Type == abi.S_IFIFO && OpenFIFO != nil:
		home, request := p.fifoRequest(n, special)
		return node.Do[caps.Ticket](t, &m.second, home, request)
	case p.found.Type != abi.S_IFCHR:
	case major == PtsMajor && p.found.Volume.Kind == Live: // whoever is given the folder owns the node, and the terminal may be another's
		return caps.Ticket{}, abi.EACCES
	case a.Device == zerosDevice:
		return p.ticket(n, &zeroDevice{device{p.held(n), a.Device}}, flags), nil
	case slices.Contains([]uint64{nullDevice, fullDevice, randomDevice, urandomDevice}, a.Device):
		return p.ticket(n, &device{p.held(n), a.Device}, flags), nil
	case (a.Device == TTYDevice || a.Device == PtmxDevice || major == PtsMajor) && OpenTerminal != nil:
		return node.Do[caps.Ticket](t, &m.second, n.ID, OpenTerminal(special))
	}
	return caps.Ticket{}, abi.ENXIO
}

// device is one of the devices that have no state.
type device struct {
	handle
	number uint64
}

func (d *device) Size(*node.Task, *caps.Call) (int64, error) { return 0, nil }
func (d *device) Endless()                                   {}

func (d *device) Close(t *node.Task, c *caps.Call) error {
	return d.closeHeld(t, c, closeEvent(writes(c.Flags)))
}

func (d *device) random() bool { return d.number == randomDevice || d.number == urandomDevice }

func (d *device) Read(t *node.Task, _ *caps.Call, size int) ([]byte, error) {
	if d.number == nullDevice {
		return nil, nil
	}
	s := part.Of(t.Node)
	s.buffer = slices.Grow(s.buffer[:0], size)[:size]
	if !d.random() {
		clear(s.buffer)
	} else if err := t.AwaitRandom(); err != nil {
		return nil, err
	} else {
		t.FillRandom(s.buffer)
	}
	return s.buffer[:size:size], nil
}

func (d *device) Write(_ *node.Task, _ *caps.Call, data []byte) (int, error) {
	if d.random() {
		return len(data), nil
	}
	return d.WriteUnseen(len(data))
}

// WriteUnseen implements caps.Blind.
func (d *device) WriteUnseen(size int) (int, error) {
	switch {
	case d.number == fullDevice:
		return 0, abi.ENOSPC
	case d.random() && size > 0:
		return 0, abi.EFAULT
	}
	return size, nil
}

// Entropy is the Operation of RNDGETENTCNT. Its answer is an int32.
type Entropy struct{}

// Apply implements caps.Operation.
func (Entropy) Apply(_ *node.Task, d *caps.Description) (any, error) {
	if file, ok := d.File().(*device); ok && file.random() {
		return int32(abi.EntropyBits), nil
	}
	return nil, abi.ENOTTY
}

// Inexhaustible reports whether a device's number is that of one which gives all that is asked, and loses nothing
// if that is thrown away.
func Inexhaustible(device uint64) bool {
	return slices.Contains([]uint64{zerosDevice, fullDevice, randomDevice, urandomDevice}, device)
}

// zeroDevice is the one device that can be mapped.
type zeroDevice struct{ device }

func (*zeroDevice) Map(*node.Task, *caps.Call) (vm.Source, error) { return vm.Source{}, nil }
