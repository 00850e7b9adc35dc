package fs

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

func init() { codec.Register(measure{}, usage{}) }

// usage is what the writable volumes take of one kernel. They all share its memory, with each other and with processes.
type usage struct {
	Used, Spare        uint64 // bytes
	Inodes, MostInodes uint64
}

type measure struct{}

func (measure) Serve(t *node.Task) (any, error) {
	n := t.Node
	return usage{vm.Of(n).FileBytes(), vm.Spare(n), uint64(part.Of(n).inodes.Len()), uint64(capacity(n))}, nil
}

// addUsage fills in the counts of a writable volume. Any kernel may hold its files, so all are asked.
func addUsage(t *node.Task, round *node.Round, st *abi.Statfs) error {
	if err := round.AskAll(t, t.Node.Everyone(), measure{}); err != nil {
		return err
	}
	for i, core := range t.Node.Config.Cores {
		answer, _ := round.Answer(i)
		u := answer.(usage)
		st.Blocks += core.Memory / abi.BlockSize
		st.Free += (core.Memory - min(u.Used, core.Memory)) / abi.BlockSize
		st.Available += u.Spare / abi.BlockSize
		st.Files += u.MostInodes
		st.FreeFiles += u.MostInodes - min(u.Inodes, u.MostInodes)
	}
	return nil
}
