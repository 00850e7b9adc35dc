package controller

import (
	"context"
	"fmt"
	"math"
	"testing"
	"time"

	"rookery/internal/replication/members"
	"rookery/internal/replication/replica"
)

const freeRoom = 1 << 40

// roomyPeers are hosts of which the first few answer, and have freeRoom.
type roomyPeers struct {
	Peers
	answering int
}

func (roomyPeers) HostName(host int) string { return fmt.Sprint(host) }

func (p roomyPeers) MeasureRooms(_ context.Context, hosts []int) map[int]DiskRoom {
	rooms := map[int]DiskRoom{}
	for _, host := range hosts {
		if host < p.answering {
			rooms[host] = DiskRoom{Free: freeRoom}
		}
	}
	return rooms
}

// removalFits asks whether the last of four hosts may leave, of which so many answer. It has six seats of that size and keeps their
// files, and each of the others gets two. Their heartbeats name their disks, and tell of some room.
func removalFits(t *testing.T, answering int, seat func(room int64) int64, devices [4]string, told int64) bool {
	r := members.Found(replica.Layout{Kernels: 8, Hosts: 4}).With([]members.Decree{{Wish: members.Wish{Host: 3, Name: "d"}}})
	sizes := map[int]int64{}
	for kernel := range 8 {
		sizes[kernel] = seat(freeRoom)
	}
	s := &Controller{net: roomyPeers{answering: answering}, patience: time.Minute, peers: map[int]*peer{}}
	for host, device := range devices {
		s.peers[host] = &peer{Heartbeat: Heartbeat{Device: device, Vitals: members.Vitals{Room: told}}}
	}
	s.own = s.peers[0].Heartbeat
	return s.thatFit(t.Context(), r, replica.Census{0: {Seating: replica.Seating{Sizes: sizes}}}, []replica.Change{{Kind: replica.PlanRemove, Host: 3}}) != nil
}

var ownDisks = [4]string{"a", "b", "c", "d"}

func TestHostsThatShareADiskShareItsRoom(t *testing.T) {
	third := func(room int64) int64 { return room / 3 }
	for devices, want := range map[[4]string]bool{ownDisks: true, {"a", "a", "a", "a"}: false} {
		if got := removalFits(t, 4, third, devices, 0); got != want {
			t.Errorf("on the disks %v, the seats fit: %v", devices, got)
		}
	}
}

func TestAPlanGoesByTheRoomThatHostsHaveNow(t *testing.T) {
	small, whole := func(int64) int64 { return 1 }, func(room int64) int64 { return room }
	if removalFits(t, 4, whole, ownDisks, math.MaxInt64) {
		t.Error("seats move to disks that have filled since the last heartbeats")
	}
	if !removalFits(t, 3, small, ownDisks, 0) {
		t.Error("seats do not move to disks that have been emptied since")
	}
	if removalFits(t, 2, small, ownDisks, math.MaxInt64) {
		t.Error("seats move to a host that does not say what room it has")
	}
}
