package procfs

import (
	"bytes"
	"fmt"
	"strings"

	"rookery/internal/codec"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/vm"
	"rookery/internal/riscv"
)

// The files that list a process's mappings.

func init() { codec.Register((*mappedPaths)(nil)) }

func maps(t *node.Task, q *fs.Query, d *proc.Description, _ processFile) (string, error) {
	return listMappings(t, q, d, mapsLine)
}

func listMappings(t *node.Task, q *fs.Query, d *proc.Description, describe func(*proc.Description, *vm.Listed) string) (string, error) {
	if !hasProgram(d) {
		return "", nil
	}
	mappings, err := proc.Maps(t, &q.Asks[1], d.PID)
	if err != nil {
		return "", err
	}
	if q.State == nil {
		q.State = new(mappedPaths)
	}
	found := q.State.(*mappedPaths)
	if err := found.step(t, mappings, d.Attributes.FS.Mounts); err != nil {
		return "", err
	}
	var b strings.Builder
	for i, m := range mappings {
		if m.Source != nil {
			m.Source = new(*m.Source)
			m.Source.Path = found.paths[i]
		}
		b.WriteString(describe(d, &m))
	}
	return b.String(), nil
}

// mappedPaths finds the present path of each mapping.
type mappedPaths struct {
	paths []string
	next  fs.MappedName
}

func (f *mappedPaths) step(t *node.Task, mappings []vm.Listed, mounts *fs.Mounts) (err error) {
	for i := len(f.paths); i < len(mappings); i++ {
		var path string
		if source := mappings[i].Source; source != nil {
			if path, err = f.next.Step(t, source, mounts); err != nil {
				return err
			}
		}
		f.paths, f.next = append(f.paths, path), fs.MappedName{}
	}
	return nil
}

func mapsLine(_ *proc.Description, m *vm.Listed) string {
	rights := []byte("---p")
	for i, access := range []riscv.Access{riscv.Read, riscv.Write, riscv.Execute} {
		if m.Prot&access != 0 {
			rights[i] = "rwx"[i]
		}
	}
	if m.Shared {
		rights[3] = 's'
	}
	switch line := fmt.Sprintf("%08x-%08x %s ", m.Start, m.End, rights); {
	case m.Source != nil && m.Source.Path != "":
		return fmt.Sprintf("%-72s %s\n", fmt.Sprintf("%s%08x 00:00 0", line, m.Offset), m.Source.Path)
	case m.End == vm.StackTop:
		return fmt.Sprintf("%-72s [stack]\n", line+"00000000 00:00 0")
	default:
		return line + "00000000 00:00 0 \n"
	}
}

// smaps takes all the pages of a file to be in memory. It does not know which are shared.
func smaps(t *node.Task, q *fs.Query, d *proc.Description, _ processFile) (string, error) {
	return listMappings(t, q, d, func(d *proc.Description, m *vm.Listed) string {
		b, locked := bytes.NewBufferString(mapsLine(d, m)), uint64(0)
		if m.Marks&vm.Locked != 0 {
			locked = m.Resident
		}
		sizes := []uint64{m.End - m.Start, vm.PageSize, vm.PageSize, m.Resident, 0, locked}
		for i, name := range []string{"Size:", "KernelPageSize:", "MMUPageSize:", "Rss:", "Swap:", "Locked:"} {
			fmt.Fprintf(b, "%-16s%8d kB\n", name, sizes[i]>>10)
		}
		return b.String()
	})
}
