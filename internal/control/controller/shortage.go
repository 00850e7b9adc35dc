package controller

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"rookery/internal/replication/members"
	"rookery/internal/replication/replica"
)

// A plan whose seats would not fit is put off. The controller that presides says so in its heartbeat, and a command that waits for the plan gives up.
//
// Invariant: the room is measured for each decision. That in a heartbeat may be seconds older than the command.

// A Shortage is why a plan is put off.
type Shortage struct {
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

// A DiskRoom is what a host has for new seats.
type DiskRoom struct {
	Free int64
	// OldDisks is the bytes that a host which has been a member frees when it is taken in again.
	OldDisks int64
}

// shortageOf reports whether some host lacks the room for a plan. It is given the rooms of those that grow by that.
func (s *Controller) shortageOf(r *members.Membership, plan replica.Change, growth map[int]int64, rooms map[int]DiskRoom) (Shortage, bool) {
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
		why := fmt.Sprintf("host %s's disk has %d MiB free, and needs %d for the seats that it would get", s.net.HostName(host), room>>20, need>>20+1)
		isForHost := plan.Kind != replica.PlanLevel && plan.Kind != replica.PlanWiden
		if isForHost {
			host = plan.Host
		}
		return Shortage{host, isForHost, why, r.Len(), time.Now()}, true
	}
	return Shortage{}, false
}

// thatFit returns the changes for which there is sure to be room, and notes the shortages. Only the census puts off the loss of a host.
func (s *Controller) thatFit(ctx context.Context, r *members.Membership, census replica.Census, changes []replica.Change) (fitting []replica.Change) {
	var found []Shortage
	for _, c := range changes {
		if c.Kind == replica.PlanAdd {
			c.Stranded = census.Stranded(r.Layout())
		}
		needs := census.Needs(r.Layout(), c)
		takers := s.net.MeasureRooms(ctx, slices.Collect(maps.Keys(needs)))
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
		rooms := s.net.MeasureRooms(ctx, growing)
		if short, is := s.shortageOf(r, c, growth, rooms); is {
			found = append(found, short)
		} else if len(rooms) == len(growing) {
			fitting = append(fitting, c)
		}
	}
	s.noteShortages(found)
	return fitting
}

func (s *Controller) noteShortages(found []Shortage) {
	var lasting []Shortage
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
