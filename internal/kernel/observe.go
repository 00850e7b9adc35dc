package kernel

import (
	"encoding/binary"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/event"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/riscv"
)

// An observation is the event of a trap of an observed thread, while the trap lasts.
type observation struct {
	event.Event
	// begun says that what the call reads has been noted. That comes first, since exec and close destroy it.
	begun bool
}

// before may return ErrWait.
func (o *observation) before(t *proc.Thread) error {
	if o.begun {
		o.Waited = true
		return nil
	}
	if err := t.NameCode(); err != nil {
		return err
	}
	if o.Name() == "mmap" && o.Args[2]&abi.PROT_EXEC != 0 && o.Args[3]&abi.MAP_ANONYMOUS == 0 {
		t.Profiler.ForgetFiles()
	}
	o.Texts = nil
	for i, letter := range []byte(event.Signature(o.Number)) {
		var text string
		var err error
		switch letter {
		case event.String:
			text, err = t.Mem.String(o.Args[i], abi.PATH_MAX)
		case event.Words:
			text, err = words(t, o.Args[i])
		case event.In:
			text, err = excerpt(t, o.Args[i], o.Args[i+1])
		case event.Channel:
			o.Files[0], err = fileOf(t, int32(o.Args[i]))
		case event.Timeout:
			if o.HasTimeout(i) {
				o.Timeout, err = timeout(t, o.Args[i])
				if n := t.Task.Node; waitsForDate(&o.Event) {
					o.Timeout -= n.Date() - n.Now() // an event's times are monotonic
				}
			}
		}
		if err == node.ErrWait {
			return err
		} else if err != nil {
			text = event.Unreadable
		}
		if event.Quoted(letter) {
			o.Texts = append(o.Texts, text)
		}
	}
	o.begun = true
	return nil
}

// after notes what the call wrote, and records it. It may return ErrWait.
func (o *observation) after(t *proc.Thread, result uint64, failure error) error {
	place := 0
	for i, letter := range []byte(event.Signature(o.Number)) {
		var err error
		switch {
		case letter != event.Out && letter != event.Pair:
		case failure != nil:
			err = failure
		case letter == event.Out:
			o.Texts[place], err = excerpt(t, o.Args[i], result)
		default:
			o.Texts[place], err = o.pair(t, o.Args[i])
		}
		if err == node.ErrWait {
			return err
		} else if err != nil {
			o.Texts[place] = event.Unreadable
		}
		if event.Quoted(letter) {
			place++
		}
	}
	if failure == nil && o.Opens() {
		file, err := fileOf(t, int32(result))
		if err == node.ErrWait {
			return err
		}
		o.Files[0] = file
	}
	if failure == nil && o.Name() == "munmap" {
		t.NoteUnmapping(o.Args[0], o.Args[1])
	}
	errno, _ := failure.(abi.Errno)
	o.Result, o.Errno, o.Crossed = result, uint16(errno), t.Task.Crossed
	t.Record(o.Event)
	return nil
}

func (o *observation) pair(t *proc.Thread, addr uint64) (text string, err error) {
	text, err = excerpt(t, addr, 8)
	for i := 0; i < 2 && err == nil; i++ {
		o.Files[i], err = fileOf(t, int32(binary.LittleEndian.Uint32([]byte(text[4*i:]))))
	}
	return text, err
}

// resolved records a fault if it took another kernel. fetched says that it has been counted among the thread's Fetches.
func (o *observation) resolved(t *proc.Thread, addr uint64, access riscv.Access, fetched bool) {
	if fetched || t.Task.Crossed {
		t.NoteFetch(addr, access)
	}
	if t.Task.Crossed {
		if fetched { // the event stands for it
			t.Mem.Fetches--
		}
		t.Record(event.Event{Kind: event.Fault, Began: o.Began, Waited: true, Crossed: true, Args: [6]uint64{addr}})
	}
}

func excerpt(t *proc.Thread, addr, size uint64) (string, error) {
	b := make([]byte, min(size, event.MostBytes))
	err := t.Mem.Read(addr, b)
	return string(b), err
}

func timeout(t *proc.Thread, addr uint64) (int64, error) {
	var spec [16]byte
	err := t.Mem.Read(addr, spec[:])
	return int64(binary.LittleEndian.Uint64(spec[:]))*node.Second + int64(binary.LittleEndian.Uint64(spec[8:])), err
}

func words(t *proc.Thread, addr uint64) (string, error) {
	var all strings.Builder
	for i := range uint64(event.MostWords) {
		var pointer [8]byte
		if err := t.Mem.Read(addr+8*i, pointer[:]); err != nil || pointer == [8]byte{} {
			return all.String(), err
		}
		word, err := t.Mem.String(binary.LittleEndian.Uint64(pointer[:]), abi.PATH_MAX)
		if err == abi.ENAMETOOLONG {
			word = "..."
		} else if err != nil {
			return "", err
		}
		all.WriteString(word + "\x00")
	}
	return all.String(), nil
}

func fileOf(t *proc.Thread, fd int32) (event.File, error) {
	c, err := t.Process.Files.Lookup(t.Task, int(fd))
	return event.File{Home: uint16(c.Home), Serial: c.Serial, Named: c.Named}, err
}

// waitsForDate reports whether a call's timeout is a time of CLOCK_REALTIME.
func waitsForDate(e *event.Event) bool {
	switch abi.SyscallNames[e.Number] {
	case "clock_nanosleep":
		return e.Args[0] == abi.CLOCK_REALTIME && e.Args[1]&abi.TIMER_ABSTIME != 0
	case "futex":
		return e.Args[1]&^abi.FUTEX_PRIVATE_FLAG == abi.FUTEX_WAIT_BITSET|abi.FUTEX_CLOCK_REALTIME
	}
	return false
}
