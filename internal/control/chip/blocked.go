package chip

import (
	"fmt"
	"slices"
	"strings"

	"rookery/internal/replication/instance"
)

// Blocked is some kernels that all wait for one thing.
type Blocked struct {
	Kernels  []int  `json:"kernels"`
	WaitsFor string `json:"waits_for"`
	// Text says both.
	Text string `json:"text"`
}

// waitsFor words what holds a kernel up, which its leader has told in part. It is empty if nothing does.
func (c *Chip) waitsFor(k KernelStatus, told instance.KernelStatus, all []InstanceStatus) string {
	switch w := told.Wait; {
	case k.State == Leaderless:
		return "a leader: " + describeSeats(c.Layout().Seats(k.ID), all, "they have yet to elect one, or cannot hear each other")
	case find(all, k.Instance).awaited != "": // the kernels of an instance share its view of the store
		return find(all, k.Instance).awaited
	case w.Date:
		return "the date, for which its host must hear from another"
	case len(w.Seats) > 0:
		return "a quorum of its log: " + describeSeats(w.Seats, all, "instances "+spans(slices.Sorted(slices.Values(w.Seats)))+" do not answer it")
	case w.Majority:
		return "word from a majority, which comes by way of a keeper: " + describeSeats(c.All(), all, "all instances are up, so it is cut off")
	case w.Memory:
		return "memory, since no host that can stand in has room for it within its --host-memory: " +
			describeSeats(c.Layout().Seats(k.ID)[:1], all,
				"its own instance is cut off, or has come from a lost host to one with no disk for it: give that room in /var/tmp, or add a host")
	case w.Disk:
		return "room to be saved, on the disk of its state folder, which other programs have filled, or the copies of a host that has gone"
	case w.Log:
		return "room on the disk to be saved, or memory for its log, which the kernels of other hosts have taken: it takes its input slowly"
	case len(w.Kernels) > 0:
		return "an answer from kernels " + spans(w.Kernels)
	case w.Pool:
		return "memory for a guest, since its host holds more than fits its --host-memory and has no disk for the rest: " +
			"give it room in /var/tmp, bring back what it stands in for, or end a job"
	}
	return ""
}

// describeSeats says which of some instances are not up, or else something other.
func describeSeats(seats []int, all []InstanceStatus, otherwise string) string {
	byState := map[string][]int{}
	for _, id := range slices.Sorted(slices.Values(seats)) {
		if state := find(all, id).State; state != instance.Up {
			byState[state] = append(byState[state], id)
		}
	}
	if len(byState) == 0 {
		return otherwise
	}
	return strings.Join(describeStates(byState), "; ")
}

func describeStates(byState map[string][]int) (parts []string) {
	for state, ids := range byState {
		parts = append(parts, fmt.Sprintf("instances %s are %s", spans(ids), state))
	}
	slices.Sort(parts)
	return parts
}

// blocked groups the kernels that wait by what they wait for.
func blocked(kernels []KernelStatus) []Blocked {
	groups := []Blocked{}
	for _, k := range kernels {
		if i := slices.IndexFunc(groups, func(b Blocked) bool { return b.WaitsFor == k.WaitsFor }); i >= 0 {
			groups[i].Kernels = append(groups[i].Kernels, k.ID)
		} else if k.WaitsFor != "" {
			groups = append(groups, Blocked{Kernels: []int{k.ID}, WaitsFor: k.WaitsFor})
		}
	}
	for i, b := range groups {
		if groups[i].Text = fmt.Sprintf("kernels %s wait for %s", spans(b.Kernels), b.WaitsFor); len(b.Kernels) == 1 {
			groups[i].Text = fmt.Sprintf("kernel %d waits for %s", b.Kernels[0], b.WaitsFor)
		}
	}
	return groups
}
