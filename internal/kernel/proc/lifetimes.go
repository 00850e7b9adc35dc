package proc

import (
	"maps"
	"slices"

	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
)

// A script's pipelines are mostly of programs that end sooner than they could be moved. A compiler's driver is as quick, but it should
// move before it makes the files that its children will write. Nothing at the exec tells them apart, so a kernel remembers
// which programs have been brief, children and all. This is only advice for placement.

const (
	// BriefTicks is about what a move costs a program, with the round trips to its parent's pipes and files.
	BriefTicks = 2 * Slice
	mostBrief  = 64
)

// lifetimes lists the programs whose last run for a parent on this kernel was brief, the latest last.
type lifetimes struct{ brief []fs.Ref }

func (l *lifetimes) note(program fs.Ref, cost Cost) {
	if i := slices.Index(l.brief, program); i >= 0 {
		l.brief = slices.Delete(l.brief, i, i+1)
	}
	const bytesPerTick = 16 // system time will not do: it has the messages that a move would save
	if cost.User+(cost.Reads.Bytes+cost.Writes.Bytes)/bytesPerTick <= BriefTicks {
		l.brief = append(l.brief[max(0, len(l.brief)+1-mostBrief):], program)
	}
}

// SeemsBrief reports whether the last run of the process's program was.
func (p *Process) SeemsBrief() bool {
	return slices.Contains(p.table.lifetimes.brief, p.attributes.ExeFile.Ref)
}

// ParentHere returns its parent, if both are homed on this kernel.
func (p *Process) ParentHere() *Process {
	if !p.atHome() {
		return nil
	} else if parent := p.table.processes[p.attributes.Parent]; parent != nil && parent.atHome() {
		return parent
	}
	return nil
}

// Brood counts the children that it has yet to wait for. It is known only at the home.
func (p *Process) Brood() int { return len(p.children) }

// Gateway returns that of the live folder in which a Solitary process works, if it does.
func (p *Process) Gateway() (_ node.ID, has bool) {
	if !p.Solitary() {
		return 0, false
	}
	v := &p.attributes.FS.Cwd.Volume
	return v.Anchor, v.Kind == fs.Live
}

// KinHere counts the process's siblings and uncles that live on this kernel. It passes over very large families.
func (p *Process) KinHere() (count int) {
	const generations, mostLookedAt = 2, 64
	for range generations {
		if !p.atHome() {
			break
		}
		parent := p.table.processes[p.attributes.Parent]
		if parent == nil || len(parent.children) > mostLookedAt {
			break
		}
		for _, pid := range slices.Sorted(maps.Keys(parent.children)) {
			if pid != p.PID && !parent.children[pid].ended && p.table.processes[pid] != nil {
				count++
			}
		}
		p = parent
	}
	return count
}
