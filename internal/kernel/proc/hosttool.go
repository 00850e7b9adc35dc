package proc

import (
	"bytes"
	"cmp"
	"path"
	"slices"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

// A toolSearch looks for the host's tool of which a program is a copy.
type toolSearch struct {
	candidates []string
	compared   uint64 // the bytes that the first has in common with it
}

// standIn returns the path of the image's program that runs in the place of one which was built for the host, or "".
// Its only error is ErrWait.
//
// A tool is known by its path. A copy that a guest starts is known by its bytes. To compare it with every tool would
// fetch them all, so it must be a shell, or have the tool's name for its own or for its first argument.
func (l *loader) standIn(t *node.Task, a *Attributes, files *caps.Table) (string, error) {
	namesakes := []string{a.FS.ImageTool(t.Node, l.path), a.FS.ImageTool(t.Node, l.program.Source.Path)}
	if i := slices.IndexFunc(namesakes, fs.IsStandardTool); i >= 0 {
		return namesakes[i], nil
	} else if l.guardian == nil || cmp.Or(namesakes...) != "" {
		return "", nil
	}
	tool := ""
	if l.search == nil {
		names := []string{path.Base(l.program.Source.Path), "sh", "bash"}
		if len(l.Argv) > 0 {
			names = append(names, path.Base(l.Argv[0]))
		}
		l.search = &toolSearch{candidates: a.FS.HostTools(t.Node, names)}
	}
	defer func(own string) { l.path = own }(l.path)
	for s := l.search; tool == "" && len(s.candidates) > 0; s.candidates, s.compared = s.candidates[1:], 0 {
		l.path = s.candidates[0]
		same, err := false, l.open(t, a, files, &l.helper)
		if err == nil {
			same, err = s.compare(t, l.program, l.helper)
		}
		if err == node.ErrWait {
			return "", err
		} else if same {
			tool = a.FS.ImageTool(t.Node, l.path)
		}
		l.close(t.Node, &l.helper)
		l.opening = fs.OpenProgram{}
	}
	l.search = nil
	return tool, nil
}

// compare reports whether a program, of which only the head has been read, has the same bytes as a tool.
func (s *toolSearch) compare(t *node.Task, program, tool *executable) (bool, error) {
	const stride = 64 << 10
	if program.Size != tool.Size {
		return false, nil
	}
	for ; s.compared < uint64(tool.Size); s.compared += stride {
		size := min(stride, uint64(tool.Size)-s.compared)
		own, err := program.read(t, s.compared, size)
		if err != nil {
			return false, err
		}
		if other, err := tool.read(t, s.compared, size); err != nil || !bytes.Equal(own, other) {
			return false, err
		}
		program.pieces, tool.pieces = program.pieces[:1], nil
	}
	return true, nil
}

// describeStandIn returns nil unless the program is the image's, in the place of a tool of the host's. linker may be nil.
func (l *loader) describeStandIn(a *Attributes, main, linker *elfLayout, bias uint64) *fs.StandIn {
	switch {
	case !l.asTool || !a.FS.HasHostRoot() || l.program.File.Volume.Kind != fs.Image:
		return nil
	case linker == nil || strings.HasPrefix(path.Base(main.interpreter), "ld-musl"):
		return &fs.StandIn{ByName: linker != nil}
	}
	return &fs.StandIn{Linker: linker.start + bias, LinkerEnd: linker.end + bias}
}

// HostAccess says which programs the client of a job under `rookery riscv64` can run, and as whom.
type HostAccess struct {
	Machine uint16
	// Credentials are those with which the job began. They stand for the client's own.
	Credentials *cred.Credentials
}

// gains reports whether a program with the client's rights would have other ones than its caller.
func (h *HostAccess) gains(caller *cred.Credentials) bool {
	c, first := caller.Get(), h.Credentials.Get()
	return caller.Real() != h.Credentials.Real() || caller.Acting() != h.Credentials.Acting() || !slices.Equal(c.Groups, first.Groups) ||
		c.Permitted != first.Permitted || c.Bounding != first.Bounding || c.Inheritable != first.Inheritable || c.Ambient != first.Ambient ||
		c.Securebits&^abi.SECBIT_KEEP_CAPS != first.Securebits
}

// onHost is for a program of another architecture, in a job that has the host's root. It returns one with no memory, whose process
// is to stand for the program on the host, or else a *LoadError. That would escape whatever a guest has confined itself to.
func (l *loader) onHost(n *node.Node, a *Attributes, machine uint16) (*loaded, error) {
	failure := l.program.foreign(machine)
	failure.Withheld = true
	switch h, installed := a.Host, a.FS.IsHostTool(l.path) || a.FS.IsHostTool(l.program.Source.Path); {
	case l.guardian == nil && installed:
		failure.Reason = l.path + " is the host's program, which cannot run on the chip: start it without the emulator"
	case l.guardian == nil || h == nil || h.Machine != machine:
	case l.supervised || h.gains(l.by) || l.by.HasUnshared(a.FS.PIDs) || a.FS.RootMount != nil || a.FS.CwdMount != nil:
		failure.Reason = l.path + " is the host's program, which is not run for a process that has a tracer, a filter, a namespace, a mount, or other ids, groups or capabilities than the command"
	default:
		p := l.program
		return &loaded{space: vm.NewSpace(n), exe: p.Source.Path, exeFile: p.File, exeAt: p.At, credentials: l.by, onHost: true}, nil
	}
	return nil, failure
}
