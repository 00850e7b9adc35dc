package proc

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
	"rookery/internal/riscv"
)

const (
	// MovableBase is where a position-independent program goes. Nothing is random, so that the same
	// program looks the same to the translator each time. ThreadSanitizer accepts one in the first 8 GiB, or where Linux puts it.
	// But there it would leave no gap for the 128 GiB that some versions of AddressSanitizer map.
	MovableBase = 0x1_1555_4000
	// scriptLine and scriptDepth bound #! scripts, as Linux does.
	scriptLine  = 256
	scriptDepth = 5
	leastStack  = 128 << 10
	// DefaultStack is the RLIMIT_STACK that a job begins with.
	DefaultStack = 8 << 20
)

// loader opens a program, and the interpreters that it names, and builds an address space for it.
// It changes nothing else, so an exec that fails does no harm.
type loader struct {
	vectorsOff      bool             // the new program may not use vectors
	cpu             riscv.Extensions // as in Settings
	pid             PID              // whom /proc/self means
	by              *cred.Credentials
	noNewPrivileges bool
	supervised      bool        // by a tracer or a filter
	guardian        fs.Guardian // nil for a job's first program
	// The file to open next, and how.
	dirfd int
	path  string
	flags int
	// execfn is the path that was asked for.
	execfn string
	Command

	opening         fs.OpenProgram
	program, helper *executable // the helper is the dynamic linker
	scripts         int
	// through is the descriptor that execfn names, if it is not path.
	through *int
	marked  node.Ask
	search  *toolSearch // while this is set, the helper is a tool of the host's
	asTool  bool        // the program was opened by the path of a standard tool
}

// loaded is a program that is ready to start.
type loaded struct {
	space       *vm.Space
	registers   riscv.Registers
	dynamic     bool
	exe         string
	exeFile     fs.Node
	exeAt       fs.Sighting
	credentials *cred.Credentials
	// secure says that it has more privilege than its caller, and unreadable that the caller may only execute it.
	secure, unreadable bool
	// These follow from the limits on memory (stack.go).
	stackGrows, tooLarge bool
	onHost               bool
	standIn              *fs.StandIn // or nil
}

// step returns the program, ErrWait, or a *LoadError.
func (l *loader) step(t *node.Task, a *Attributes, files *caps.Table) (*loaded, error) {
	result, err := l.load(t, a, files)
	if err == node.ErrWait {
		return nil, err
	}
	l.close(t.Node, &l.program)
	l.close(t.Node, &l.helper)
	if errno, plain := err.(abi.Errno); plain {
		failure := &LoadError{Errno: errno, Reason: fmt.Sprintf("%s: %s", l.path, describeErrno(errno))}
		if err = failure; l.path == l.execfn {
			failure.Absent = errno == abi.ENOENT || errno == abi.ENOTDIR
		} else {
			failure.Reason = l.execfn + ": its interpreter " + failure.Reason
		}
	}
	return result, err
}

func describeErrno(errno abi.Errno) string {
	switch errno {
	case abi.ETXTBSY:
		return "it is open for writing"
	case abi.ENOENT:
		return "no such file"
	case abi.EACCES:
		return "not an executable file, or not for this user"
	}
	return errno.Error()
}

func (l *loader) close(n *node.Node, e **executable) {
	if *e != nil && (*e).Source.Right != nil {
		(*e).Source.Right.Release(n)
	}
	*e = nil
}

func (l *loader) open(t *node.Task, a *Attributes, files *caps.Table, into **executable) error {
	if *into != nil {
		return nil
	}
	l.opening.PID, l.opening.By, l.opening.Guardian, l.opening.Interpreter = l.pid, l.by, l.guardian, into == &l.helper
	view := a.FS.ToRun(t.Node, l.path)
	if l.opening.Interpreter {
		view = a.FS.Running(l.program.File, nil)
	}
	program, err := l.opening.Step(t, view, files, l.dirfd, l.path, l.flags)
	if err != nil {
		return err
	}
	if !l.opening.Interpreter {
		l.asTool = fs.IsStandardTool(l.path) || fs.IsStandardTool(program.Source.Path)
	}
	*into, l.opening, l.dirfd, l.flags = &executable{Program: program}, fs.OpenProgram{}, abi.AT_FDCWD, 0
	return nil
}

func (l *loader) load(t *node.Task, a *Attributes, files *caps.Table) (*loaded, error) {
	if err := t.AwaitRandom(); err != nil { // for AT_RANDOM
		return nil, err
	}
	for elf := false; !elf; {
		if err := l.open(t, a, files, &l.program); err != nil {
			return nil, err
		}
		head, err := l.program.read(t, 0, uint64(min(l.program.Size, scriptLine)))
		if err != nil {
			return nil, err
		}
		if elf = bytes.HasPrefix(head, []byte(elfMagic)); !elf {
			if err := l.followScript(t, files, head); err != nil {
				return nil, err
			}
		} else if len(head) >= 20 && le.Uint16(head[18:]) != elfRISCV && l.program.File.Volume.Kind == fs.Live {
			if tool, err := l.standIn(t, a, files); err != nil {
				return nil, err
			} else if tool != "" && tool != l.path { // after a pivot_root, the image is out of reach
				l.close(t.Node, &l.program)
				l.path, elf = tool, false
			} else if a.FS.HasHostRoot() {
				return l.onHost(t.Node, a, le.Uint16(head[18:]))
			}
		}
	}
	main, err := l.program.parse(t)
	if err != nil {
		return nil, err
	}
	var helper *elfLayout
	if main.interpreter != "" {
		l.path = main.interpreter
		if err = l.open(t, a, files, &l.helper); err == abi.ENOENT && a.FS.HasHostRoot() {
			return nil, &LoadError{Errno: abi.ENOENT, Reason: fmt.Sprintf("%s needs the loader %s: "+
				"give the sysroot that has it with -L or QEMU_LD_PREFIX, or link it with -static", l.execfn, l.path)}
		} else if err == abi.ENOENT {
			return nil, &LoadError{Errno: abi.ENOENT, Reason: fmt.Sprintf("%s needs the loader %s, which the image lacks; "+
				"link it with -static, or give an --image that has it", l.execfn, l.path)}
		} else if err != nil {
			return nil, err
		}
		if helper, err = l.helper.parse(t); err != nil {
			return nil, err
		}
	}
	credentials, secure, err := l.by.Exec(l.program.Ownership, l.program.Granted, l.noNewPrivileges)
	if err != nil {
		return nil, err
	}
	result := &loaded{space: vm.NewSpace(t.Node), dynamic: helper != nil, exe: l.program.Source.Path, exeFile: l.program.File, exeAt: l.program.At}
	result.credentials, result.secure = credentials, secure
	result.unreadable = l.by.Permit(l.program.Ownership, abi.R_OK) != nil
	if err := l.build(t, result, main, helper, a); err != nil {
		result.space.Release()
		return nil, err
	}
	return result, nil
}

func (l *loader) build(t *node.Task, result *loaded, main, helper *elfLayout, a *Attributes) error {
	n, space := t.Node, result.space
	var bias, helperBias uint64
	if main.movable {
		bias = main.biasFor(MovableBase)
	}
	if err := l.program.mapAt(space, main, bias); err != nil {
		return err
	}
	space.StartHeap(main.end + bias)
	l.Layout = main.layoutAt(bias)
	result.registers.PC = main.entry + bias
	if helper != nil {
		if helper.movable {
			helperBias = helper.biasFor(space.Room(helper.end - helper.start + helper.align - vm.PageSize))
		}
		if err := l.helper.mapAt(space, helper, helperBias); err != nil {
			return err
		}
		result.registers.PC = helper.entry + helperBias
	}
	result.registers.PC &^= 1
	result.standIn = l.describeStandIn(a, main, helper, helperBias)

	users := result.credentials.Users()
	real, acting, secure := users.ShowOwner(result.credentials.Real()), users.ShowOwner(result.credentials.Acting()), uint64(0)
	if result.secure {
		secure = 1
	}
	stack := l.stack(t, append([]uint64{
		abi.AT_PHDR, main.headers + bias, abi.AT_PHENT, elfSegmentSize, abi.AT_PHNUM, main.headerCount,
		abi.AT_PAGESZ, vm.PageSize, abi.AT_BASE, helperBias, abi.AT_FLAGS, 0, abi.AT_ENTRY, main.entry + bias,
		abi.AT_UID, uint64(real.UID), abi.AT_EUID, uint64(acting.UID), abi.AT_GID, uint64(real.GID), abi.AT_EGID, uint64(acting.GID),
		abi.AT_SECURE, secure, abi.AT_CLKTCK, abi.ClockTicks,
	}, hardwareAux(n.Config.SeenWith(l.cpu), l.vectorsOff)...))
	filled, allowed := vm.RoundUp(uint64(len(stack))), StackSize(a.Limits[abi.RLIMIT_STACK].Cur)
	size, marks := max(filled, min(filled+leastStack, allowed)), vm.GrowsDown
	if result.stackGrows = a.Limits[abi.RLIMIT_AS].Cur != abi.RLIM_INFINITY; !result.stackGrows {
		size, marks = max(size, allowed), 0
	}
	space.Map(vm.Mapping{Start: vm.StackTop - size, End: vm.StackTop, Prot: riscv.Read | riscv.Write | main.stackProt, Marks: marks})
	space.Map(vm.Mapping{
		Start: vdsoAddress, End: vdsoAddress + vm.PageSize, Prot: riscv.Read | riscv.Execute, Source: vm.VDSO(),
	})
	result.registers.X[abi.RegSP] = vm.StackTop - uint64(len(stack))
	l.Layout.Stack = result.registers.X[abi.RegSP]
	space.Fill(result.registers.X[abi.RegSP], stack)
	if most := a.Limits[abi.RLIMIT_AS].Cur; min(most, a.DataLimit()) != abi.RLIM_INFINITY {
		used := space.Totals()
		result.tooLarge = used.Size > most || used.Data > a.DataLimit()
	}
	return nil
}

// MostArguments is how many bytes of arguments and environment, with their pointers, Linux allows under a limit on the stack.
func MostArguments(limit uint64) int { return int(max(128<<10, min(6<<20, limit/4))) }

// StackSize is how much stack the first thread has under a limit.
func StackSize(limit uint64) uint64 { return vm.RoundUp(min(limit, vm.MaxStack)) }

// stack lays out what a program finds above its first stack pointer: argc, argv, envp and the
// auxiliary vector, and then the strings.
func (l *loader) stack(t *node.Task, aux []uint64) []byte {
	text := make([]byte, 16)
	t.FillRandom(text)
	var offsets []int
	for _, s := range slices.Concat(l.Argv, l.Env, []string{l.execfn}) {
		offsets = append(offsets, len(text))
		text = append(append(text, s...), 0)
	}
	text = append(text, make([]byte, 8+-(len(text)+8)&15)...)
	base := vm.StackTop - uint64(len(text))
	at := &l.Layout
	at.Arguments, at.Environment, at.EnvironmentEnd = base+uint64(offsets[0]), base+uint64(offsets[len(l.Argv)]), base+uint64(offsets[len(offsets)-1])

	words := []uint64{uint64(len(l.Argv))}
	for _, count := range []int{len(l.Argv), len(l.Env)} {
		for _, offset := range offsets[:count] {
			words = append(words, base+uint64(offset))
		}
		words, offsets = append(words, 0), offsets[count:]
	}
	aux = append(aux, abi.AT_RANDOM, base, abi.AT_EXECFN, base+uint64(offsets[0]), abi.AT_NULL, 0)
	l.Aux, _ = binary.Append(nil, le, aux)
	words = append(words, aux...)
	words = append(words, make([]uint64, len(words)%2)...)
	stack := make([]byte, 0, 8*len(words)+len(text))
	for _, word := range words {
		stack = le.AppendUint64(stack, word)
	}
	return append(stack, text...)
}
