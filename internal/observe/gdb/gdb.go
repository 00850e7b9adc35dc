// Package gdb speaks gdb's remote protocol for a process, and the children that gdb follows. Threads are found
// wherever they are, so a migration is invisible but for the kernel that "info threads" shows.
package gdb

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"rookery/internal/kernel/debug"
	"rookery/internal/kernel/job/message"
)

// Target is a process that starts halted.
type Target struct {
	// Ask returns a failure if the job is over.
	Ask    func(debug.Request) debug.Answer
	Halted <-chan debug.Halted
	// The rest is nil unless the process was started for gdb, as the first of a job.
	Exited <-chan message.Exited
	Kill   func()
	// ReadFile returns a reader of a file as the job was given it, or nil if that has not come from the host.
	ReadFile func(path string) debug.Reader
}

type stub struct {
	target    Target
	first     int32
	processes map[int32]*process
	pending   []debug.Halted
	halted    debug.Halted // what gdb was last told
	// The process and its thread are those whose memory and registers are meant.
	*process
	thread int32
	files  []debug.Reader
	// These say what gdb understands.
	multiprocess, follows bool
	indexOffset           uint64 // see indexSymbol
}

// ask is about the chosen process, unless r names another.
func (s *stub) ask(r debug.Request) debug.Answer {
	r.PID = cmp.Or(r.PID, s.pid)
	return s.target.Ask(r)
}

const failure = "E01"

// Serve talks to one gdb, until it leaves or the process ends. If gdb just goes, the process runs on.
func Serve(conn io.ReadWriter, target Target) {
	s := &stub{target: target, processes: map[int32]*process{}}
	packets, done := make(chan string), make(chan struct{})
	defer close(done)
	go readPackets(conn, packets, done)
	var unreceived bool // gdb has yet to say that it has the last packet
	send := func(packet string) {
		unreceived = true
		writePacket(conn, packet)
	}
	tell := func(stop string) {
		if stop != "" {
			send(stop)
		}
	}
	var requests <-chan string // nothing is read until the process is there
	for {
		select {
		case news := <-target.Halted:
			if requests == nil {
				s.halted, s.first, requests = news, news.PID, packets
				s.add(s.first, new(breakpoints))
				s.choose(0, 0)
				s.removeLapsed()
				continue
			}
			s.hear(news)
			tell(s.nextStop())
		case exit := <-target.Exited:
			s.hearAll()
			if stop := s.nextStop(); stop != "" {
				tell(stop)
			} else if requests == nil || s.processes[s.first] != nil {
				tell(s.end(s.first, exit.Code, exit.Signal))
			}
			if unreceived {
				awaitReceipt(packets)
			}
			return
		case packet, open := <-requests:
			switch verb, rest, _ := strings.Cut(packet, ";"); {
			case !open:
				s.dropAll(debug.Detach)
				return
			case packet == "k":
				s.dropAll(debug.Kill)
				return
			case packet == received:
				unreceived = false
			case packet == interrupt:
				s.interrupt()
			case verb == "vCont":
				tell(s.resume(strings.Split(rest, ";")))
			case verb == "D" || verb == "vKill":
				s.drop(cmp.Or(int32(number(rest)), s.pid), map[string]debug.Op{"D": debug.Detach, "vKill": debug.Kill}[verb])
				tell("OK")
			default:
				send(s.answer(packet))
			}
		}
	}
}

// awaitReceipt gives gdb a moment to acknowledge the last packet. It does that before it acts on one, and gives up if a unix socket is closed by then.
func awaitReceipt(packets <-chan string) {
	select {
	case <-packets:
	case <-time.After(5 * time.Second):
	}
}

func (s *stub) dropAll(op debug.Op) {
	for pid := range s.processes {
		s.drop(pid, op)
	}
	s.hearAll()
}

func (s *stub) interrupt() {
	for _, pid := range s.known() {
		if s.processes[pid].running && !s.ask(debug.Request{Op: debug.Halt, PID: pid}).Failed {
			return
		}
	}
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
			return s.choose(parseThread(tid))
		}
		return "OK"
	case 'T':
		pid, tid := parseThread(rest)
		return done(s.ask(debug.Request{Op: debug.ReadRegisters, PID: pid, TID: tid}))
	case 'g':
		return bytesOf(s.ask(debug.Request{Op: debug.ReadRegisters, TID: s.thread}))
	case 'G':
		data, _ := hex.DecodeString(rest)
		return done(s.ask(debug.Request{Op: debug.WriteRegisters, TID: s.thread, Data: data}))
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
		if s.ask(debug.Request{Op: debug.WriteMemory, Addr: addr, Data: data[:size]}).Failed {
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
		s.multiprocess = strings.Contains(rest, "multiprocess+")
		s.follows = s.multiprocess && strings.Contains(rest, "vfork-events+") && strings.Contains(rest, "exec-events+")
		return fmt.Sprintf("PacketSize=%x;qXfer:features:read+;qXfer:auxv:read+;qXfer:exec-file:read+;qXfer:threads:read+;no-resumed+;"+
			"multiprocess+;fork-events+;vfork-events+;exec-events+", longestPacket)
	case "vCont?":
		return "vCont;c;C"
	case "qC":
		return "QC" + s.threadName(s.halted.PID, s.halted.TID)
	case "qAttached":
		if s.target.Exited == nil {
			return "1"
		}
		return "0"
	case "qSymbol":
		return s.symbol(rest)
	case "qGetTLSAddr":
		return s.threadLocal(rest)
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
		return description(debug.VectorSize(s.ask(debug.Request{Op: debug.ReadRegisters, TID: s.thread}).Data))
	case "auxv":
		return s.ask(debug.Request{Op: debug.ReadAux}).Data
	case "exec-file":
		return []byte(s.ask(debug.Request{Op: debug.ReadAux}).Path)
	}
	list := []byte("<threads>")
	for _, pid := range s.known() {
		for _, tid := range s.ask(debug.Request{Op: debug.ListThreads, PID: pid}).Threads {
			if a := s.ask(debug.Request{Op: debug.ReadRegisters, PID: pid, TID: tid}); !a.Failed {
				list = fmt.Appendf(list, `<thread id="%s" core="%d">on kernel %[2]d</thread>`, s.threadName(pid, tid), a.Kernel)
			}
		}
	}
	return append(list, "</threads>"...)
}
