package fs

import (
	"reflect"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

// AnswersAmiss reports whether a message from a folder's server answers a question of another kind, or one that has yet to be asked.
// No such message is taken in, so whoever has a question knows the type of its answer.
func AnswersAmiss(n *node.Node, peer machine.Peer, m any) bool {
	kind, number := foldermsg.QuestionOf(m)
	if kind == nil {
		return false
	}
	g := gatewayPart.Of(n)
	if f := g.find(serversPart.Of(n).folders[peer]); f != nil && f.question(number) != nil {
		return reflect.TypeOf(f.question(number).message) != kind
	}
	return number > g.clock
}
