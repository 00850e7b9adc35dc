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
		made.Root.Ref = Volume{Kind: Dev, Anchor: t.Node.ID, Number: part.Of(t.Node).newVolumeNumber()}.systemTop()
		err = onlyOptions(m.Options, "newinstance", "ptmxmode", "mode", "gid")
	case "proc", "sysfs", "devtmpfs":
		// As on Linux, only the owner of the processes, the network and the devices that these show may mount them.
		v := &made.Root.Volume
		v.Kind, err = Kind(slices.Index(systemTypes[:], m.Type)), onlyOptions(m.Options)
		switch {
		case v.Kind == Proc && by.AdministersPIDs():
			v.Top = uint64(by.PIDs().Name())
		case v.Kind == Sys && by.Administers(cred.NetworkKind), by.Capable(abi.CAP_SYS_ADMIN):
		default:
			return made, abi.EPERM
		}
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

// systemTop is the directory from which mountinfo names a mount's root, unless there is nothing above some other.
func (v Volume) systemTop() Ref {
	if v.Kind == Dev && v.Number != 0 {
		return (devptsOf(v) | wholeDevpts).file()
	} else if v.computed() {
		return Ref{Volume: v}
	}
	return v.root()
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
