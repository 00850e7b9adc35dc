package sim

import (
	"errors"
	"syscall"

	"rookery/internal/replication/replica"
)

// room is replica.Room, for a chip with Options.Capacity.
type room struct {
	chip     *Chip
	instance *instance
	claims   map[int]replica.Claim // by kernel
}

// shareDisk gives an instance that is starting its part in the host's disk.
func (c *Chip) shareDisk(in *instance, cfg *replica.Config) {
	in.room = &room{c, in, map[int]replica.Claim{}}
	in.disk.takes = func(bytes int) bool { return int64(bytes) <= in.room.Free()-c.hidden }
	cfg.Room, cfg.LogSpace = in.room, c.opts.Capacity/4
}

// HideRoom makes writes fail while so many bytes still seem to be free, as a quota does.
func (c *Chip) HideRoom(bytes int64) { c.hidden = bytes }

// Occupy has another program hold so many bytes of a host's disk.
func (c *Chip) Occupy(host int, bytes int64) { c.hosts[host].occupied = bytes }

func (r *room) Free() int64 {
	free := r.chip.opts.Capacity - r.chip.hosts[r.instance.host].occupied
	for id, in := range r.chip.instances {
		if in.host == r.instance.host {
			free -= int64(r.chip.DiskUse(id))
		}
	}
	return max(0, free)
}

func (r *room) Claim(kernel int, c replica.Claim) (others replica.Claim) {
	r.claims[kernel] = c
	for _, in := range r.chip.instances {
		if in.host != r.instance.host || in.room == nil || in.process == nil && in.room != r {
			continue
		}
		for k, claim := range in.room.claims {
			if in.room != r || k != kernel {
				others = others.Join(claim)
			}
		}
	}
	return others
}

func (r *room) Lacked(err error) bool { return errors.Is(err, syscall.ENOSPC) }

// Usurped takes what is occupied to have been so before the chip began.
func (r *room) Usurped(int64) int64 { return 0 }
func (r *room) Inherited() int64    { return 0 }
