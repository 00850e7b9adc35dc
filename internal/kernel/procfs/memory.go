package procfs

import (
	"fmt"
	"strings"

	"rookery/internal/abi"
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
	found := stateOf[mappedPaths](q)
	if err := found.step(t, mappings, &d.Attributes.FS); err != nil {
		return "", err
	}
	var b strings.Builder
	for i, m := range mappings {
		if m.Source != nil {
			m.Source = new(*m.Source)
			reader := readerOf(t, q)
			m.Source.Path, m.Source.Device, m.Source.Inode = found.paths[i], reader.ShowDevice(m.Source.Device), reader.ShowInode(m.Source.Inode, abi.S_IFREG)
		}
		if m.ShownStart < m.End {
			b.WriteString(describe(d, &m))
		}
	}
	return b.String(), nil
}

// mappedPaths finds the present path of each mapping.
type mappedPaths struct {
	paths []string
	next  fs.MappedName
}

func (f *mappedPaths) step(t *node.Task, mappings []vm.Listed, view *fs.Context) (err error) {
	for i := len(f.paths); i < len(mappings); i++ {
		var path string
		if source := mappings[i].Source; source != nil {
			if path, err = f.next.Step(t, source, view); err != nil {
				return err
			}
		}
		f.paths, f.next = append(f.paths, path), fs.MappedName{}
	}
	return nil
}

func mapsLine(d *proc.Description, m *vm.Listed) string {
	rights := []byte("---p")
	for i, access := range []riscv.Access{riscv.Read, riscv.Write, riscv.Execute} {
		if m.Prot&access != 0 {
			rights[i] = "rwx"[i]
		}
	}
	if m.Shared {
		rights[3] = 's'
	}
	var source vm.Source
	var offset uint64
	switch heap := command(d).Layout.Heap; {
	case m.Source != nil && m.Source.Path != "":
		source, offset = *m.Source, m.Offset
	case m.End == vm.StackTop:
		source.Path = "[stack]"
	case m.Start < d.Break && m.End > heap:
		source.Path = "[heap]"
	}
	return rangeLine(m.ShownStart, m.End, string(rights), offset, &source)
}

func rangeLine(start, end uint64, rights string, offset uint64, source *vm.Source) string {
	line := fmt.Sprintf("%08x-%08x %s %08x %s %d", start, end, rights, offset, deviceText(source.Device), source.Inode)
	if source.Path == "" {
		return line + " \n"
	}
	return fmt.Sprintf("%-72s %s\n", line, strings.ReplaceAll(source.Path, "\n", `\012`))
}

const smapsLine = "%-16s%8d kB\n"

// residency divides up a mapping's resident bytes. No kernel knows who else has touched a page of a file, so those
// all count as shared, and in full towards Pss.
func residency(m *vm.Listed) []figure {
	ofFile, locked := m.Resident-min(m.Anonymous, m.Resident), uint64(0)
	if m.Marks&vm.Locked != 0 {
		locked = m.Resident
	}
	return []figure{
		{"Rss", m.Resident}, {"Pss", m.Proportional + ofFile}, {"Shared_Clean", ofFile}, {"Shared_Dirty", m.Inherited},
		{"Private_Clean", 0}, {"Private_Dirty", m.Anonymous - m.Inherited}, {"Referenced", m.Resident}, {"Anonymous", m.Anonymous},
		{"Swap", 0}, {"SwapPss", 0}, {"Locked", locked},
	}
}

func vmFlags(m *vm.Listed) string {
	text := "VmFlags: "
	for _, flag := range []struct {
		name string
		set  bool
	}{
		{"rd", m.Prot&riscv.Read != 0}, {"wr", m.Prot&riscv.Write != 0}, {"ex", m.Prot&riscv.Execute != 0}, {"sh", m.Shared},
		{"gd", m.Marks&vm.GrowsDown != 0 || m.End == vm.StackTop}, {"lo", m.Marks&vm.Locked != 0}, {"lf", m.Marks&vm.OnFault != 0},
		{"dc", m.Marks&vm.DontFork != 0}, {"wf", m.Marks&vm.WipeOnFork != 0}, {"dd", m.Marks&vm.DontDump != 0}, {"nh", m.Marks&vm.Sparse != 0},
	} {
		if flag.set {
			text += flag.name + " "
		}
	}
	return text + "\n"
}

func smaps(t *node.Task, q *fs.Query, d *proc.Description, _ processFile) (string, error) {
	return listMappings(t, q, d, func(d *proc.Description, m *vm.Listed) string {
		sizes := []figure{{"Size", m.End - m.ShownStart}, {"KernelPageSize", vm.PageSize}, {"MMUPageSize", vm.PageSize}}
		return mapsLine(d, m) + kilobytes(smapsLine, append(sizes, residency(m)...)) + vmFlags(m)
	})
}

func smapsRollup(t *node.Task, q *fs.Query, d *proc.Description, _ processFile) (string, error) {
	if !hasProgram(d) {
		return "", abi.ESRCH
	}
	mappings, err := proc.Maps(t, &q.Asks[1], d.PID)
	if err != nil || len(mappings) == 0 {
		return "", err
	}
	sum := residency(new(vm.Listed))
	for _, m := range mappings {
		for i, f := range residency(&m) {
			sum[i].value += f.value
		}
	}
	return rangeLine(mappings[0].Start, mappings[len(mappings)-1].End, "---p", 0, &vm.Source{Path: "[rollup]"}) + kilobytes(smapsLine, sum), nil
}
