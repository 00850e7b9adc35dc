package gdb

import (
	"fmt"
	"strings"

	"rookery/internal/abi"
)

// description tells gdb the registers, in the order of debug.ReadRegisters. Naming Linux makes it step by
// breakpoints of its own, so the core needs no way to stop after one instruction.
func description() []byte {
	var b strings.Builder
	b.WriteString(`<target><architecture>riscv:rv64</architecture><osabi>GNU/Linux</osabi><feature name="org.gnu.gdb.riscv.cpu">`)
	for i := range 32 {
		fmt.Fprintf(&b, `<reg name="x%d" bitsize="64"/>`, i)
	}
	b.WriteString(`<reg name="pc" bitsize="64" type="code_ptr"/></feature><feature name="org.gnu.gdb.riscv.fpu">`)
	for i := range 32 {
		fmt.Fprintf(&b, `<reg name="f%d" bitsize="64" type="ieee_double"/>`, i)
	}
	b.WriteString(`<reg name="fcsr" bitsize="64"/></feature></target>`)
	return []byte(b.String())
}

// signalNumber is gdb's number for one of Linux's signals.
func signalNumber(signal int) int {
	renumbered := map[abi.Signal]int{
		abi.SIGBUS: 10, abi.SIGUSR1: 30, abi.SIGUSR2: 31, abi.SIGSTKFLT: 143, abi.SIGIO: 23, abi.SIGPWR: 32, abi.SIGSYS: 12,
		abi.SIGRTMIN: 77, abi.MaxSignal: 78,
	}
	if number, found := renumbered[abi.Signal(signal)]; found {
		return number
	}
	if signal > int(abi.SIGRTMIN) {
		return signal + 12
	}
	return signal
}
