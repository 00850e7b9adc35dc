package caps

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register(ListFacts{}) }

// A Factual File has lines of its own in /proc/PID/fdinfo.
type Factual interface {
	Facts(n *node.Node) string
}

// ListFacts is the Operation whose answer is those lines, a string.
type ListFacts struct{}

// Apply implements Operation.
func (ListFacts) Apply(t *node.Task, d *Description) (any, error) {
	if file, has := d.File().(Factual); has {
		return file.Facts(t.Node), nil
	}
	return "", nil
}
