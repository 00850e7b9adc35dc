package check

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"syscall"

	"rookery/internal/harness/check/wire"
)

// The calls' numbers on riscv64, and those of guest/rookery.h.
const (
	sysPipe2, sysRead, sysMremap                              = 59, 63, 216
	sysMkdirat, sysUnlinkat, sysSymlinkat, sysFtruncate       = 34, 35, 36, 46
	sysOpenat, sysClose, sysWrite, sysPread, sysPwrite        = 56, 57, 64, 67, 68
	sysReadlinkat, sysFstat, sysSetaffinity, sysKill          = 78, 80, 122, 129
	sysGetpgid, sysGetpid, sysMunmap, sysMmap, sysMprotect    = 155, 172, 215, 222, 226
	sysWait4, sysRenameat2, sysMemfd, sysDerive, sysCapRevoke = 260, 276, 279, 4096, 4097
	sysLinkat, sysGetdents, sysFstatat, sysUmask              = 37, 61, 79, 166
)

const (
	cwd       = -100 // AT_FDCWD
	removeDir = 0x200
	allRights = 15
	pageSize  = 4096
	wordSize  = 8
)

// room is an argument that stands for so many bytes to be filled. It must be the first that takes any.
type room int

// request makes a system call of its arguments. Strings and bytes are passed by address.
func request(number int, args ...any) wire.Request {
	q := wire.Request{Op: wire.Syscall, Args: [7]uint64{uint64(number)}}
	used := 0
	for i, arg := range args {
		size := 0
		switch arg := arg.(type) {
		case int:
			q.Args[i+1] = uint64(arg)
		case uint64:
			q.Args[i+1] = arg
		case string:
			size = copy(q.Data[used:], arg) + 1
		case []byte:
			size = copy(q.Data[used:], arg)
		case room:
			size = int(arg)
		default:
			panic(fmt.Sprintf("a %T is no argument of a call", arg))
		}
		if size > 0 {
			q.Args[i+1], q.Pointers, used = uint64(used), q.Pointers|2<<i, used+size
		}
	}
	return q
}

func instruction(op wire.Op, args ...uint64) wire.Request {
	q := wire.Request{Op: op}
	copy(q.Args[:], args)
	return q
}

func bytesOf(word uint64) []byte { return binary.LittleEndian.AppendUint64(nil, word) }

// These find a call's Out in its reply. A short read or write becomes EIO, which no check accepts.

func wordRead(r *wire.Reply) uint64 { return wordWritten(r) + binary.LittleEndian.Uint64(r.Data[:]) }

func wordWritten(r *wire.Reply) uint64 {
	if r.Value != wordSize {
		r.Errno = uint64(syscall.EIO)
	}
	return 0
}

func recordCount(r *wire.Reply) uint64 {
	const sizeInStat = 48
	return binary.LittleEndian.Uint64(r.Data[sizeInStat:]) / wordSize
}

func recordSum(r *wire.Reply) (sum uint64) {
	for at := 0; at < int(r.Value); at += wordSize {
		sum += binary.LittleEndian.Uint64(r.Data[at:])
	}
	return sum
}

func linkTarget(r *wire.Reply) uint64 {
	target, _ := strconv.ParseUint(string(r.Data[:r.Value]), 10, 64) // 0 is nobody's target
	return target
}

func exitStatus(r *wire.Reply) uint64 { return intAt(r, 0) }

func intAt(r *wire.Reply, i int) uint64 { return uint64(binary.LittleEndian.Uint32(r.Data[4*i:])) }

// must makes a call that has no reason to fail, and ends the run if it does.
func (a *agent) must(c Call, q wire.Request) uint64 {
	reply := a.do(c, q, nil)
	if reply.Errno != 0 {
		a.run.fail("%s cannot go on without its %s", a.Name, c.Op)
		a.run.exitIfOver()
	}
	return reply.Value
}

func (a *agent) learnPID() { a.pid = a.must(Call{Op: "getpid"}, request(sysGetpid)) }

func (a *agent) open(path string, flags int) uint64 {
	return a.must(Call{Op: "open"}, request(sysOpenat, cwd, path, flags, 0o666))
}

// borrow derives from another agent's descriptor.
func (a *agent) borrow(owner *agent, fd uint64, flags int) uint64 {
	return a.open(fmt.Sprintf("/proc/%d/fd/%d", owner.pid, fd), flags)
}

func (a *agent) close(fd uint64) { a.must(Call{Op: "close"}, request(sysClose, fd)) }

func (a *agent) mkdir(path string) { a.must(Call{Op: "mkdir"}, request(sysMkdirat, cwd, path, 0o777)) }

func (a *agent) remove(path string, flags int) {
	a.must(Call{Op: "remove"}, request(sysUnlinkat, cwd, path, flags))
}

// newMemoryFile and newFile return a descriptor of a page of zeros.
func (a *agent) newMemoryFile() uint64 {
	return a.grow(a.must(Call{Op: "memfd_create"}, request(sysMemfd, "check", 0)))
}

func (a *agent) newFile(path string) uint64 {
	return a.grow(a.open(path, syscall.O_RDWR|syscall.O_CREAT|syscall.O_EXCL))
}

func (a *agent) grow(fd uint64) uint64 {
	a.must(Call{Op: "ftruncate"}, request(sysFtruncate, fd, pageSize))
	return fd
}

// move goes to a CPU, unless the chip refuses.
func (a *agent) move(cpu int) (moved bool) {
	return a.do(Call{Op: Move, In: uint64(cpu)}, instruction(wire.Move, uint64(cpu)), nil).Errno == 0
}

// view is an agent's way to a word: a descriptor and a mapping of its first page.
type view struct{ fd, address uint64 }

func (a *agent) view(fd uint64) view {
	const rights = syscall.PROT_READ | syscall.PROT_WRITE
	return view{fd, a.must(Call{Op: "map a file"}, request(sysMmap, 0, pageSize, rights, syscall.MAP_SHARED, fd, 0))}
}

func (a *agent) drop(v view) {
	a.must(Call{Op: "unmap a file"}, request(sysMunmap, v.address, pageSize))
	a.close(v.fd)
}

// access makes one call on a word. What it writes is never written again.
func (a *agent) access(o Object, op Op, v view) {
	c := Call{Object: o, Op: op, In: a.run.unique()}
	switch op {
	case Load:
		a.do(c, instruction(wire.Load, v.address), nil)
	case Store:
		a.do(c, instruction(wire.Store, v.address, c.In), nil)
	case Add:
		c.In = 1
		a.do(c, instruction(wire.Add, v.address, c.In), nil)
	case Read, Inspect:
		a.do(c, request(sysPread, v.fd, room(wordSize), wordSize, 0), wordRead)
	case Write:
		a.do(c, request(sysPwrite, v.fd, bytesOf(c.In), wordSize, 0), wordWritten)
	case Pass:
		a.do(c, request(sysPwrite, a.spare, v.address, wordSize, 0), wordWritten)
	}
}
