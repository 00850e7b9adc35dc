package ipc

import (
	"testing"

	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
)

func TestAReplyIsWhereItsQuestionCameFrom(t *testing.T) {
	const client, server = 7, 8
	chip := nodetest.New(4)
	_, questions := NewPipe(chip.Nodes[0], 0, cred.Owner{}, MaxPipeSize)
	replies, replying := NewPipe(chip.Nodes[0], 0, cred.Owner{}, MaxPipeSize)
	write := func(on node.ID, thread int32, to caps.Cap, word byte) {
		op := &caps.Write{Bytes: []byte{word}, Caller: caps.Caller{TID: thread}}
		chip.Finish(t, chip.Start(on, func(t *node.Task, ask *node.Ask) (any, error) { return caps.DoCap[any](t, ask, to, op) }))
	}
	for round := range byte(9) {
		on := node.ID(1 + round%3)
		write(on, client, questions.Cap, round)
		write(0, server, replying.Cap, round)
		chip.Settle()
		op := &caps.Read{Size: 1, Caller: caps.Caller{TID: client}}
		read := chip.Start(on, func(t *node.Task, ask *node.Ask) (any, error) {
			data, err := caps.DoRead(t, ask, replies.Cap, op)
			return string(data.Bytes), err
		})
		waited := !read.Done
		if chip.Finish(t, read); waited != (round == 0) || read.Answer != string([]byte{round}) {
			t.Fatalf("round %d: the client read %q, and waited: %t", round, read.Answer, waited)
		}
	}
}
