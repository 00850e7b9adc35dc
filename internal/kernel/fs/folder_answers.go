package fs

import (
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

// AnswersAmiss reports whether a message from a folder's server answers a question of another kind, or one that has yet to be asked.
// No such message is taken in, so whoever has a question knows the type of its answer.
func AnswersAmiss(n *node.Node, peer machine.Peer, m any) bool {
	switch m := m.(type) {
	case foldermsg.Listing:
		return !mayHaveAsked[foldermsg.List](n, peer, m.Question)
	case foldermsg.Fetched:
		return !mayHaveAsked[foldermsg.Fetch](n, peer, m.Question)
	case foldermsg.Excerpt:
		return !mayHaveAsked[foldermsg.Read](n, peer, m.Question)
	case foldermsg.Checked:
		return !mayHaveAsked[foldermsg.Check](n, peer, m.Question)
	case foldermsg.Probed:
		return !mayHaveAsked[foldermsg.Probe](n, peer, m.Question)
	case foldermsg.ModeProbed:
		return !mayHaveAsked[foldermsg.ProbeMode](n, peer, m.Question)
	case foldermsg.Held:
		return !mayHaveAsked[foldermsg.Hold](n, peer, m.Question)
	case foldermsg.Located:
		return !mayHaveAsked[foldermsg.Locate](n, peer, m.Question)
	case foldermsg.Locked:
		return !mayHaveAsked[foldermsg.Lock](n, peer, m.Question)
	}
	return false
}

func mayHaveAsked[Question any](n *node.Node, server machine.Peer, number uint64) bool {
	g := gatewayPart.Of(n)
	if f := g.find(serversPart.Of(n).folders[server]); f != nil && f.question(number) != nil {
		_, is := f.question(number).message.(Question)
		return is
	}
	return number <= g.clock
}
