package fs

import (
	"fmt"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/namespace"
	"rookery/internal/kernel/node"
)

// The links in /proc/PID/ns lead to the volume Namespaces, which has a file for each, and no directory.

func init() { codec.Register((*namespaceFile)(nil), NamespaceOf{}, namespace.ID(0)) }

// NamespaceLink is such a link.
func NamespaceLink(id namespace.ID) Link {
	file := Ref{Volume{Kind: Namespaces}, node.Name{Serial: uint64(id)}}
	return Link{Path: namespaceText(file), File: Node{Ref: file, Type: abi.S_IFREG}}
}

func namespaceAt(file Ref) namespace.ID { return namespace.ID(file.Inode.Serial) }

func namespaceText(file Ref) string {
	return fmt.Sprintf("%v:[%d]", namespace.Kind(namespaceAt(file)), file.number())
}

// namespaces is the Provider. Its files can only be opened.
type namespaces struct{ devices }

func (namespaces) Attributes(uint64) Attributes { return Attributes{Mode: abi.S_IFREG | 0o444} }

func (namespaces) Owner(*node.Node, uint64) (node.ID, node.Request) { return 0, nil }

func (p namespaces) Permit(_ *node.Task, q *Query, file uint64, access uint32) error {
	return q.Credentials.Permit(cred.File{Mode: p.Attributes(file).Mode}, access)
}

// A namespaceFile is one that is open. It keeps its namespace alive.
type namespaceFile struct {
	handle
	hold caps.Ticket
}

// OpenNamespace opens one for a process of a job. It may return ErrWait first.
func OpenNamespace(t *node.Task, ask *node.Ask, id namespace.ID, job node.Name, flags uint32) (caps.Ticket, error) {
	held, err := namespace.Hold(t, ask, id, job)
	if err != nil {
		return caps.Ticket{}, err
	}
	link := NamespaceLink(id)
	return caps.NewRoot(t.Node, &namespaceFile{handle{opened: opened{Node: link.File}}, held.Ticket}, flags, link.Path), nil
}

func (f *namespaceFile) Close(t *node.Task, _ *caps.Call) error {
	if f.hold.Cap != (caps.Cap{}) {
		f.hold.Drop(t.Node)
	}
	return nil
}

// NamespaceOf is the Operation whose answer is the namespace.ID of such a file. It fails with EINVAL for any other.
type NamespaceOf struct{}

// Apply implements caps.Operation.
func (NamespaceOf) Apply(_ *node.Task, d *caps.Description) (any, error) {
	if file, is := d.File().(*namespaceFile); is {
		return namespaceAt(file.opened.Ref), nil
	}
	return nil, abi.EINVAL
}
