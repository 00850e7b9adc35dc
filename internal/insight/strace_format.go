package insight

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/event"
)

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
	case errno.Restarts():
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
