package job

import (
	"io"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

// inheritance gives a job the descriptors of message.Emulated, and keeps each open until its last offset is known.
type inheritance struct {
	next    int
	path    *fs.Path
	opened  *caps.Ticket
	ask     node.Ask
	kept    []keptDescriptor
	offsets map[int]int64 // as in Done
}

type keptDescriptor struct {
	message.Descriptor
	ticket caps.Ticket
}

// give leaves closed what cannot be opened: most are descriptors that a harness has only forgotten. Its only error is ErrWait.
func (in *inheritance) give(t *node.Task, all []message.Descriptor, p *proc.Program) error {
	for ; in.next < len(all); in.next++ {
		if err := in.giveOne(t, all[in.next], p); err == node.ErrWait {
			return err
		}
		in.path, in.opened, in.ask = nil, nil, node.Ask{}
	}
	return nil
}

func (in *inheritance) giveOne(t *node.Task, d message.Descriptor, p *proc.Program) error {
	if d.Path == "" {
		original, err := p.Files.LookupAny(t, d.Of)
		if err == nil {
			addCopy(t.Node, p.Files, original, d.Number)
		}
		return err
	}
	if in.path == nil {
		in.path = new(fs.NewPath(fs.Caller{Context: p.FS, PID: fs.Unborn, TID: fs.Unborn, Credentials: p.Credentials}, abi.AT_FDCWD, d.Path, 0))
	}
	if in.opened == nil {
		ticket, err := in.path.Open(t, d.Flags, 0)
		if err != nil {
			return err
		}
		in.opened = &ticket
	}
	if _, err := caps.DoCap[int64](t, &in.ask, in.opened.Cap, &caps.Seek{Offset: d.Offset}); err == node.ErrWait {
		return err
	}
	addCopy(t.Node, p.Files, in.opened.Cap, d.Number)
	in.kept = append(in.kept, keptDescriptor{d, *in.opened})
	return nil
}

// addCopy is for a file that this kernel has just opened.
func addCopy(n *node.Node, table *caps.Table, c caps.Cap, number int) {
	if d, _ := caps.Find(n, c); d != nil && number > 2 && number < caps.MaxDescriptors {
		table.Add(d.Share(), number)
	}
}

// end notes the offsets, and lets go of the files. Its only error is ErrWait.
func (in *inheritance) end(t *node.Task) error {
	for ; len(in.kept) > 0; in.kept, in.ask = in.kept[1:], (node.Ask{}) {
		k := in.kept[0]
		offset, err := caps.DoCap[int64](t, &in.ask, k.ticket.Cap, &caps.Seek{Whence: io.SeekCurrent})
		if err == node.ErrWait {
			return err
		} else if err == nil && offset != k.Offset {
			if in.offsets == nil {
				in.offsets = map[int]int64{}
			}
			in.offsets[k.Number] = offset
		}
		k.ticket.Drop(t.Node)
	}
	return nil
}
