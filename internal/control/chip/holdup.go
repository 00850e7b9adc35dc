package chip

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"rookery/internal/replication/instance"
)

// A fault makes clients wait, for as long as it lasts. This file finds the reason, so that they can tell their users.

// holdupLasts is how long a kernel must stand still to be worth a word. A take-over is far shorter.
const holdupLasts = 8 * time.Second

// A Holdup is why a client may have to wait.
type Holdup struct {
	// Kernels cannot run, and Via is the client's one instance if that is of no use.
	Kernels, Via []int
	// Unheard are those of the Kernels that may be running after all, on an instance that has not answered in time.
	Unheard []int
	Cause   string
}

// Holds reports whether there is anything to wait for.
func (h Holdup) Holds() bool { return len(h.Kernels) > 0 || len(h.Via) > 0 }

func (h Holdup) String() string {
	if len(h.Kernels) == 0 {
		return fmt.Sprintf("this command talks only to instance %d, which is out of touch with the chip (%s)", h.Via[0], h.Cause)
	}
	var parts []string
	if sure := slices.DeleteFunc(slices.Clone(h.Kernels), func(id int) bool { return slices.Contains(h.Unheard, id) }); len(sure) > 0 {
		parts = append(parts, fmt.Sprintf("kernels %s cannot run", spans(sure)))
	}
	if len(h.Unheard) > 0 {
		parts = append(parts, fmt.Sprintf("kernels %s do not answer", spans(h.Unheard)))
	}
	return fmt.Sprintf("%s (%s)", strings.Join(parts, ", and "), h.Cause)
}

// through narrows the holdup of all clients to that of one.
func (h Holdup) through(via *int) Holdup {
	if via != nil && slices.Contains(h.Via, *via) {
		h.Via = []int{*via}
	} else {
		h.Via = nil
	}
	return h
}

// Holdup says what holds up a client now, which may talk through one instance alone.
func (s Status) Holdup(via *int) Holdup { return s.holdupOfAll().through(via) }

func (s Status) holdupOfAll() (h Holdup) {
	for _, k := range s.Kernels {
		if k.State == Leaderless || k.State == instance.Waiting {
			h.Kernels = append(h.Kernels, k.ID)
		}
		if k.isUnheard {
			h.Unheard = append(h.Unheard, k.ID)
		}
	}
	absent := map[string][]int{}
	reached := 0
	for _, inst := range s.Instances {
		state := inst.State
		if inst.answers() {
			if state = "cut off"; !s.isCutOff(inst.ID) {
				reached++
				continue
			}
		}
		absent[state], h.Via = append(absent[state], inst.ID), append(h.Via, inst.ID)
	}
	for _, keeper := range s.Keepers {
		if !keeper.answers() {
			absent[keeper.State] = append(absent[keeper.State], keeper.ID)
		}
	}
	causes := describeStates(absent)
	if 2*reached <= len(s.Instances) {
		causes = append(causes, fmt.Sprintf("there is no majority, with %d of %d", reached, len(s.Instances)))
	} else if i := slices.IndexFunc(s.Instances, func(inst InstanceStatus) bool { return inst.Reason != "" }); len(causes) == 0 && i >= 0 {
		causes = append(causes, fmt.Sprintf("every instance answers, but %d is not up: %s", s.Instances[i].ID, s.Instances[i].Reason))
	} else if len(causes) == 0 {
		causes = append(causes, "every instance answers, so suspect the network between hosts or a slow disk")
	}
	for _, k := range s.Kernels {
		if k.Instance >= 0 && k.State == instance.Waiting && (k.cramped || s.Instance(k.Instance).awaited != "") {
			causes = append(causes, fmt.Sprintf("kernel %d waits for %s", k.ID, k.WaitsFor))
			break // one is enough to tell what is wrong
		}
	}
	h.Cause = strings.Join(causes, "; ")
	return h
}

func (inst InstanceStatus) answers() bool {
	return inst.State == instance.Up || inst.State == instance.CatchingUp
}

// isCutOff reports whether a fault in force keeps an instance from a majority.
func (s Status) isCutOff(id int) bool {
	return slices.Contains(s.Faults.Mute, id) || slices.ContainsFunc(s.Faults.Cuts, func(cut []int) bool {
		side := len(cut)
		if !slices.Contains(cut, id) {
			side = len(s.Instances) - len(cut)
		}
		return 2*side <= len(s.Instances)
	})
}

// A Lookout tells once of each holdup that lasts.
type Lookout struct {
	Via  *int
	Tell func(Holdup)

	// lasting is what has held in every look since began.
	lasting Holdup
	began   time.Time
	told    bool
}

// see takes what a look has found.
func (l *Lookout) see(h Holdup, now time.Time) {
	l.lasting = Holdup{Kernels: common(l.lasting.Kernels, h.Kernels), Via: common(l.lasting.Via, h.Via)}
	switch {
	case !l.lasting.Holds():
		l.lasting, l.began, l.told = h, now, false
	case !l.told && now.Sub(l.began) >= holdupLasts:
		l.Tell(h)
		l.told = true
	}
}

// mayRunUnheard reports whether a seat of a kernel has given no answer, though it is not known to be down or paused.
func mayRunUnheard(seats []int, all []InstanceStatus) bool {
	return slices.ContainsFunc(seats, func(id int) bool { return find(all, id).State == Silent || find(all, id).State == Unreachable })
}

func (inst InstanceStatus) isAmiss() bool {
	return inst.State != instance.Up || inst.awaited != "" || slices.ContainsFunc(inst.leads, func(k instance.KernelStatus) bool { return k.State == instance.Waiting })
}

func (c *Chip) hasCuts(ctx context.Context) bool {
	faults, _ := c.faults(ctx) // instances cannot apply what cannot be read
	return len(faults.Cuts) > 0 || len(faults.Mute) > 0
}

func common(a, b []int) []int {
	return slices.DeleteFunc(slices.Clone(a), func(id int) bool { return !slices.Contains(b, id) })
}

// spans writes ascending numbers as `rookery fault` takes them: 0-3,7.
func spans(ids []int) string {
	var parts []string
	for first, last := 0, 0; first < len(ids); first = last + 1 {
		for last = first; last+1 < len(ids) && ids[last+1] == ids[last]+1; {
			last++
		}
		if last == first {
			parts = append(parts, fmt.Sprint(ids[first]))
		} else {
			parts = append(parts, fmt.Sprintf("%d-%d", ids[first], ids[last]))
		}
	}
	return strings.Join(parts, ",")
}
