package record

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"rookery/internal/control/chip/config"
	"rookery/internal/kernel/event"
	"rookery/internal/riscv"
)

// A transfer takes a job's events from the chip that it ran on to another. Core n stays core n, counted round and round
// if the other has fewer. But a thread that was kept on some cores by its instructions is kept on those that have them.
type transfer struct {
	from, to config.Description
	// used are the extensions that the job has, of those that a core may lack.
	used riscv.Extensions
	sets map[event.Kernels]*coreSet
}

type coreSet struct {
	event.Kernels
	// able lists its cores, if it follows from the thread's instructions and is not what it was.
	able []int
}

// mostSets bounds those that are remembered.
const mostSets = 1 << 16

// Fits refuses a chip that could not have run the same instructions.
func (r *Record) Fits(d config.Description) error {
	_, err := r.transferTo(d)
	return err
}

func (r *Record) transferTo(d config.Description) (*transfer, error) {
	t := &transfer{from: r.Chip, to: d, sets: map[event.Kernels]*coreSet{}}
	for _, share := range r.Run.Extensions {
		for name := range strings.SplitSeq(share.Name, "+") {
			if bit := slices.Index(riscv.ExtensionNames, name); bit >= 0 {
				t.used |= 1 << bit
			} else if name == riscv.CustomName {
				t.used |= riscv.AllCustoms
			}
		}
	}
	if t.used&riscv.AllCustoms != 0 && !d.SameCustoms(r.Chip) {
		return nil, errors.New("the job has used custom instructions, so this chip must define the same ones in the same order, at any cost: or else run the job again on it")
	}
	for _, c := range r.Chip.Cores {
		if len(t.able(d, c)) == 0 {
			return nil, fmt.Errorf("the job may have used %s on its %q cores, and no core of this chip has all that: a record keeps its instructions, so run the job again on this chip",
				t.describe(c), c.Type)
		}
	}
	return t, nil
}

func (t *transfer) describe(c config.CoreType) string {
	needs := t.from.Extensions(c) & t.used
	text := strings.Join(needs.Names(), ", ")
	if needs&riscv.AllCustoms != 0 {
		text = strings.Join(slices.Concat(c.Instructions, needs.Names()), ", ")
	}
	if needs&riscv.V != 0 {
		text += fmt.Sprintf(" with a vlen of %d", c.VLEN)
	}
	return text
}

// able lists the cores of a chip that can run whatever the job ran on a type of core.
func (t *transfer) able(d config.Description, like config.CoreType) (ids []int) {
	needs, first := t.from.Extensions(like)&t.used, 0
	for _, c := range d.Cores {
		if needs&^d.Extensions(c) == 0 && (needs&riscv.V == 0 || c.VLEN == like.VLEN) {
			for i := range c.Count {
				ids = append(ids, first+i)
			}
		}
		first += c.Count
	}
	return ids
}

func (t *transfer) setFor(allowed event.Kernels) *coreSet {
	var members, moved []int
	for id := range t.from.Kernels() {
		if allowed.Has(id) {
			members, moved = append(members, id), append(moved, id%t.to.Kernels())
		}
	}
	set := new(coreSet)
	if i := slices.IndexFunc(t.from.Cores, func(c config.CoreType) bool { return slices.Equal(t.able(t.from, c), members) }); i >= 0 {
		if moved = t.able(t.to, t.from.Cores[i]); !slices.Equal(moved, members) {
			set.able = moved
		}
	} else if allowed == "" { // no type has only what all have
		return set
	}
	bits, count := make([]byte, (t.to.Kernels()+7)/8), 0
	for _, id := range moved {
		count += int(^bits[id/8] >> (id % 8) & 1)
		bits[id/8] |= 1 << (id % 8)
	}
	if count < t.to.Kernels() || allowed != "" && set.able == nil {
		set.Kernels = event.Kernels(bits)
	}
	return set
}

// apply changes events in place.
func (t *transfer) apply(events []event.Event) error {
	cores := uint16(t.to.Kernels())
	for i := range events {
		e := &events[i]
		if e.Allowed != "" && len(e.Allowed) != (t.from.Kernels()+7)/8 {
			return damaged("an event is of another chip")
		}
		if len(t.sets) > mostSets {
			clear(t.sets)
		}
		if t.sets[e.Allowed] == nil {
			t.sets[e.Allowed] = t.setFor(e.Allowed)
		}
		set := t.sets[e.Allowed]
		place := func(kernel uint16) uint16 {
			if set.able != nil && !set.Has(int(kernel%cores)) {
				return uint16(set.able[int(kernel)%len(set.able)])
			}
			return kernel % cores
		}
		was, now := e.Kernel, place(e.Kernel)
		if e.Allowed, e.Kernel = set.Kernels, now; e.Kind == event.Leave {
			e.Number = uint64(place(uint16(e.Number)))
		}
		for j := range e.Messages {
			for _, kernel := range [...]*uint16{&e.Messages[j].From, &e.Messages[j].To} {
				if *kernel == was {
					*kernel = now
				} else {
					*kernel %= cores
				}
			}
		}
	}
	return nil
}
