// Package chipfiles reads a chip's own files into an archive, and writes them from one.
//
// It uses only Linux's system calls, which a tiny guest makes on its behalf (utilities.SyscallProxy). So it works on a chip of
// any release, and sees just what programs on the chip see.
package chipfiles

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"path"
	"strings"
	"unsafe"

	"rookery/internal/abi"
	"rookery/internal/progress"
	"rookery/internal/storage/archive"
	"rookery/internal/storage/image/utilities"
)

// The numbers of riscv64 Linux's calls.
const (
	sysLsetxattr        = 6
	sysLgetxattr        = 9
	sysLlistxattr       = 12
	sysMknodat          = 33
	sysMkdirat          = 34
	sysUnlinkat         = 35
	sysSymlinkat        = 36
	sysLinkat           = 37
	sysMount            = 40
	sysFtruncate        = 46
	sysFaccessat        = 48
	sysChdir            = 49
	sysFchmodat         = 53
	sysFchownat         = 54
	sysOpenat           = 56
	sysClose            = 57
	sysGetdents         = 61
	sysLseek            = 62
	sysRead             = 63
	sysPread            = 67
	sysPwrite           = 68
	sysReadlinkat       = 78
	sysFstatat          = 79
	sysFsync            = 82
	sysUtimensat        = 88
	sysSchedSetaffinity = 122
	sysKill             = 129
	sysRenameat2        = 276
)

const (
	// firstFD is the lowest free descriptor. Since open returns that, the calls that use a file need not wait for the one that opens it.
	firstFD = 3
	// maxTransfer is the most that one call reads or writes.
	maxTransfer = 256 << 10
	maxPath     = 4095
)

var le = binary.LittleEndian

// A Proxy is the host's end of a running utilities.SyscallProxy.
//
// A round trip to the chip costs a commit, so calls are queued and go in batches. After the first failure, no result
// is handled and no further batch is sent.
type Proxy struct {
	stdin   io.Writer
	stdout  io.Reader
	volumes []string
	// mayNotOwn says that it may not be root, and so cannot keep the access times of what it reads.
	mayNotOwn bool
	// inView says that it works on a job's own files, where /root and its like are names as any other.
	inView bool
	// roams says that it goes to the kernels whose files it works on (homes.go), and counts those.
	roams   bool
	counter *progress.FileCounter
	// vanishing is set while it reads a tree that may change. astray is then why the last directory could not be entered, or nil.
	vanishing *vanishing
	astray    error

	data       []byte // that the queued calls point to
	calls      []utilities.ProxyCall
	handlers   []handler
	answerSize int    // at most, for the queued calls
	answer     []byte // is reused
	cwd        string // once the queued calls have been made
	failure    error
}

// NewProxy takes the program's streams, and the names of the volumes that it has in archive.VolumesDir.
func NewProxy(stdin io.Writer, stdout io.Reader, volumes ...string) *Proxy {
	return &Proxy{stdin: stdin, stdout: stdout, volumes: volumes, answer: make([]byte, utilities.ProxyBufferSize)}
}

// A handler takes what a call has returned. The output is valid only until it returns, and it must queue no call.
type handler func(result int64, output []byte, errno error) error

// expect returns a handler for a call that must succeed. take may be nil.
func expect(doing, file string, take func(result int64, output []byte) error) handler {
	return func(result int64, output []byte, errno error) error {
		if errno != nil {
			return fmt.Errorf("%s %s: %w", doing, file, errno)
		}
		if take == nil {
			return nil
		}
		return take(result, output)
	}
}

// A call's argument is a number, a string, bytes for it to read, or one of these.
type (
	// structOutput is a buffer of this size that the call fills.
	structOutput int
	// countedOutput is a buffer of this size, of which the call returns how much it has filled.
	countedOutput int
)

const (
	requestHeaderSize = 16
	callSize          = int(unsafe.Sizeof(utilities.ProxyCall{}))
)

// call queues a system call.
func (p *Proxy) call(handle handler, number uint64, args ...any) {
	p.makeRoom(args)
	if p.failure != nil {
		return
	}
	c := utilities.ProxyCall{Number: number}
	c.OutputAt = uint64(unsafe.Offsetof(c.OutputAt))
	for i, arg := range args {
		offset := uint64(unsafe.Offsetof(c.Args)) + 8*uint64(i)
		switch arg := arg.(type) {
		case int:
			c.Args[i] = uint64(arg)
		case int64:
			c.Args[i] = uint64(arg)
		case uint32:
			c.Args[i] = uint64(arg)
		case uint64:
			c.Args[i] = arg
		case string:
			c.Args[i] = p.place([]byte(arg))
		case []byte:
			c.Args[i] = p.place(arg)
		case structOutput:
			c.OutputAt, c.OutputSize = offset, uint64(arg)
		case countedOutput:
			c.OutputAt, c.OutputPerResult = offset, 1
		default:
			panic(fmt.Sprintf("%T cannot be an argument", arg))
		}
	}
	p.calls, p.handlers = append(p.calls, c), append(p.handlers, handle)
}

// place adds bytes and a closing zero to the request, and returns their address in the guest.
func (p *Proxy) place(data []byte) uint64 {
	address := utilities.ProxyRequestAt + requestHeaderSize + len(p.data)
	p.data = append(append(p.data, data...), make([]byte, 8-len(data)%8)...)
	return uint64(address)
}

// makeRoom sends the queued calls if one more, with these arguments, would not fit.
func (p *Proxy) makeRoom(args []any) {
	request, answer := requestHeaderSize+len(p.data)+(len(p.calls)+1)*callSize, 8
	for _, arg := range args {
		switch arg := arg.(type) {
		case string:
			request += len(arg) + 8
		case []byte:
			request += len(arg) + 8
		case structOutput:
			answer += int(arg)
		case countedOutput:
			answer += int(arg)
		}
	}
	if max(request, 8+p.answerSize+answer) > utilities.ProxyBufferSize {
		_ = p.flush() // which keeps its error
	}
	p.answerSize += answer
}

// flush makes the queued calls, and returns the first failure that there has ever been.
func (p *Proxy) flush() error {
	if p.failure == nil && len(p.calls) > 0 {
		p.failure = p.exchange()
	}
	p.data, p.calls, p.handlers, p.answerSize = p.data[:0], p.calls[:0], p.handlers[:0], 0
	return p.failure
}

func (p *Proxy) exchange() error {
	callsAt := requestHeaderSize + len(p.data)
	size := callsAt + len(p.calls)*callSize
	if size > utilities.ProxyBufferSize {
		return errors.New("a name or an attribute is longer than Linux allows")
	}
	request := le.AppendUint64(le.AppendUint64(p.answer[:0], uint64(size)), uint64(callsAt))
	request, _ = binary.Append(append(request, p.data...), le, p.calls) // they have a fixed size
	if _, err := p.stdin.Write(request); err != nil {
		return err
	}
	if _, err := io.ReadFull(p.stdout, p.answer[:8]); err != nil {
		return err
	}
	answer := p.answer[8:le.Uint64(p.answer)]
	if _, err := io.ReadFull(p.stdout, answer); err != nil {
		return err
	}
	for i, c := range p.calls {
		result, end := int64(le.Uint64(answer)), uint64(8)
		var errno error
		if result < 0 {
			errno = abi.Errno(-result)
		} else {
			end += c.OutputSize + c.OutputPerResult*uint64(result)
		}
		if err := p.handlers[i](result, answer[8:end], errno); err != nil {
			return err
		}
		answer = answer[end:]
	}
	return nil
}

// enter queues a move to the directory of a file, and returns the file's name there. Its path may have any length.
func (p *Proxy) enter(file string) (name string) {
	dir, name := path.Split(file)
	if archive.IsTop(file) && !p.inView { // which may be reached by a link of the image's
		dir, name = file+"/", "."
	}
	if dir == p.cwd {
		return name
	}
	p.cwd = dir
	for rest := dir; rest != ""; {
		step := rest[:strings.LastIndexByte(rest[:min(len(rest), maxPath)], '/')+1]
		if step == "" { // no name is so long, and the chip will say so
			step = rest
		}
		p.call(p.entered(dir, rest == dir), sysChdir, step)
		rest = rest[len(step):]
	}
	return name
}

// open queues the opening of a file, which must get the descriptor fd.
func (p *Proxy) open(file string, flags, fd int) {
	p.callOpen(file, flags, expect("opening", file, func(got int64, _ []byte) error {
		if got != int64(fd) {
			return fmt.Errorf("opening %s gave descriptor %d, and the lowest free one is %d", file, got, fd)
		}
		return nil
	}))
}

func (p *Proxy) callOpen(file string, flags int, take handler) {
	if !p.mayNotOwn {
		flags |= abi.O_NOATIME
	}
	name := p.enter(file)
	p.call(take, sysOpenat, abi.AT_FDCWD, name, flags|abi.O_NOFOLLOW|abi.O_NONBLOCK, 0o600)
}

func (p *Proxy) close(file string, fd int) { p.call(expect("closing", file, nil), sysClose, fd) }

// SignalAll sends a signal to every other process of the chip.
func (p *Proxy) SignalAll(signal abi.Signal) error {
	p.call(func(_ int64, _ []byte, errno error) error {
		if errno == abi.ESRCH {
			return nil
		}
		return errno
	}, sysKill, -1, int(signal))
	return p.flush()
}

// stat is riscv64 Linux's struct stat.
type stat struct {
	Device, Inode         uint64
	Mode, Links, UID, GID uint32
	Rdev                  uint64
	_                     uint64
	Size                  int64
	_                     uint64
	Blocks                int64
	Atime, Mtime, Ctime   abi.Timespec
	_                     uint64
}

func nanoseconds(t abi.Timespec) int64 { return t.Sec*1e9 + t.Nsec }

func (p *Proxy) lstat(file string, into *stat) { p.lstatOr(nil, file, into) }

// lstatOr is lstat, but one error is no failure, and leaves into as it is.
func (p *Proxy) lstatOr(harmless error, file string, into *stat) {
	take := expect("looking at", file, func(_ int64, output []byte) error {
		_, err := binary.Decode(output, le, into)
		return err
	})
	p.callLstat(file, func(result int64, output []byte, errno error) error {
		if errno != nil && errno == harmless {
			return nil
		}
		return take(result, output, errno)
	})
}

func (p *Proxy) callLstat(file string, take handler) {
	name := p.enter(file)
	p.call(p.unlessGone(file, take), sysFstatat, abi.AT_FDCWD, name, structOutput(unsafe.Sizeof(stat{})), abi.AT_SYMLINK_NOFOLLOW)
}

// RootIsShared reports whether /root is the chip's. Where the image has files there, each job has a copy of those in its place.
func (p *Proxy) RootIsShared() (bool, error) {
	var root, tmp stat
	p.lstat("/root", &root)
	p.lstat("/tmp", &tmp)
	err := p.flush()
	return root.Device == tmp.Device, err
}

// checkRootIsShared fails for a proxy that cannot see all the chip's own files.
func (p *Proxy) checkRootIsShared() error {
	shared, err := p.RootIsShared()
	if err == nil && !shared {
		return errors.New("the image hides the chip's /root")
	}
	return err
}

// AwaitStart returns once the program runs, and so has its volumes.
func (p *Proxy) AwaitStart() error {
	p.lstat("/.", new(stat))
	return p.flush()
}
