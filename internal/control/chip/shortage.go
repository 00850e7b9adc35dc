package chip

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"rookery/internal/control/controller"

	"rookery/internal/control/chip/config"
	"rookery/internal/parallel"
	"rookery/internal/replication/members"
)

// A command that waits for a plan gives up if the controllers have put that off for lack of room.

// measureRooms leaves out the hosts that do not answer.
func (c *Chip) measureRooms(ctx context.Context, hosts []int) map[int]controller.DiskRoom {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	var mu sync.Mutex
	rooms := map[int]controller.DiskRoom{}
	_ = parallel.Each(len(hosts), max(1, len(hosts)), func(i int) error {
		if o, err := c.ask(ctx, hosts[i], rpc{Verb: measure}); err == nil {
			mu.Lock()
			defer mu.Unlock()
			rooms[hosts[i]] = o.Room
		}
		return nil
	})
	return rooms
}

// notePutOff adds to a list of hosts what the members' heartbeats say of plans that follow so many decrees.
func notePutOff(list []HostStatus, heartbeats []*controller.Heartbeat, known int) {
	for _, p := range heartbeats {
		if p == nil {
			continue
		}
		for _, short := range p.Shortages {
			if short.Known == known && short.Host < len(list) && !list[short.Host].isPutOff {
				s := &list[short.Host]
				s.Reason, s.isPutOff, s.lacksRoom = short.Reason, short.IsForHost, !short.IsForHost
			}
		}
	}
}

// stay is for a host whose coming or going has been put off, and returns why. One that was to go is wanted again, or it would be drained at some later time.
func (c *Chip) stay(ctx context.Context, host int, s HostStatus) error {
	if !s.Member {
		return fmt.Errorf("host %s has not been taken in, since %s: it joins by itself once there is room", s.Name, s.Reason)
	}
	_, err := c.wish(ctx, func(r *members.Membership, _ []config.Host) (members.Wish, error) {
		w := r.Wish(host)
		w.Name, w.Wanted = s.Name, true
		return w, nil
	})
	return errors.Join(fmt.Errorf("host %s stays, since %s: make room there, or add another host first", s.Name, s.Reason), err)
}
