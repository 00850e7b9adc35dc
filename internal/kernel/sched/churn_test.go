package sched

import (
	"testing"

	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
	"rookery/internal/kernel/vm"
	"rookery/internal/storage/image"
)

// The processes that come by invitation cannot be refused, so files must not take their room meanwhile.
func TestAnInvitationKeepsItsRoomUntilItLapses(t *testing.T) {
	const limit = 16 << 20
	chip := nodetest.New(2)
	guest, host := chip.Nodes[0], chip.Nodes[1]
	host.Self().Memory = limit
	chip.Finish(t, chip.Start(guest.ID, func(task *node.Task, ask *node.Ask) (any, error) {
		return nil, ask.Do(task, host.ID, askInvitation{})
	}))
	file, task := vm.NewObject(host, image.Hash{}, 0), host.NewTask()
	for file.WriteAt(task, make([]byte, vm.PageSize), file.Size()) == nil {
	}
	if used, room := vm.Of(host).Used(), Of(guest).churn.room.Bytes; room == 0 || used+room > limit {
		t.Errorf("a file took %d bytes of %d, and %d more are invited", used, limit, room)
	}
	host.BeginWindow(host.Now()+reservationTime, 0)
	if Of(host).BeginWindow(); vm.Spare(host) == 0 {
		t.Error("the room is still kept after the invitation has lapsed")
	}
}
