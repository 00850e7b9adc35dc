package fs

import (
	"strconv"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// A devpts that a guest mounts is a directory of the Provider of /dev, in a volume of its own. All its terminals are homed where it was
// mounted. So they are numbered from 0, and it lists just those that exist. It has no other state.

func init() { codec.Register([]TerminalID(nil)) }

// A TerminalID names a terminal across the chip. In the chip's own /dev/pts it is the number. In another devpts, that is in the
// lowest bits, beneath the volume's Number and its Anchor plus one.
type TerminalID uint64

const (
	// wholeDevpts is in the place of the number, in the TerminalID that stands for the directory.
	wholeDevpts       = 1<<devptsNumberShift - 1
	devptsNumberShift = 11
	devptsAnchorShift = 43
)

// ListTerminals is set like OpenTerminal. Its request answers with the []TerminalID of those in the same devpts as one.
var ListTerminals func(TerminalID) node.Request

// devptsOf returns the first TerminalID of a volume of devices.
func devptsOf(v Volume) TerminalID {
	if v.Kind != Dev || v.Number == 0 {
		return 0
	}
	return (TerminalID(v.Anchor)+1)<<devptsAnchorShift | TerminalID(v.Number)<<devptsNumberShift
}

// Devpts returns the first of the same devpts, which is 0 for the chip's own.
func (id TerminalID) Devpts() TerminalID {
	if id>>devptsAnchorShift == 0 {
		return 0
	}
	return id &^ wholeDevpts
}

// Number is the N of its /dev/pts/N.
func (id TerminalID) Number() uint32 { return uint32(id - id.Devpts()) }

// Home is where the terminal lives, if there is one.
func (id TerminalID) Home(n *node.Node) node.ID {
	if id.Devpts() == 0 {
		return node.ID(id % TerminalID(n.Kernels()))
	}
	return id.file().Volume.Anchor
}

func (id TerminalID) file() Ref {
	file := Ref{Volume{Kind: Dev}, node.Name{Serial: firstTerminal + uint64(id)}}
	if id.Devpts() != 0 {
		file.Volume.Anchor, file.Volume.Number = node.ID(id>>devptsAnchorShift-1), uint32(id>>devptsNumberShift)
	}
	return file
}

// terminalAt returns the TerminalID of a file of /dev, and whether that is a terminal's.
func terminalAt(file uint64) (_ TerminalID, is bool) {
	id := TerminalID(file - firstTerminal)
	return id, file >= firstTerminal && (id.Devpts() == 0 || id.Number() != wholeDevpts)
}

func listDevpts(t *node.Task, q *Query, dir uint64) ([]Listed, error) {
	whole, _ := terminalAt(dir)
	ids, err := node.Do[[]TerminalID](t, &q.Asks[0], whole.Home(t.Node), ListTerminals(whole))
	names := []Listed{{Name: "ptmx", Entry: devEntry(ptmxFile)}}
	for _, id := range ids {
		names = append(names, Listed{Name: strconv.Itoa(int(id.Number())), Entry: Entry{Inode: id.file().Inode, Type: abi.S_IFCHR}})
	}
	return names, err
}

// terminal returns the Terminal of a Special, for the device that was found. /dev/ptmx goes by the devpts beside it.
func (p *Path) terminal(device uint64) TerminalID {
	in := p.found.Volume
	if device != PtmxDevice {
		_, number := abi.SplitDevice(device)
		return devptsOf(in) + TerminalID(number)
	}
	if p.mounts != nil && in == (Volume{Kind: Dev}) {
		beside := p.mounts.found
		beside.Inode.Serial = ptsDirectory
		beside.descend()
		in = beside.Volume
	}
	return devptsOf(in)
}
