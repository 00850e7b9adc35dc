package procfs

import (
	"bytes"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/vm"
)

// The files that show the bytes in a process's memory.

// unlessGone drops every error but ErrWait. A process that has ended, or may no longer be inspected, shows no bytes.
func unlessGone(err error) error {
	if err == node.ErrWait {
		return err
	}
	return nil
}

// readStrings reads some of the strings that a program was started with. If it has just been replaced or has ended, they are as they began.
func readStrings(t *node.Task, q *fs.Query, d *proc.Description, start, end uint64, original []string) ([]byte, error) {
	request := &proc.AccessMemory{PID: d.PID, Job: d.Job, Execs: d.Attributes.Execs, Addr: start, Size: end - start, Gently: true}
	text, err := node.Do[[]byte](t, &q.Asks[1], t.Node.ID, request)
	if err != nil && err != node.ErrWait {
		return []byte(terminated(original)), nil
	}
	return text, err
}

// cmdline shows the arguments as they are now. A program that has overwritten their last zero has set a title,
// which may run on into the environment.
func cmdline(t *node.Task, q *fs.Query, d *proc.Description, _ processFile) (string, error) {
	at := command(d).Layout
	length := int(at.Environment - at.Arguments)
	if !hasProgram(d) || length <= 0 { // one that stands for a program of the host's has no strings
		return terminated(command(d).Argv), nil
	}
	text, err := readStrings(t, q, d, at.Arguments, max(at.Environment, min(at.EnvironmentEnd, at.Arguments+vm.PageSize)), command(d).Argv)
	if len(text) < length || text[length-1] == 0 {
		return string(text[:min(length, len(text))]), err
	}
	if end := bytes.IndexByte(text, 0); end >= 0 {
		text = text[:end+1]
	}
	return string(text), nil
}

func environ(t *node.Task, q *fs.Query, d *proc.Description, _ processFile) (string, error) {
	if !hasProgram(d) || !d.Attributes.MayBeInspectedBy(q.Credentials) {
		return "", nil
	}
	at := command(d).Layout
	text, err := readStrings(t, q, d, at.Environment, at.EnvironmentEnd, command(d).Env)
	return string(text), err
}

// Version ties an open /proc/PID/mem to the program that the process runs now.
func (processes) Version(t *node.Task, ask *node.Ask, file uint64) (uint64, error) {
	d, err := proc.Describe(t, ask, parse(file).pid)
	return d.Attributes.Execs, err
}

// Access is for /proc/PID/mem, whose offsets are addresses.
func (processes) Access(t *node.Task, q *fs.Query, file, version uint64, offset int64, size int, data []byte) ([]byte, error) {
	pid := parse(file).pid
	if pid == proc.Init {
		return nil, nil
	}
	d, err := proc.Describe(t, &q.Asks[1], pid)
	if err != nil {
		return nil, unlessGone(err)
	} else if isOfAnotherJob(q, &d) {
		return nil, abi.EACCES
	}
	request := &proc.AccessMemory{PID: pid, Job: d.Job, Execs: version, By: q.Credentials, Addr: uint64(offset), Size: uint64(size), Data: data}
	moved, err := node.Do[[]byte](t, &q.Asks[0], t.Node.ID, request)
	if err == nil && len(moved) == 0 && size > 0 {
		return nil, abi.EIO
	}
	return moved, unlessGone(err)
}

func (processes) IsAddressed(file uint64) bool { return parse(file).kind == mem }
