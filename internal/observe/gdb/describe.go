package gdb

import (
	"fmt"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/debug"
)

// description tells gdb the registers, in the order of debug.ReadRegisters. Naming Linux makes it step by
// breakpoints of its own, so the core needs no way to stop after one instruction.
func description(vectorSize int) []byte {
	var b strings.Builder
	b.WriteString(`<target><architecture>riscv:rv64</architecture><osabi>GNU/Linux</osabi><feature name="org.gnu.gdb.riscv.cpu">`)
	for i := range 32 {
		fmt.Fprintf(&b, `<reg name="x%d" bitsize="64"/>`, i)
	}
	b.WriteString(`<reg name="pc" bitsize="64" type="code_ptr"/></feature><feature name="org.gnu.gdb.riscv.fpu">`)
	for i := range 32 {
		fmt.Fprintf(&b, `<reg name="f%d" bitsize="64" type="ieee_double"/>`, i)
	}
	b.WriteString(`<reg name="fcsr" bitsize="64"/></feature>`)
	if vectorSize > 0 {
		describeVectors(&b, vectorSize)
	}
	return []byte(b.String() + "</target>")
}

// describeVectors shows each register as a union of arrays of every type of element.
func describeVectors(b *strings.Builder, size int) {
	b.WriteString(`<feature name="org.gnu.gdb.riscv.csr">`)
	for _, name := range debug.VectorControl {
		fmt.Fprintf(b, `<reg name="%s" bitsize="64" group="vector"/>`, name)
	}
	b.WriteString(`</feature><feature name="org.gnu.gdb.riscv.vector">`)
	var fields string
	for _, e := range []struct {
		name, element string
		size          int
	}{{"b", "uint8", 1}, {"s", "uint16", 2}, {"w", "uint32", 4}, {"l", "uint64", 8}, {"f", "ieee_single", 4}, {"d", "ieee_double", 8}} {
		fmt.Fprintf(b, `<vector id="as_%s" type="%s" count="%d"/>`, e.name, e.element, size/e.size)
		fields += fmt.Sprintf(`<field name="%s" type="as_%[1]s"/>`, e.name)
	}
	b.WriteString(`<union id="elements">` + fields + `</union>`)
	for i := range 32 {
		fmt.Fprintf(b, `<reg name="v%d" bitsize="%d" type="elements" group="vector"/>`, i, 8*size)
	}
	b.WriteString(`</feature>`)
}

// signalNumber is gdb's number for one of Linux's signals.
func signalNumber(signal int) int {
	renumbered := map[abi.Signal]int{
		abi.SIGBUS: 10, abi.SIGUSR1: 30, abi.SIGUSR2: 31, abi.SIGSTKFLT: 143, abi.SIGIO: 23, abi.SIGPWR: 32, abi.SIGSYS: 12,
		abi.SIGURG: 16, abi.SIGSTOP: 17, abi.SIGTSTP: 18, abi.SIGCONT: 19, abi.SIGCHLD: 20, abi.SIGRTMIN: 77, abi.MaxSignal: 78,
	}
	if number, found := renumbered[abi.Signal(signal)]; found {
		return number
	}
	if signal > int(abi.SIGRTMIN) {
		return signal + 12
	}
	return signal
}

// signalOf is the reverse, and 0 for a signal that Linux lacks.
func signalOf(number int) int {
	for signal := 1; signal <= int(abi.MaxSignal); signal++ {
		if signalNumber(signal) == number {
			return signal
		}
	}
	return 0
}
