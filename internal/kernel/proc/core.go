package proc

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"slices"
	"strconv"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/sysctl"
	"rookery/internal/kernel/vm"
	"rookery/internal/riscv"
)

func init() { codec.Register(noteDumped{}) }

// A coreDump writes a core file, for a process whose RLIMIT_CORE allows one. The thread that took the signal does it, while
// the others end. So the file has that thread's registers alone. Pages that were never touched are holes in it.
type coreDump struct {
	info       abi.SigInfo
	attributes *Attributes

	listing  node.Ask
	path     fs.Path
	name     string
	replaced bool
	file     caps.Ticket
	// left is what is still to be written, which goes at offset, and then the pieces of the mappings that follow it.
	left     []vm.Listed
	offset   int64
	data     []byte
	resident []byte // of the next pages of left[0]
	ask      node.Ask
	outcome  *abi.Errno
	report   fs.Report
	kin      *kin
}

// kin are numbered as the thread knows them.
type kin struct{ Parent, Group, Session PID }

func (a *Attributes) leavesCore() bool {
	return !a.Undumpable && a.Limits[abi.RLIMIT_CORE].Cur >= vm.PageSize
}

// step returns ErrWait or nil.
func (c *coreDump) step(t *Thread) error {
	if c.kin == nil {
		parent, group, session := c.attributes.Parent, c.attributes.Group, c.attributes.Session
		if err := t.ShowPIDs(&parent, &group, &session); err != nil {
			return err
		}
		c.kin = &kin{parent, group, session}
	}
	if c.outcome == nil {
		err := c.write(t)
		if err == node.ErrWait {
			return err
		}
		errno, _ := err.(abi.Errno)
		c.outcome, c.ask = &errno, node.Ask{}
		if c.file.Cap != (caps.Cap{}) && t.Task.Node.Watching {
			c.report.Made(c.path.Subject(), false)
			c.report.Used(c.path.Subject(), abi.IN_OPEN)
			c.report.Used(c.path.Subject(), abi.IN_MODIFY)
		}
	}
	if c.file.Cap != (caps.Cap{}) {
		if err := c.report.Step(t.Task); err != nil {
			return err
		}
		c.file.Drop(t.Task.Node)
		c.file = caps.Ticket{}
	}
	if *c.outcome != 0 {
		return nil
	}
	return c.ask.Do(t.Task, t.Process.Home, noteDumped{t.Process.PID, c.info.Signal})
}

type noteDumped struct {
	PID    PID
	Signal abi.Signal
}

func (r noteDumped) Serve(t *node.Task) (any, error) {
	if p := Of(t.Node).processes[r.PID]; p.status == abi.StatusKilled(r.Signal) {
		p.status |= abi.StatusDumped
	}
	return nil, nil
}

func (c *coreDump) write(t *Thread) error {
	if c.file.Cap == (caps.Cap{}) {
		mappings, err := Maps(t.Task, &c.listing, t.Process.PID)
		if err == nil {
			err = c.create(t)
		}
		if err != nil {
			return err
		}
		c.left = slices.DeleteFunc(mappings, func(m vm.Listed) bool { return m.Marks&vm.DontDump != 0 || m.Blank() || !m.Own() })
		c.left = c.left[:min(len(c.left), mostDumped)]
		c.data = c.header(t)
	}
	for {
		if len(c.data) > 0 {
			if err := c.flush(t); err != nil {
				return err
			}
		}
		if len(c.left) == 0 {
			return nil
		}
		if err := c.gather(t); err != nil {
			return err
		}
	}
}

// create replaces what has the name, and so follows no link that another user has left there.
func (c *coreDump) create(t *Thread) (err error) {
	caller := fs.Caller{Context: c.attributes.FS, PID: t.Process.PID, TID: t.TID, Credentials: t.Credentials}
	if c.name == "" {
		if c.name = c.fileName(t); c.name == "" {
			return abi.ENOENT
		}
		c.path = fs.NewPath(caller, abi.AT_FDCWD, c.name, 0)
	}
	if !c.replaced {
		if err := c.path.Remove(t.Task, false); err == node.ErrWait {
			return err
		} else if err == nil && t.Task.Node.Watching {
			c.report.Unlinked(c.path.Subject())
		}
		c.replaced, c.path = true, fs.NewPath(caller, abi.AT_FDCWD, c.name, 0)
	}
	c.file, err = c.path.Open(t.Task, abi.O_WRONLY|abi.O_CREAT|abi.O_EXCL, 0o600)
	return err
}

// fileName fills in /proc/sys/kernel/core_pattern.
func (c *coreDump) fileName(t *Thread) string {
	n, who := t.Task.Node, t.Credentials.Real()
	values, number := sysctl.Of(n, c.attributes.FS.Job.Name()), func(i int64) string { return strconv.FormatInt(i, 10) }
	flat := strings.NewReplacer("/", "!").Replace
	return strings.NewReplacer(
		"%%", "%", "%p", number(int64(t.Own().PID)), "%P", number(int64(t.Process.PID)), "%i", number(int64(t.Own().TID)),
		"%u", number(int64(who.UID)), "%g", number(int64(who.GID)), "%s", number(int64(c.info.Signal)), "%t", number(n.Date()/node.Second),
		"%h", flat(values.Texts[sysctl.Hostname]), "%e", flat(c.attributes.Name), "%E", flat(c.attributes.Exe),
	).Replace(values.Texts[sysctl.CorePattern])
}

// gather reads the next page, or passes over the next holes. The last page of all is read in any case, to give the file its length.
// Before each stride it gives way to SIGKILL, and stops if nothing more would fit.
func (c *coreDump) gather(t *Thread) (err error) {
	m := &c.left[0]
	if len(c.resident) == 0 {
		if !c.ask.Begun() && t.Process.groupState.Killed {
			return abi.EINTR
		} else if c.offset >= c.limit().Bytes() {
			c.left = nil
			return nil
		}
		if c.resident, err = t.Mem.Space.Residency(t.Task, &c.ask, m.Start, min(m.End, m.Start+residencyStride)); err != nil {
			return err
		}
		if c.ask = (node.Ask{}); len(c.resident) == residencyStride/vm.PageSize { // there may be terabytes of holes
			return t.Task.WakeAt(t.Task.Node.Now() + 1)
		}
	}
	pages := len(c.resident) - len(bytes.TrimLeft(c.resident, "\x00"))
	if len(c.left) == 1 {
		pages = min(pages, int((m.End-m.Start)/vm.PageSize)-1)
	}
	if c.offset += int64(pages) * vm.PageSize; pages == 0 {
		page := make([]byte, vm.PageSize)
		if t.Mem.ReadFor(m.Start, page, vm.ForcedRead) == node.ErrWait { // what cannot be read is zeros
			return node.ErrWait
		}
		t.Mem.Unpin()
		c.data, pages = page, 1
	}
	if m.Start, c.resident = m.Start+uint64(pages)*vm.PageSize, c.resident[pages:]; m.Start == m.End {
		c.left = c.left[1:]
	}
	return nil
}

func (c *coreDump) limit() caps.SizeLimit {
	return caps.LimitSize(min(c.attributes.Limits[abi.RLIMIT_CORE].Cur, c.attributes.Limits[abi.RLIMIT_FSIZE].Cur))
}

// flush cuts the file short at the limit, as Linux does, and still counts that as a dump.
func (c *coreDump) flush(t *Thread) error {
	for len(c.data) > 0 {
		write := &caps.Write{At: caps.Position{Explicit: true, Offset: c.offset}, Bytes: c.data[:min(len(c.data), caps.MaxTransfer)], Limit: c.limit()}
		count, err := caps.DoCap[int](t.Task, &c.ask, c.file.Cap, write)
		if err == caps.ErrOverLimit {
			c.data, c.left = nil, nil
			return nil
		} else if err != nil {
			return err
		}
		c.ask, c.data, c.offset = node.Ask{}, c.data[count:], c.offset+int64(count)
		if c.offset%pauseEvery == 0 {
			return t.Task.WakeAt(t.Task.Node.Now() + 1)
		}
	}
	return nil
}

const (
	// mostDumped is what an ELF header can count, beside the notes.
	mostDumped = 0xfffd
	// residencyStride bounds one question about which pages are there.
	residencyStride = 64 << 20
	// pauseEvery is how much is written before the kernel gets on with other things.
	pauseEvery = 16 << 20
)

// header is all of the file before the first page of memory.
func (c *coreDump) header(t *Thread) []byte {
	const headerSize = 64
	notes, count := c.notes(t), 1+len(c.left)
	head := elf.Header64{
		Type: uint16(elf.ET_CORE), Machine: uint16(elf.EM_RISCV), Version: uint32(elf.EV_CURRENT), Phoff: headerSize,
		Ehsize: headerSize, Phentsize: elfSegmentSize, Phnum: uint16(count),
	}
	copy(head.Ident[:], append([]byte(elfMagic), byte(elf.ELFCLASS64), byte(elf.ELFDATA2LSB), byte(elf.EV_CURRENT)))
	segments := []elf.Prog64{{Type: uint32(elf.PT_NOTE), Off: uint64(headerSize + count*elfSegmentSize), Filesz: uint64(len(notes))}}
	first := vm.RoundUp(segments[0].Off + segments[0].Filesz)
	offset := first
	for _, m := range c.left {
		flags, size := elf.ProgFlag(0), m.End-m.Start
		if m.Prot&riscv.Read != 0 {
			flags |= elf.PF_R
		}
		if m.Prot&riscv.Write != 0 {
			flags |= elf.PF_W
		}
		if m.Prot&riscv.Execute != 0 {
			flags |= elf.PF_X
		}
		segments = append(segments, elf.Prog64{
			Type: uint32(elf.PT_LOAD), Flags: uint32(flags), Off: offset, Vaddr: m.Start, Filesz: size, Memsz: size, Align: vm.PageSize,
		})
		offset += size
	}
	b, _ := binary.Append(nil, le, head)
	b, _ = binary.Append(b, le, segments)
	b = append(b, notes...)
	return append(b, make([]byte, int(first)-len(b))...)
}

// notes are Linux's struct elf_prstatus and struct elf_prpsinfo, the floating-point registers, the signal and the auxiliary vector.
func (c *coreDump) notes(t *Thread) (b []byte) {
	const auxvNote, signalNote = 6, 0x53494749
	a, r := c.attributes, &t.Registers
	status := struct {
		Signal, Code, Errno int32
		Current             int32
		Pending, Blocked    abi.SigSet
		TID                 int32
		Kin                 kin
		Times               [4]abi.Timeval
		X                   [32]uint64 // with the pc in place of x0
		HasFloats           int64
	}{Signal: int32(c.info.Signal), Current: int32(c.info.Signal), Blocked: t.Mask, TID: t.Own().TID, Kin: *c.kin, HasFloats: 1}
	copy(status.X[:], r.X[:])
	status.X[0] = r.PC
	process := struct {
		_         [16]byte
		UID, GID  uint32
		PID       int32
		Kin       kin
		Name      [16]byte
		Arguments [80]byte
	}{UID: t.Credentials.Real().UID, GID: t.Credentials.Real().GID, PID: t.Own().PID, Kin: *c.kin}
	copy(process.Name[:], a.Name)
	copy(process.Arguments[:len(process.Arguments)-1], strings.Join(a.Command.Argv, " "))
	add := func(kind elf.NType, content any) {
		b, _ = binary.Append(b, le, []uint32{uint32(len("CORE\x00")), uint32(binary.Size(content)), uint32(kind)})
		b, _ = binary.Append(append(b, "CORE\x00\x00\x00\x00"...), le, content)
	}
	add(elf.NT_PRSTATUS, status)
	add(elf.NT_PRPSINFO, process)
	add(signalNote, c.info.Bytes())
	add(auxvNote, a.Command.Aux)
	add(elf.NT_FPREGSET, append(r.F[:32:32], uint64(r.FCSR)))
	return b
}
