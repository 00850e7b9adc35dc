package insight

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"rookery/internal/abi"
	"rookery/internal/kernel/event"
)

// holdBack is how long a line waits for earlier ones that are still on their way from other kernels.
const holdBack = 100 * time.Millisecond

// Strace writes events as strace does, each line after the thread and the kernel.
type Strace struct {
	out    io.Writer
	wanted func(name string) bool

	mu    sync.Mutex
	held  []event.Event
	timer *time.Timer
	err   error
}

// NewStrace shows the calls that filter names, with commas between them. "all" stands for all, and
// a "!" in front for all others. "signal" stands for signals, and "move" for migrations.
func NewStrace(out io.Writer, filter string) (*Strace, error) {
	list, inverted := strings.CutPrefix(filter, "!")
	names := strings.Split(list, ",")
	for _, name := range names {
		if !slices.Contains([]string{"all", "signal", "move"}, name) && (name == "" || !slices.Contains(abi.SyscallNames[:], name)) {
			return nil, fmt.Errorf("riscv64 Linux has no system call %q: `rookery syscalls` lists them", name)
		}
	}
	all := slices.Contains(names, "all")
	return &Strace{out: out, wanted: func(name string) bool { return (all || slices.Contains(names, name)) != inverted }}, nil
}

// Add takes events in any order.
func (s *Strace) Add(events []event.Event) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range events {
		if name := nameOf(&e); name != "" && s.wanted(name) {
			s.held = append(s.held, e)
		}
	}
	if s.timer == nil {
		s.timer = time.AfterFunc(holdBack, s.tick)
	}
}

func (s *Strace) tick() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.writeLocked(time.Now().Add(-holdBack).UnixNano()); len(s.held) > 0 {
		s.timer.Reset(holdBack / 2)
	} else {
		s.timer = nil
	}
}

// Close writes what is held back.
func (s *Strace) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.writeLocked(1<<63 - 1)
	return s.err
}

func (s *Strace) writeLocked(until int64) {
	slices.SortStableFunc(s.held, func(a, b event.Event) int { return cmp.Compare(a.Ended, b.Ended) })
	var text []byte
	for ; len(s.held) > 0 && s.held[0].Ended <= until; s.held = s.held[1:] {
		e := &s.held[0]
		text = fmt.Appendf(text, "[pid %5d k%d] %s\n", e.TID, e.Kernel, describe(e))
	}
	if len(text) > 0 && s.err == nil {
		_, s.err = s.out.Write(text)
	}
}

// nameOf is empty for an event that has no line.
func nameOf(e *event.Event) string {
	switch {
	case e.Kind == event.Signal:
		return "signal"
	case e.Kind == event.Leave:
		return "move"
	case e.Kind != event.Call:
		return ""
	}
	return CallName(e.Number)
}

// CallName names a system call, even one that Linux lacks.
func CallName(number uint64) string {
	if number < uint64(len(abi.SyscallNames)) && abi.SyscallNames[number] != "" {
		return abi.SyscallNames[number]
	}
	return fmt.Sprintf("syscall_%#x", number)
}

func describe(e *event.Event) string {
	switch e.Kind {
	case event.Signal:
		return "--- " + signalName(e.Number) + " ---"
	case event.Leave:
		return fmt.Sprintf("--- moves to kernel %d ---", e.Number)
	}
	var args []string
	texts := e.Texts
	for i, letter := range []byte(event.Signature(e.Number)) {
		if !event.Quoted(letter) {
			args = append(args, formatNumber(letter, e.Args[i]))
			continue
		}
		args, texts = append(args, formatText(e, i, letter, texts[0])), texts[1:]
	}
	return fmt.Sprintf("%s(%s) = %s", nameOf(e), strings.Join(args, ", "), formatResult(e))
}

func formatResult(e *event.Event) string {
	switch name, errno := nameOf(e), abi.Errno(e.Errno); {
	case errno == abi.ERESTARTSYS || errno == abi.ERESTARTNOHAND:
		return "? (interrupted)"
	case errno != 0:
		return "-1 " + errno.Error()
	case name == "exit" || name == "exit_group":
		return "?"
	case name == "mmap" || name == "mremap" || name == "brk":
		return formatNumber('x', e.Result)
	}
	return formatNumber('l', e.Result)
}

func formatText(e *event.Event, i int, letter byte, text string) string {
	more := ""
	switch {
	case text == event.Unreadable:
		return formatNumber('x', e.Args[i])
	case letter == event.Pair:
		return fmt.Sprintf("[%d, %d]", binary.LittleEndian.Uint32([]byte(text)), binary.LittleEndian.Uint32([]byte(text[4:])))
	case letter == event.Words:
		var words []string
		for word := range strings.SplitSeq(text, "\x00") {
			words = append(words, strconv.Quote(word))
		}
		if words = words[:len(words)-1]; len(words) == event.MostWords {
			words = append(words, "...")
		}
		return "[" + strings.Join(words, ", ") + "]"
	case letter == event.In && e.Args[i+1] > event.MostBytes, letter == event.Out && e.Result > event.MostBytes:
		more = "..."
	}
	return strconv.Quote(text) + more
}

func formatNumber(letter byte, x uint64) string {
	switch {
	case letter == 'a' && int32(x) == abi.AT_FDCWD:
		return "AT_FDCWD"
	case letter == 'a' || letter == 'd' || letter == event.Channel:
		return strconv.Itoa(int(int32(x)))
	case letter == 'l':
		return strconv.FormatInt(int64(x), 10)
	case letter == 'o':
		return fmt.Sprintf("%#o", uint32(x))
	case letter == 'S':
		return signalName(x)
	case letter == 'O':
		return formatFlags([]string{[...]string{"O_RDONLY", "O_WRONLY", "O_RDWR", "3"}[x&3]}, uint32(x)&^3, openFlags)
	case letter == 'P' && uint32(x) == 0:
		return "PROT_NONE"
	case letter == 'P':
		return formatFlags(nil, uint32(x), []string{"PROT_READ", "PROT_WRITE", "PROT_EXEC"})
	case letter == 'M':
		return formatFlags(nil, uint32(x), mapFlags)
	case x == 0:
		return "0"
	}
	return fmt.Sprintf("%#x", x)
}

// These are by bit.
var (
	openFlags = []string{
		6: "O_CREAT", "O_EXCL", "O_NOCTTY", "O_TRUNC", "O_APPEND", "O_NONBLOCK", "O_DSYNC",
		15: "O_LARGEFILE", "O_DIRECTORY", "O_NOFOLLOW", "O_NOATIME", "O_CLOEXEC", 21: "O_PATH",
	}
	mapFlags = []string{"MAP_SHARED", "MAP_PRIVATE", 4: "MAP_FIXED", "MAP_ANONYMOUS", 11: "MAP_DENYWRITE", 14: "MAP_NORESERVE", 17: "MAP_STACK"}
)

func formatFlags(words []string, flags uint32, names []string) string {
	for bit, name := range names {
		if flags&(1<<bit) != 0 && name != "" {
			words, flags = append(words, name), flags&^(1<<bit)
		}
	}
	if flags != 0 || len(words) == 0 {
		words = append(words, fmt.Sprintf("%#x", flags))
	}
	return strings.Join(words, "|")
}

func signalName(number uint64) string {
	const names = "0 HUP INT QUIT ILL TRAP ABRT BUS FPE KILL USR1 SEGV USR2 PIPE ALRM TERM STKFLT CHLD CONT STOP TSTP TTIN TTOU URG " +
		"XCPU XFSZ VTALRM PROF WINCH IO PWR SYS"
	if n := uint32(number); n > 0 && n < 32 {
		return "SIG" + strings.Fields(names)[n]
	}
	return formatNumber('d', number)
}
