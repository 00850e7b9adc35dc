package job

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
)

// A description that the job has shared with a program of the host's costs a round trip for each call. One that is much used comes back to the chip.
//
// Invariant: it does so only on the client's word that no other process has it, given while its offset was held and no program was about to start.

func init() { codec.Register((*returning)(nil), (*takeBack)(nil)) }

// countCall follows a read, a write or a seek. It asks each time that their number since the last program has doubled.
func (d *hostDescription) countCall(n *node.Node) {
	if d.calls++; d.job == nil && d.calls >= message.CallsPerLook && d.calls&(d.calls-1) == 0 {
		n.Spawn(&returning{of: d.shared})
	}
}

type returning struct {
	of  caps.Cap
	ask node.Ask
}

func (r *returning) Serve(t *node.Task) (any, error) {
	if _, err := caps.DoCap[any](t, &r.ask, r.of, new(takeBack)); err == node.ErrWait {
		return nil, err
	}
	return nil, nil
}

// takeBack is the Operation that ends the sharing if it can.
type takeBack struct {
	asking, closing caps.Call
	ended           *hostDescription
}

func (b *takeBack) Apply(t *node.Task, d *caps.Description) (any, error) {
	if b.ended == nil {
		if d.LockOffset(t) != nil {
			return nil, node.ErrWait
		}
		if host, is := fs.HostDescriptionOf(d).(*hostDescription); is {
			r, err := host.call(t, &b.asking, message.DescriptorCall{Kind: message.AloneCall})
			if err == node.ErrWait {
				return nil, err
			} else if err == nil && fs.StopSharing(d, r.Offset) {
				b.ended = host
			}
		}
		if d.Position.Unlock(t); b.ended == nil {
			return nil, abi.EBUSY
		}
	}
	return nil, b.ended.Close(t, &b.closing)
}

// isStarting reports whether a program may have been promised a description that it does not have yet.
func (in *inheritance) isStarting() bool {
	return slices.ContainsFunc(in.programs, func(r *RunOnHost) bool { return !r.begun })
}
