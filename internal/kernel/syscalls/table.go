// Package syscalls is the Linux ABI: one table of calls, whose handlers unpack registers and guest
// memory and leave the rules to the packages below.
package syscalls

import (
	"fmt"
	"slices"

	"rookery/internal/abi"
)

// A handler takes one step of a call (see package node). It returns the call's result, an
// abi.Errno, or node.ErrWait to be called again from the top.
type handler func(c *Call) (uint64, error)

// Syscall is a row of the table. A call with no row returns ENOSYS, and is counted.
type Syscall struct {
	Name string
	Run  handler
	// Restate, if it is set, first turns the call into the older one that it extends. It may return ErrWait.
	Restate func(c *Call) error
	// Changes says that success is a state change, as docs/interface.md counts them. A call that is
	// one only at times sets Call.Changed instead.
	Changes bool
	// Reads and Writes say that the result is a count of bytes for /proc/PID/io.
	Reads, Writes bool
	// Polls says that a result of 0 means that nothing was ready.
	Polls bool
	// Gap says how the call falls short of Linux's, if it does.
	Gap string
}

var table [len(abi.SyscallNames)]*Syscall

// declare puts rows in the table, at the numbers that go with their names.
func declare(rows ...Syscall) {
	for i := range rows {
		number := slices.Index(abi.SyscallNames[:], rows[i].Name)
		if number < 0 || table[number] != nil {
			panic(fmt.Sprintf("system call %q is unknown, or declared twice", rows[i].Name))
		}
		table[number] = &rows[i]
	}
}

// FoundNothing reports whether a call that has ended so is one that a thread repeats until another has done something.
func (c *Call) FoundNothing(result uint64, err error) bool {
	if c.Number >= uint64(len(table)) || table[c.Number] == nil {
		return false
	}
	row := table[c.Number]
	return row.Polls && err == nil && result == 0 || row.Reads && err == abi.EAGAIN
}

// Table lists every call of the ABI in order. Run is nil in those that are missing.
func Table() []Syscall {
	var rows []Syscall
	for number, name := range abi.SyscallNames {
		if row := table[number]; row != nil {
			rows = append(rows, *row)
		} else if name != "" {
			rows = append(rows, Syscall{Name: name, Gap: "missing: returns ENOSYS"})
		}
	}
	return rows
}
