package proc

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/namespace"
)

// The chip's pids, inodes and devices depend on what else it has run, and a program that prints or hashes one takes longer for some than
// for others. So a job that has a director is given numbers of its own.

// isolate puts a job's first process, which is being made, in a PID namespace that shares the chip's Init. It returns the process's number.
func (p *Process) isolate(a *Attributes, program *Program) PID {
	n, number := p.table.node, program.Chaos.FirstPID(program.Argv)
	held := namespace.NewJobsPIDs(n, a.FS.Job.Name(), Init, a.Session, p.PID, number)
	a.Credentials, a.FS.PIDs = a.Credentials.In(cred.PIDKind, held.Namespace).OfChild(), held.ID
	p.directories.namespaces = &namespaceHolds{cred.PIDKind: held.Ticket}
	p.table.numbered[p.PID] = &numbered{in: held.PIDs, hold: p.directories.namespaces[cred.PIDKind].Copy()}
	return number
}

// labels number things from 1, in the order in which a job first meets them.
type labels map[uint64]uint64

// mostLabels bounds the memory that they take.
const mostLabels = 1 << 18

func (d *director) label(l labels, real uint64) uint64 {
	if l[real] == 0 && len(l) < mostLabels {
		l[real] = uint64(len(l) + 1)
	} else if l[real] == 0 {
		d.remark("it has met more than %d files", mostLabels)
		return mostLabels + real
	}
	return l[real]
}

// ShowInode returns the number that the process is to see for one, given its file's mode. The process may be nil.
//
// Pipes, sockets and files of no type are labelled apart. A kernel counts their inodes up from 1, so its past decides which equal a file's.
func (p *Process) ShowInode(inode uint64, mode uint32) uint64 {
	if p == nil || p.director == nil || inode == 0 {
		return inode
	}
	if kind := mode & abi.S_IFMT; kind == abi.S_IFIFO || kind == abi.S_IFSOCK || kind == 0 {
		inode = ^inode
	}
	return 1 + p.director.label(p.director.inodes, inode)
}

// ShowDevice is the same for a file system. Those whose major number is 0 are the same on every chip.
func (p *Process) ShowDevice(device uint64) uint64 {
	if major, _ := abi.SplitDevice(device); p == nil || p.director == nil || major == 0 {
		return device
	}
	return abi.Device(1, uint32(p.director.label(p.director.devices, device)))
}

// ShowRoom gives fixed figures for a file system whose room is shared with others. rm and find ask, so to tell of that would be noise.
func (p *Process) ShowRoom(st *abi.Statfs, shared bool) {
	const blocks, files = 1 << 24, 1 << 22
	if p.director == nil {
		return
	}
	if st.ID = p.ShowDevice(st.ID); shared {
		st.Blocks, st.Free, st.Available, st.Files, st.FreeFiles = 2*blocks, blocks, blocks, 2*files, files
	}
}

// ShowRecords applies ShowInode to the records of getdents.
func (p *Process) ShowRecords(records []byte) []byte {
	if p.director == nil {
		return records
	}
	records = slices.Clone(records)
	for rest := records; len(rest) > 0; rest = rest[le.Uint16(rest[16:]):] {
		const typeAt, typeShift = 18, 12
		le.PutUint64(rest, p.ShowInode(le.Uint64(rest), cmp.Or(uint32(rest[typeAt])<<typeShift, abi.S_IFREG)))
	}
	return records
}

// ShowLink applies it to the target of a link of /proc's, such as "pipe:[12]".
func (p *Process) ShowLink(target string) string {
	if p.director == nil {
		return target
	}
	kind, digits, _ := strings.Cut(target, ":[")
	inode, err := strconv.ParseUint(strings.TrimSuffix(digits, "]"), 10, 64)
	if err != nil || strings.Contains(kind, "/") {
		return target
	}
	mode := cmp.Or(map[string]uint32{"pipe": abi.S_IFIFO, "socket": abi.S_IFSOCK}[kind], abi.S_IFREG)
	return fmt.Sprintf("%s:[%d]", kind, p.ShowInode(inode, mode))
}

// NoteReading is for something that the process is told, and that no seed fixes. The process may be nil.
func (p *Process) NoteReading(what string) {
	if p != nil && p.director != nil {
		p.director.remark("it has read %s, which depends on what else the chip does", what)
	}
}
