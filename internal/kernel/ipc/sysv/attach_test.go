package sysv

import (
	"testing"

	"rookery/internal/kernel/node/nodetest"
)

func TestASegmentNamesItsLastUserWhicheverReportComesFirst(t *testing.T) {
	const parent, child = 10, 11
	for _, order := range [][]int{{0, 1}, {1, 0}} {
		n := nodetest.New(1).Nodes[0]
		made := &create{kind: Segment, size: 1, next: -1, limits: Limits{Objects: 1, Bytes: 1}}
		if _, err := made.Serve(n.NewTask()); err != nil {
			t.Fatal(err)
		}
		s := all(n, Segment)[0].(*segment)
		right := attachment{cap: s.cap, id: s.id}
		forkAndExit := []report{{right: right, change: 1, made: 1, pid: parent}, {right: right, change: -1, made: 2, pid: child}}
		for _, i := range order {
			forkAndExit[i].Deliver(n, 0)
		}
		if s.lastUser != child {
			t.Errorf("in the order %v the last user is %d", order, s.lastUser)
		}
	}
}
