package procfs

import (
	"fmt"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/namespace"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

// The files that show a process's namespaces, and what is in them.

func init() { codec.Register((*fs.MountLister)(nil)) }

// namespaceLinks lists /proc/PID/ns. The index of each is its kind plus one.
func (f processFile) namespaceLinks() (links []fs.Listed) {
	for kind := range cred.NamespaceKinds {
		f.index = int32(kind) + 1
		links = append(links, fs.Listed{Name: kind.String(), Entry: f.entry()})
	}
	f.index = forChildren
	return append(links, fs.Listed{Name: "pid_for_children", Entry: f.entry()})
}

const forChildren = int32(cred.NamespaceKinds) + 1

func (f processFile) namespaceLink(a *proc.Attributes) fs.Link {
	of, kind := a.Credentials, cred.NamespaceKind(f.index-1)
	if f.index == forChildren {
		of, kind = of.OfChild(), cred.PIDKind
	}
	return fs.NamespaceLink(namespace.Of(a.FS.Job.Name(), of, kind))
}

// ofUsers is a text about the process's user namespace, as that is now.
func ofUsers(text func(users, reader *cred.UserNamespace) string) processText {
	return func(t *node.Task, q *fs.Query, d *proc.Description, _ processFile) (string, error) {
		c := d.Attributes.Credentials
		if c.Users().Unfinished() {
			var err error
			if c, err = namespace.Refresh(t, c); err == node.ErrWait {
				return "", err
			}
		}
		return text(c.Users(), q.Credentials.Users()), nil
	}
}

func idMap(kind cred.IDKind) processText {
	return ofUsers(func(users, reader *cred.UserNamespace) string { return users.MapText(kind, reader) })
}

func setgroups(users, _ *cred.UserNamespace) string {
	if users != nil && users.GroupsDenied {
		return "deny\n"
	}
	return "allow\n"
}

// changeUsers has a request served at the home of the process's user namespace.
func changeUsers(t *node.Task, q *fs.Query, f processFile, request func(namespace.ID) node.Request) error {
	d, err := describe(t, q, f.pid)
	if err != nil {
		return err
	}
	users := d.Attributes.Credentials.Users()
	if users == nil || isOfAnotherJob(q, &d) {
		return abi.EPERM
	}
	return q.Asks[1].Do(t, namespace.Home(users.ID), request(users.ID))
}

func writeIDMap(kind cred.IDKind) func(*node.Task, *fs.Query, processFile, string) error {
	return func(t *node.Task, q *fs.Query, f processFile, text string) error {
		return changeUsers(t, q, f, func(id namespace.ID) node.Request {
			return namespace.WriteMap{ID: id, Kind: kind, Text: text, By: q.Credentials}
		})
	}
}

func writeSetgroups(t *node.Task, q *fs.Query, f processFile, text string) error {
	if text = strings.TrimRight(text, " \t\n"); text != "allow" && text != "deny" {
		return abi.EINVAL
	}
	return changeUsers(t, q, f, func(id namespace.ID) node.Request {
		return namespace.DenyGroups{ID: id, Deny: text == "deny", By: q.Credentials}
	})
}

// mounts is a text with a line for each.
func mounts(line func(m fs.Mounted) string) processText {
	return func(t *node.Task, q *fs.Query, d *proc.Description, _ processFile) (string, error) {
		list, err := stateOf[fs.MountLister](q).Step(t, &d.Attributes.FS)
		var b strings.Builder
		for _, m := range list {
			m.Root, m.Path, m.Source = mountEscapes.Replace(m.Root), mountEscapes.Replace(m.Path), mountEscapes.Replace(m.Source)
			m.Device = readerOf(t, q).ShowDevice(m.Device)
			b.WriteString(line(m))
		}
		return b.String(), err
	}
}

// Polling implements fs.Polled.
func (p processes) Polling(t *node.Task, q *fs.Query, file uint64) (*fs.Polling, error) {
	f := parse(file)
	if f.pid == 0 {
		return p.fixed.Polling(t, q, file)
	} else if !kinds[f.kind].ofMounts {
		return nil, nil
	}
	d, err := describe(t, q, f.pid)
	if err != nil {
		return nil, err
	}
	return fs.PollMounts(t, &d.Attributes.FS, d.Attributes.Credentials)
}

var mountEscapes = strings.NewReplacer(" ", `\040`, "\t", `\011`, "\n", `\012`, `\`, `\134`)

func mountinfoLine(m fs.Mounted) string {
	major, minor := abi.SplitDevice(m.Device)
	return fmt.Sprintf("%d %d %d:%d %s %s %s - %s %s %s\n", m.ID, m.Parent, major, minor, m.Root, m.Path, m.Options, m.Type, m.Source, m.SystemOptions)
}

// mountsLine joins the two lists of options, each of which begins with "ro" or "rw".
func mountsLine(m fs.Mounted) string {
	return fmt.Sprintf("%s %s %s %s 0 0\n", m.Source, m.Path, m.Type, min(m.Options[:2], m.SystemOptions[:2])+m.Options[2:]+m.SystemOptions[2:])
}
