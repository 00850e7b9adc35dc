package fs

import (
	"cmp"
	"slices"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/namespace"
	"rookery/internal/kernel/node"
)

// The file systems that a guest can mount.

// newSystem returns the mount of one, with no place yet.
func (m *MountCall) newSystem(t *node.Task) (made mount, err error) {
	by := m.Caller.Credentials
	made.Flags, made.Root.IsDir = m.Flags&restrictions, true
	made.System = fileSystem{Type: m.Type, Source: cmp.Or(m.Source[:min(len(m.Source), abi.NAME_MAX)], "none"), Owner: by.Users(), ReadOnly: m.Flags&abi.MS_RDONLY != 0}
	switch m.Type {
	case "tmpfs":
		made.Root.Ref, made.System.Options, err = m.newTmpfs(t)
	case "devpts":
		made.Root.Ref, err = m.newTerminals(t.Node), onlyOptions(m.Options, "newinstance", "ptmxmode", "mode", "gid")
	case "proc", "sysfs", "devtmpfs":
		// As on Linux, only the owner of the processes, the network and the devices that these show may mount them.
		if !by.Capable(abi.CAP_SYS_ADMIN) {
			return made, abi.EPERM
		}
		made.Root.Volume.Kind, err = Kind(slices.Index(systemTypes[:], m.Type)), onlyOptions(m.Options)
	default:
		err = abi.ENODEV
	}
	return made, err
}

// eachOption goes through a list such as "size=1m,mode=755".
func eachOption(options string, take func(name, value string) error) error {
	for option := range strings.SplitSeq(options, ",") {
		if name, value, _ := strings.Cut(option, "="); option != "" && take(name, value) != nil {
			return abi.EINVAL
		}
	}
	return nil
}

func onlyOptions(options string, known ...string) error {
	return eachOption(options, func(name, _ string) error {
		if !slices.Contains(known, name) {
			return abi.EINVAL
		}
		return nil
	})
}

// newTerminals returns the top of a devpts. It is a /dev/pts with a device of its own, which its terminals remember.
func (m *MountCall) newTerminals(n *node.Node) Ref {
	return Volume{Kind: Dev, Anchor: n.ID, Number: part.Of(n).newVolumeNumber()}.systemTop()
}

// systemTop is the directory from which mountinfo names a mount's root, unless there is nothing above some other.
func (v Volume) systemTop() Ref {
	if v.Kind == Dev && v.Number != 0 {
		return Ref{v, node.Name{Serial: ptsDirectory}}
	} else if v.computed() {
		return Ref{Volume: v}
	}
	return v.root()
}

// terminals returns the device of the devpts that the device which was found belongs to. For /dev/ptmx that is the one beside it.
func (p *Path) terminals() uint64 {
	first := Volume{Kind: Dev}
	if v := p.found.Volume; v.Kind == Dev && v != first {
		return v.device()
	} else if p.mounts != nil && v == first && p.found.Inode.Serial == ptmxFile {
		beside := p.mounts.found
		if beside.Inode.Serial = ptsDirectory; beside.descend() && beside.Volume.Kind == Dev {
			return beside.Volume.device()
		}
	}
	return first.device()
}

// keepNamespace returns the mount of a file of /proc/PID/ns. Mount namespaces are refused, since they could keep each other alive.
func (m *MountCall) keepNamespace(t *node.Task, file Ref) (mount, error) {
	id := namespaceAt(file)
	if namespace.Kind(id) == cred.MountKind {
		return mount{}, abi.EINVAL
	}
	held, err := namespace.Hold(t, &m.system, id, m.Caller.Job.Name())
	m.holds.add(file, held.Ticket)
	return mount{Root: site{Ref: file}, RootType: abi.S_IFREG, System: fileSystem{Type: systemTypes[Namespaces], Source: systemTypes[Namespaces]}}, err
}
