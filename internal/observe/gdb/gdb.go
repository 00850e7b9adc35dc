// Package gdb speaks gdb's remote protocol for the first process of a job. Its threads are found
// wherever they are, so a migration is invisible but for the kernel that "info threads" shows.
package gdb

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"io"
	"strconv"
	"strings"

	"rookery/internal/kernel/debug"
	"rookery/internal/kernel/job/message"
	"rookery/internal/riscv"
)

// Target is a process that starts halted.
type Target struct {
	// Ask returns a failure if the job is over.
	Ask    func(debug.Request) debug.Answer
	Halted <-chan debug.Halted
	Exited <-chan message.Exited
	Kill   func()
	// ReadFile returns a reader of a file as the job was given it, or nil.
	ReadFile func(path string) debug.Reader
}

type stub struct {
	target      Target
	halted      debug.Halted
	thread      int32 // whose registers are meant
	files       []debug.Reader
	watchpoints []riscv.Watchpoint
	breakpoints
	// reported has the signal that each thread was said to have halted for, until that thread is resumed.
	reported map[int32]int
}

const failure = "E01"

// Serve talks to one gdb, until it leaves or the process ends. If gdb just goes, the process runs on.
func Serve(conn io.ReadWriter, target Target) {
	s := &stub{target: target, reported: map[int32]int{}}
	packets, done := make(chan string), make(chan struct{})
	defer close(done)
	go readPackets(conn, packets, done)
	var requests <-chan string // nothing is read until the process is there
	for {
		select {
		case s.halted = <-target.Halted:
			if s.thread = s.halted.TID; s.halted.Signal == 0 {
				writePacket(conn, "N") // no thread that was resumed is left
				continue
			}
			if s.reported[s.halted.TID] = s.halted.Signal; requests != nil {
				writePacket(conn, s.why())
			}
			requests = packets
		case exit := <-target.Exited:
			if exit.Signal != 0 {
				writePacket(conn, fmt.Sprintf("X%02x", signalNumber(exit.Signal)))
			} else {
				writePacket(conn, fmt.Sprintf("W%02x", exit.Code))
			}
			return
		case packet, open := <-requests:
			switch {
			case !open || packet == "D":
				target.Ask(debug.Request{Op: debug.Detach})
				writePacket(conn, "OK")
				return
			case packet == "k":
				target.Kill()
				return
			case packet == interrupt:
				target.Ask(debug.Request{Op: debug.Halt})
			case strings.HasPrefix(packet, "vCont;"):
				s.resume(packet)
			default:
				writePacket(conn, s.answer(packet))
			}
		}
	}
}

func (s *stub) why() string {
	return fmt.Sprintf("T%02x%sthread:%x;", signalNumber(s.halted.Signal), s.watched(), s.halted.TID)
}

// resume does the actions of a vCont. gdb resumes one thread alone to take it past a breakpoint.
func (s *stub) resume(packet string) {
	r, actions := debug.Request{Op: debug.Resume, Watchpoints: s.watchpoints}, strings.Split(packet, ";")[1:]
	for _, action := range actions {
		verb, thread, _ := strings.Cut(action, ":")
		tid := int32(number(thread))
		if signal, given := strings.CutPrefix(verb, "C"); given {
			s.setSignal(cmp.Or(tid, s.halted.TID), signalOf(int(number(signal))))
		}
		if len(actions) == 1 {
			r.TID = tid
		}
	}
	for tid := range s.reported {
		if r.TID == 0 || r.TID == tid {
			s.setSignal(tid, 0)
		}
	}
	s.target.Ask(r)
}

func (s *stub) setSignal(tid int32, signal int) {
	s.target.Ask(debug.Request{Op: debug.SetSignal, TID: tid, Signal: signal, Reported: s.reported[tid]})
	delete(s.reported, tid)
}

// number reads hexadecimal. Anything else, such as the -1 that means all threads, is 0.
func number(text string) uint64 {
	n, _ := strconv.ParseUint(text, 16, 64)
	return n
}

// answer returns the reply to a packet, which is empty if it is not known.
func (s *stub) answer(packet string) string {
	if packet == "" {
		return ""
	}
	switch rest := packet[1:]; packet[0] {
	case '?':
		return s.why()
	case 'H':
		if tid, found := strings.CutPrefix(rest, "g"); found {
			s.thread = cmp.Or(int32(number(tid)), s.halted.TID)
		}
		return "OK"
	case 'T':
		return done(s.target.Ask(debug.Request{Op: debug.ReadRegisters, TID: int32(number(rest))}))
	case 'g':
		return bytesOf(s.target.Ask(debug.Request{Op: debug.ReadRegisters, TID: s.thread}))
	case 'G':
		data, _ := hex.DecodeString(rest)
		return done(s.target.Ask(debug.Request{Op: debug.WriteRegisters, TID: s.thread, Data: data}))
	case 'm':
		addr, size, _ := strings.Cut(rest, ",")
		return bytesOf(s.readMemory(number(addr), number(size)))
	case 'Z', 'z':
		if place, found := strings.CutPrefix(rest, "0,"); found {
			addr, _, _ := strings.Cut(place, ",")
			return s.changeBreakpoint(number(addr), packet[0] == 'Z')
		}
		return s.changeWatchpoint(rest, packet[0] == 'Z')
	case 'M':
		return s.writeMemory(rest)
	}
	return s.query(packet)
}

func done(a debug.Answer) string {
	if a.Failed {
		return failure
	}
	return "OK"
}

func bytesOf(a debug.Answer) string {
	if a.Failed {
		return failure
	}
	return hex.EncodeToString(a.Data)
}

func (s *stub) writeMemory(request string) string {
	const page = 4096
	start, _, _ := strings.Cut(request, ",")
	_, digits, _ := strings.Cut(request, ":")
	data, _ := hex.DecodeString(digits)
	if !s.writeBeneath(number(start), data) {
		return failure
	}
	for addr := number(start); len(data) > 0; {
		size := min(uint64(len(data)), page-addr%page)
		if s.target.Ask(debug.Request{Op: debug.WriteMemory, Addr: addr, Data: data[:size]}).Failed {
			return failure
		}
		addr, data = addr+size, data[size:]
	}
	return "OK"
}

func (s *stub) query(packet string) string {
	name, rest, _ := strings.Cut(packet, ":")
	switch name {
	case "qSupported":
		return fmt.Sprintf("PacketSize=%x;qXfer:features:read+;qXfer:auxv:read+;qXfer:exec-file:read+;qXfer:threads:read+;no-resumed+", longestPacket)
	case "vCont?":
		return "vCont;c;C"
	case "qC":
		return fmt.Sprintf("QC%x", s.halted.TID)
	case "qAttached":
		return "0"
	case "vFile":
		return s.file(rest)
	case "qXfer":
		object, _, _ := strings.Cut(rest, ":")
		return transfer(s.object(object), rest[strings.LastIndex(rest, ":")+1:])
	}
	return ""
}

func (s *stub) object(name string) []byte {
	switch name {
	case "features":
		return description(debug.VectorSize(s.target.Ask(debug.Request{Op: debug.ReadRegisters, TID: s.thread}).Data))
	case "auxv":
		return s.target.Ask(debug.Request{Op: debug.ReadAux}).Data
	case "exec-file":
		return []byte(s.target.Ask(debug.Request{Op: debug.ReadAux}).Path)
	}
	list := []byte("<threads>")
	for _, tid := range s.target.Ask(debug.Request{Op: debug.ListThreads}).Threads {
		if a := s.target.Ask(debug.Request{Op: debug.ReadRegisters, TID: tid}); !a.Failed {
			list = fmt.Appendf(list, `<thread id="%x" core="%d">on kernel %d</thread>`, tid, a.Kernel, a.Kernel)
		}
	}
	return append(list, "</threads>"...)
}
