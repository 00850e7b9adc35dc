package proc

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/debug"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
	"rookery/internal/riscv"
)

func init() { codec.Register(tellOfCrash{}) }

// A crash report tells the user where a thread was when a signal killed its process. It is made only for a client that has a
// terminal to show it on. The kernel looks the function up itself, since the program may be one that the job has just built.
type crashReport struct {
	client machine.Peer
	crash  debug.Crash
	found  bool // crash is complete
	// symbols is what has been read of the program's file.
	symbols debug.Symbols
	ask     node.Ask
}

// beginCrashReport tells the other threads to end at once. This one keeps the address space alive until it has looked.
func (t *Thread) beginCrashReport(info abi.SigInfo, a *Attributes) {
	crash := debug.Crash{PID: int32(t.Process.PID), Program: a.Exe, Signal: info.Signal, PC: t.Registers.PC}
	if isFault(info) && (info.Signal == abi.SIGSEGV || info.Signal == abi.SIGBUS) && info.Code != abi.SI_KERNEL {
		crash.Accessed = new(faultAddress(info))
	}
	t.crashReport = &crashReport{client: a.ToldOfCrashes, crash: crash}
	if t.crashReport.crash.Illegal = isFault(info) && info.Signal == abi.SIGILL; t.crashReport.crash.Illegal {
		t.crashReport.crash.Has = t.Task.Node.Config.SeenWith(t.CPU).Cores[t.Task.Node.ID].Extensions
	}
	t.Process.Terminate(abi.StatusKilled(info.Signal))
}

func (a *crashReport) step(t *Thread) error {
	if !a.found && a.examine(t) == node.ErrWait {
		return node.ErrWait
	}
	a.found = true
	// It waits for the answer, or the end of the job could overtake the news.
	if a.ask.Do(t.Task, t.Process.Job.Home, tellOfCrash{a.client, a.crash}) == node.ErrWait {
		return node.ErrWait
	}
	t.crashReport = nil
	t.ExitGroup(abi.StatusKilled(a.crash.Signal))
	return nil
}

// examine fills in as much as it can find.
func (a *crashReport) examine(t *Thread) error {
	c := &a.crash
	if c.Illegal && a.symbols.Header == nil {
		var word [4]byte
		err := t.Mem.Read(c.PC, word[:2])
		if err == nil && riscv.Length(uint32(word[0])) == len(word) {
			err = t.Mem.Read(c.PC, word[:])
		}
		if c.Instruction = le.Uint32(word[:]); err != nil {
			return err
		}
	}
	source, offset, err := t.Mem.SourceAt(c.PC)
	if err != nil {
		return err
	}
	c.File, c.Offset = source.Path, offset
	return a.findFunction(readerOf(t, source))
}

func (a *crashReport) findFunction(read debug.Reader) (err error) {
	const longestName = 200
	if err := a.symbols.ReadTable(read); err != nil {
		return err
	}
	for f := range a.symbols.Functions() {
		if c := &a.crash; c.Offset-f.Offset < f.Size {
			c.Into = c.Offset - f.Offset
			c.Function, err = a.symbols.ReadName(read, f, longestName)
			break
		}
	}
	return err
}

type tellOfCrash struct {
	Client machine.Peer
	Crash  debug.Crash
}

func (r tellOfCrash) Serve(t *node.Task) (any, error) {
	t.Node.TellClient(r.Client, r.Crash)
	return nil, nil
}
