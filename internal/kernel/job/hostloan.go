package job

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/ipc"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
)

// Nothing tells that a program of the host's is about to read a pipe, so bytes must be there before it does. They are only lent.
//
// Invariant: while a file's next bytes are in a program's pipe, they count as unread, and no other reader is served. One that comes
// has the loan ended: the client empties the pipe, and only what had left it is taken from the file.

func init() { codec.Register((*lend)(nil), (*offer)(nil), loan{}) }

// lend is the Operation that waits for bytes, and lends them. It answers with a loan.
type lend struct {
	To   offer // with no bytes yet
	Size int
	By   *cred.Credentials

	call  caps.Call
	data  []byte
	round node.Round
}

// A loan of no bytes is the end of the file.
type loan struct{ Lent, Taken int }

// sourceOf returns nil for a file that is no stream, or can take nothing back.
func sourceOf(d *caps.Description) ipc.Source {
	if terminal, is := d.File().(interface{ Typed() ipc.Source }); is {
		return terminal.Typed()
	}
	if _, peeks := d.File().(ipc.Peeker); peeks { // a loan would never take its bytes
		return nil
	}
	source, _ := d.File().(ipc.Source)
	return source
}

func (l *lend) Apply(t *node.Task, d *caps.Description) (any, error) {
	source := sourceOf(d)
	if l.data == nil {
		if err := l.take(t, d, source); err != nil || l.data == nil {
			if err != node.ErrWait {
				d.Position.Unlock(t)
			}
			return loan{}, err
		}
		to := l.To
		to.Bytes = slices.Clone(l.data)
		l.round.Ask(t, to.Job.Home, &to)
	}
	if l.round.Wait() != nil {
		if d.Watch(t); t.Interrupted() || d.Position.Waiting() > 0 || source != nil && source.Activity().Wanted(t) {
			l.round.Interrupt(t)
		}
		return nil, node.ErrWait
	}
	answer, err := l.round.Answer(0)
	taken, _ := answer.(int)
	if source == nil {
		d.Offset += int64(taken)
		d.Position.Unlock(t)
	} else {
		if taken < len(l.data) {
			source.Rewind(t.Node, l.data[taken:])
		}
		source.Activity().Release()
		source.MadeRoom(t.Node)
	}
	return loan{Lent: len(l.data), Taken: taken}, err
}

// take leaves data nil at the end. It holds a stream's bytes, or else the description's offset.
func (l *lend) take(t *node.Task, d *caps.Description, source ipc.Source) error {
	if source == nil && d.LockOffset(t) != nil {
		return node.ErrWait
	}
	l.call.Flags, l.call.Offset, l.call.Tentative, l.call.Caller.Credentials = d.Flags&^abi.O_NONBLOCK, d.Offset, caps.Copied, l.By
	data, err := d.File().Read(t, &l.call, l.Size)
	if len(data) == 0 {
		return err
	}
	if l.data = slices.Clone(data); source != nil {
		source.Activity().Lend(len(data))
	}
	return nil
}

// An offer puts bytes in a program's pipe until some have been read, or it is interrupted. It answers with how many. Serve it at the anchor.
type offer struct {
	Job     node.Name
	Program uint64
	Number  int
	Bytes   []byte
	call    *hostCall
}

func (o *offer) Serve(t *node.Task) (any, error) {
	if o.call == nil {
		j := part.Of(t.Node).named[o.Job]
		if j == nil {
			return nil, abi.EPIPE
		}
		o.call = j.callHost(t.Node, message.DescriptorCall{Kind: message.WriteCall, Program: o.Program, Descriptor: o.Number, Bytes: o.Bytes})
	}
	if err := o.call.awaitOrCancel(t); err == node.ErrWait {
		return nil, err
	} else if err != nil {
		return nil, abi.EPIPE
	}
	return min(max(o.call.result.Count, 0), len(o.Bytes)), nil
}
