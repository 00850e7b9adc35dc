package chip

import (
	"testing"

	"rookery/internal/replication/instance"
)

func TestRoomIsMeasuredOnTheHostsThatAnswer(t *testing.T) {
	c := rpcServers(t, 4, 3)[0]
	rooms, free := c.measureRooms(t.Context(), []int{0, 1, 2, 3}), instance.Room(c.Instances())
	for host := range 4 {
		if room, told := rooms[host]; told != (host < 3) || told && (room.Free < free/2 || room.Free > 2*free) {
			t.Errorf("host %d has %+v, of a disk with %d bytes free; it has told: %t", host, room, free, told)
		}
	}
}
