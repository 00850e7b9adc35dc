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
		if event.Quoted(letter) {
			args, texts = append(args, formatText(e, i, letter, texts[0])), texts[1:]
		} else if v := vocabularyOf(e, i, args); v != nil {
			args = append(args, v.format(uint64(uint32(e.Args[i]))))
		} else {
			args = append(args, formatNumber(letter, e.Args[i]))
		}
	}
	return fmt.Sprintf("%s(%s) = %s", nameOf(e), strings.Join(args, ", "), formatResult(e))
}

// vocabularyOf finds that of an argument, by its call or else by the name of the argument before it.
func vocabularyOf(e *event.Event, index int, earlier []string) *vocabulary {
	v := vocabularies()[argument{nameOf(e), index}]
	if v == nil && index > 0 {
		v = vocabularies()[argument{earlier[index-1], index}]
	}
	return v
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
	case x == 0:
		return "0"
	}
	return fmt.Sprintf("%#x", x)
}

func signalName(number uint64) string {
	const names = "0 HUP INT QUIT ILL TRAP ABRT BUS FPE KILL USR1 SEGV USR2 PIPE ALRM TERM STKFLT CHLD CONT STOP TSTP TTIN TTOU URG " +
		"XCPU XFSZ VTALRM PROF WINCH IO PWR SYS"
	if n := uint32(number); n > 0 && n < 32 {
		return "SIG" + strings.Fields(names)[n]
	}
	return formatNumber('d', number)
}
