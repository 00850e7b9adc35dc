package insight

import (
	"slices"
	"strings"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/kernel/event"
)

func TestFlagsAreShownByName(t *testing.T) {
	for want, args := range map[string][6]uint64{
		"fcntl(3, F_SETFD, FD_CLOEXEC)":                                 {3, abi.F_SETFD, 1},
		"fcntl(3, F_SETFL, O_WRONLY|O_NONBLOCK)":                        {3, abi.F_SETFL, abi.O_WRONLY | abi.O_NONBLOCK},
		"fcntl(3, 99, 0)":                                               {3, 99},
		"futex(0x10, FUTEX_WAIT_BITSET|FUTEX_PRIVATE_FLAG, 2, 0, 0, 0)": {16, abi.FUTEX_WAIT_BITSET | abi.FUTEX_PRIVATE_FLAG, 2},
		"mmap(0, 1, PROT_NONE, MAP_PRIVATE|MAP_ANONYMOUS|0x200, -1, 0)": {0, 1, 0, abi.MAP_PRIVATE | abi.MAP_ANONYMOUS | 0x200, 1<<64 - 1},
		"mprotect(0, 1, PROT_READ|PROT_EXEC)":                           {0, 1, abi.PROT_READ | abi.PROT_EXEC},
		"clone(SIGCHLD|CLONE_VM|CLONE_VFORK, 0, 0, 0, 0)":               {uint64(abi.SIGCHLD) | abi.CLONE_VM | abi.CLONE_VFORK},
		"wait4(-1, 0, 0, 0)":                                            {1<<64 - 1},
		"getrusage(RUSAGE_CHILDREN, 0)":                                 {1<<64 - 1},
		"socket(AF_UNIX, SOCK_STREAM|SOCK_CLOEXEC, 0)":                  {abi.AF_UNIX, abi.SOCK_STREAM | abi.O_CLOEXEC},
		"setsockopt(3, SOL_SOCKET, SO_REUSEADDR, 0, 4)":                 {3, abi.SOL_SOCKET, abi.SO_REUSEADDR, 0, 4},
	} {
		name, _, _ := strings.Cut(want, "(")
		if got := describe(&event.Event{Number: uint64(slices.Index(abi.SyscallNames[:], name)), Args: args}); got != want+" = 0" {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	for a := range vocabularies() {
		number := slices.Index(abi.SyscallNames[:], a.call)
		if a.call != strings.ToUpper(a.call) && (number < 0 || a.index >= len(event.Signature(uint64(number)))) {
			t.Errorf("there is no such argument as %v", a)
		}
	}
}
