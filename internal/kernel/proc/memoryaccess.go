package proc

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

func init() { codec.Register((*AccessMemory)(nil)) }

// AccessMemory reads Size bytes of a running process's memory, or writes Data if there is any. It stops at the first
// bad address, and answers with the bytes that it has moved. Serve it on any kernel.
type AccessMemory struct {
	PID PID
	// Job must be the process's: no job looks into another.
	Job node.Name
	// Execs, unless it is 0, must still be that of the process's Attributes, or the addresses would be those of another program.
	Execs      uint64
	Addr, Size uint64
	Data       []byte
	// By must be allowed to inspect the process, which may have gained privileges since /proc/PID/mem was opened.
	By *cred.Credentials
	// Gently says that it heeds the memory's protection.
	Gently bool

	lookup  lookup
	process *Process // anchored while this is set
	space   node.Name
	page    *vm.Intrusion
	moved   []byte
}

// Serve implements node.Request.
func (r *AccessMemory) Serve(t *node.Task) (any, error) {
	if r.process == nil {
		p, err := r.lookup.find(t, &r.PID)
		switch {
		case err != nil:
			return nil, err
		case len(p.tids) == 0, r.Execs != 0 && r.Execs != p.attributes.Execs:
			return nil, abi.ESRCH
		case p.Job != r.Job || !p.attributes.MayBeInspectedBy(r.By):
			return nil, abi.EACCES
		}
		r.process, r.space = p, p.Space.Name()
		p.anchors++
	}
	if r.move(t) == node.ErrWait {
		return nil, node.ErrWait
	}
	r.process.anchors--
	r.process.changed.WakeAll()
	return r.moved, nil
}

func (r *AccessMemory) move(t *node.Task) error {
	for done := uint64(len(r.moved)); done < r.Size; done = uint64(len(r.moved)) {
		if r.page == nil {
			space, addr := r.process.Space, r.Addr+done
			if space.Name() != r.space || len(r.process.tids) == 0 || addr >= vm.Top {
				return abi.EFAULT
			}
			if err := space.Thaw(t); err != nil {
				return err
			}
			size := min(r.Size-done, vm.PageSize-addr%vm.PageSize)
			var data []byte
			if len(r.Data) > 0 {
				data = r.Data[done:][:size]
			}
			r.page = vm.Intrude(space, t, addr, size, data)
			r.page.Gently = r.Gently
		}
		data, err := r.page.Step()
		if err != nil {
			return err
		}
		t.Node.Charge(len(data))
		r.moved, r.page = append(r.moved, data...), nil
	}
	return nil
}
