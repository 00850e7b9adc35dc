package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/ipc/sysv"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/vm"
	"rookery/internal/riscv"
)

type removing struct {
	listing  node.Ask
	mappings []vm.Listed
	listed   bool
	next     uint64 // the address up to which holes have been punched
	missing  bool   // a part of the range is not mapped
}

var removingOf = stateOf[removing]()

// removePages is MADV_REMOVE, which punches a hole in the file behind each shared mapping of the range.
func removePages(c *Call) (_ uint64, err error) {
	s, start := removingOf(c), c.Args[0]
	end, fits := pages(start, c.Args[1])
	if start%vm.PageSize != 0 || !fits {
		return 0, abi.EINVAL
	}
	if !s.listed {
		if s.mappings, err = proc.Maps(c.Task, &s.listing, c.Thread.Process.PID); err != nil {
			return 0, err
		}
		s.listed, s.next = true, start
	}
	for ; len(s.mappings) > 0; s.mappings, c.Ask = s.mappings[1:], (node.Ask{}) {
		m := &s.mappings[0]
		from, to := max(m.Start, start), min(m.End, end)
		if from >= to {
			continue
		}
		if err := punchBehind(c, &m.Mapping, from, to); err != nil {
			return 0, err
		}
		s.missing, s.next = s.missing || from > s.next, to
	}
	if s.missing || s.next < end {
		return 0, abi.ENOMEM
	}
	return 0, nil
}

func punchBehind(c *Call, m *vm.Mapping, from, to uint64) error {
	if m.Marks&vm.Locked != 0 || m.Source == nil || m.Source.Zeros() {
		return abi.EINVAL
	}
	right := m.Source.Right
	if !m.Shared || right == nil || m.Source.Denied&riscv.Write != 0 {
		return abi.EACCES
	}
	if backed, is := right.(caps.Backed); is {
		if !c.Ask.Begun() {
			if err := backed.Check(c.Node, c.Task); err != nil {
				return err
			}
		}
		right = backed.Memory
	}
	start, end := m.Offset+from-m.Start, m.Offset+to-m.Start
	file, isFile := right.(caps.Cap)
	if !isFile {
		return sysv.Punch(c.Task, &c.Ask, right, start, end)
	}
	_, err := caps.DoCap[any](c.Task, &c.Ask, file, &fs.EditOpen{Edit: fs.PunchHole{Start: int64(start), End: int64(end), By: c.Thread.Credentials}})
	return err
}
