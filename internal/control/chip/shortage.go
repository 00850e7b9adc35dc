package chip

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"rookery/internal/control/chip/config"
	"rookery/internal/parallel"
	"rookery/internal/replication/members"
	"rookery/internal/replication/replica"
)

// A plan whose seats would not fit is put off. The controller that presides says so in its heartbeat, and a command that waits for the plan gives up.
//
// Invariant: the room is measured for each decision. That in a heartbeat may be seconds older than the command.

// A shortage is why a plan is put off.
type shortage struct {
	// Host is the one that was to come or go, if the plan IsForHost, and else the one that lacks room.
	Host      int
	IsForHost bool
	Reason    string
	// Known counts the decrees for which it has been found.
	Known int
	since time.Time
}

// shortageLasts is how long one must before it is told. Until then a host may be removing files.
const shortageLasts = 3 * time.Second

// A diskRoom is what a host has for new seats.
type diskRoom struct {
	Free int64
	// OldDisks is the bytes that a host which has been a member frees when it is taken in again.
	OldDisks int64
}

// measureRooms leaves out the hosts that do not answer.
func (c *Chip) measureRooms(ctx context.Context, hosts []int) map[int]diskRoom {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	var mu sync.Mutex
	rooms := map[int]diskRoom{}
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

// shortageOf reports whether some host lacks the room for a plan. It is given the rooms of those that grow by that.
func (s *controller) shortageOf(r *members.Membership, plan replica.Change, growth map[int]int64, rooms map[int]diskRoom) (shortage, bool) {
	for _, host := range slices.Sorted(maps.Keys(rooms)) {
		p := s.peer(host)
		more := growth[host]
		for other, bytes := range growth {
			keepsItsDisks := bytes < 0 && !r.Wish(other).Wanted
			if other != host && p.Device != "" && s.peer(other).Device == p.Device && !keepsItsDisks {
				more += bytes
			}
		}
		need, room := more+p.Vitals.Reserve, rooms[host].Free+rooms[host].OldDisks
		if more <= 0 || need <= room {
			continue
		}
		why := fmt.Sprintf("host %s's disk has %d MiB free, and needs %d for the seats that it would get", s.chip.HostName(host), room>>20, need>>20+1)
		isForHost := plan.Kind != replica.PlanLevel && plan.Kind != replica.PlanWiden
		if isForHost {
			host = plan.Host
		}
		return shortage{host, isForHost, why, r.Len(), time.Now()}, true
	}
	return shortage{}, false
}

// thatFit returns the changes for which there is sure to be room, and notes the shortages. Only the census puts off the loss of a host.
func (s *controller) thatFit(ctx context.Context, r *members.Membership, census replica.Census, changes []replica.Change) (fitting []replica.Change) {
	var found []shortage
	for _, c := range changes {
		if c.Kind == replica.PlanAdd {
			c.Stranded = census.Stranded(r.Layout())
		}
		needs := census.Needs(r.Layout(), c)
		takers := s.chip.measureRooms(ctx, slices.Collect(maps.Keys(needs)))
		for host, room := range takers {
			c.Fits = c.Fits || needs[host] <= room.Free+room.OldDisks
		}
		if !c.Fits && len(takers) < len(needs) {
			continue
		}
		if c.Kind == replica.Lose || c.Kind == replica.PlanNarrow && s.Misses(c.Host) {
			fitting = append(fitting, c)
			continue
		}
		growth := census.Growth(r.Layout(), c)
		growing := slices.DeleteFunc(slices.Collect(maps.Keys(growth)), func(host int) bool { return growth[host] <= 0 })
		rooms := s.chip.measureRooms(ctx, growing)
		if short, is := s.shortageOf(r, c, growth, rooms); is {
			found = append(found, short)
		} else if len(rooms) == len(growing) {
			fitting = append(fitting, c)
		}
	}
	s.noteShortages(found)
	return fitting
}

func (s *controller) noteShortages(found []shortage) {
	var lasting []shortage
	for i := range found {
		short := &found[i]
		for _, old := range s.shortages {
			if old.Host == short.Host && old.IsForHost == short.IsForHost && old.Known == short.Known {
				short.since = old.since
			}
		}
		if time.Since(short.since) > shortageLasts {
			lasting = append(lasting, *short)
		}
	}
	s.shortages = found
	s.update(func() { s.own.Shortages = lasting })
}

// notePutOff adds to a list of hosts what the members' heartbeats say of plans that follow so many decrees.
func notePutOff(list []HostStatus, heartbeats []*heartbeat, known int) {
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
