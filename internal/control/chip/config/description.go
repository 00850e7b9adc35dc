// Package config says what a chip is: its cores, costs and hosts. It reads and checks chip files, and the quantities in them.
package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"reflect"
	"slices"
	"time"

	"rookery/chips"
	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/replica"
	"rookery/internal/tuning"
)

// MaxKernels is the most cores that a chip can have: as many as glibc's set of CPUs holds.
const MaxKernels = 1024

// Description is what a chip file says. docs/chip-file.md is its reference.
type Description struct {
	// Pace makes slower cores really get through fewer instructions.
	// It is off because the resting only makes jobs slower, and a report models the clocks without it. Turn it on to see how a program
	// behaves when its cores differ in speed. Its effect was not measured, and it has no journal entry of its own;
	// journal/modelled-time.md has the model.
	Pace bool `toml:"pace" json:"pace"`
	// UserCounters lets guests read cycle, instret and Zihpm's counters, which gives a program its own exact count of instructions.
	// It is off because Linux forbids them, so that such a program would crash there. Turn it on to measure. See journal/ptrace.md.
	UserCounters bool `toml:"user_counters,omitempty" json:"user_counters,omitempty"`
	// Durability is empty if the command is to choose.
	Durability hostnet.Durability `toml:"durability,omitempty" json:"durability"`
	// LeastMoves makes the balancer move at least so many running threads a second, if it finds them. It
	// passes over processes with one thread and more than 4 MiB.
	// That gives a load test its migrations: the typical day takes 5,000. It is off because such moves only cost: at 100 on 16
	// kernels, one gcc -O2 took 81 s for 8, before large processes were passed over. Turn it on for load tests alone. See
	// journal/hot-pages.md and journal/audit.md.
	LeastMoves int `toml:"least_moves" json:"least_moves"`
	// Without has the short cuts and rules that are switched off. That gains nothing, and is for measuring what they are worth. No chip
	// file has it. See journal/switches.md.
	Without tuning.Set `toml:"-" json:"without,omitzero"`
	// Latency is how long a message between cores takes in a report's model. Zero is the default.
	Latency Duration `toml:"latency,omitzero" json:"latency"`
	// Costs are the rest of that model's. Nil stands for the defaults.
	Costs  *Costs     `toml:"costs,omitempty" json:"costs,omitempty"`
	Fabric Fabric     `toml:"fabric,omitempty" json:"fabric,omitzero"`
	OS     OS         `toml:"os,omitempty" json:"os,omitzero"`
	Cores  []CoreType `toml:"cores" json:"cores"`
	// Instructions are those of the designer's own.
	Instructions []Instruction `toml:"instructions,omitempty" json:"instructions,omitempty"`
	// Failures is how many hosts may be lost at once: 1 or 2. Zero is the default, which depends on the number of hosts.
	Failures int `toml:"failures,omitzero" json:"failures,omitempty"`
	// WasLarge says that the chip succeeds one whose default was 2. No chip file has it, so hosts need not agree in it.
	WasLarge bool `toml:"-" json:"was_large,omitempty"`
	// SharesRoot says that the chip began with an archive's files in its shared /root. Directories and start-up files in
	// its image's /root then do not make that private, as up to 0.4.0. No chip file has this either.
	SharesRoot bool `toml:"-" json:"shares_root,omitempty"`
	// LostAfter is how long a host must be silent before the others remove it. Zero is the default.
	LostAfter Duration `toml:"lost_after,omitzero" json:"lost_after,omitempty"`
	Hosts     []Host   `toml:"hosts" json:"hosts"`
}

// CoreType describes a run of equal cores.
type CoreType struct {
	Type  string `toml:"type" json:"type"`
	Count int    `toml:"count" json:"count"`
	Clock Hertz  `toml:"clock" json:"clock"`
	ISA   ISA    `toml:"isa" json:"isa"`
	// VLEN is the bits in a vector register, or 0 if the ISA has none.
	VLEN int `toml:"vlen" json:"vlen,omitempty"`
	// Agnostic is "ones" and VL is "half" for the vector.Quirks, and otherwise they are empty.
	Agnostic string `toml:"agnostic,omitempty" json:"agnostic,omitempty"`
	VL       string `toml:"vl,omitempty" json:"vl,omitempty"`
	Memory   Bytes  `toml:"memory" json:"memory"`
	// Instructions names those of the Description that these cores have.
	Instructions []string `toml:"instructions,omitempty" json:"instructions,omitempty"`
	Timing       `json:"timing,omitzero"`
}

// Host is a machine that runs a share of the instances.
type Host struct {
	Name    string `toml:"name" json:"name"`
	Address string `toml:"address" json:"address"`
}

const (
	LeastMemory Bytes = 1 << 20
	// MaxLeastMoves bounds Description.LeastMoves, far above what a chip can do.
	MaxLeastMoves = 1_000_000
)

// Corvid describes a chip of so many cores, big and little in the proportions of chips/corvid.toml.
// The big ones come first, and there is at least one.
func Corvid(kernels int) Description {
	d, err := Parse(chips.Corvid)
	if err != nil {
		panic(err)
	}
	return d.Scaled(kernels)
}

// Scaled returns a chip of two types of core with so many in all, in the same proportions.
func (d Description) Scaled(kernels int) Description {
	d.Cores = slices.Clone(d.Cores)
	big := max(1, kernels*d.Cores[0].Count/d.Kernels())
	d.Cores[0].Count, d.Cores[1].Count = big, kernels-big
	if kernels == big {
		d.Cores = d.Cores[:1]
	}
	return d
}

// Kernels counts the cores.
func (d Description) Kernels() (n int) {
	for _, c := range d.Cores {
		n += c.Count
	}
	return n
}

// Replicated reports whether the chip survives the loss of an instance.
func (d Description) Replicated() bool { return d.Kernels() >= 3 }

// MessageLatency is Latency, or its default.
func (d Description) MessageLatency() time.Duration {
	return cmp.Or(time.Duration(d.Latency), time.Microsecond)
}

// A host that is cut off has stopped well within leastPatience, so its lease has ended before it is removed.
const defaultPatience, leastPatience = 20 * time.Second, 3 * time.Second

// Patience is LostAfter, or its default.
func (d Description) Patience() time.Duration {
	return cmp.Or(time.Duration(d.LostAfter), defaultPatience)
}

// Same reports whether two descriptions are of one chip. The addresses of its hosts may differ.
func (d Description) Same(other Description) bool {
	return d.SameButForHosts(other) && SameNames(d.Hosts, other.Hosts)
}

func SameNames(a, b []Host) bool {
	return slices.EqualFunc(a, b, func(a, b Host) bool { return a.Name == b.Name })
}

func (d Description) SameButForHosts(other Description) bool {
	return d.Pace == other.Pace && d.Without == other.Without && d.UserCounters == other.UserCounters &&
		d.Durability == other.Durability && d.LeastMoves == other.LeastMoves && d.MessageLatency() == other.MessageLatency() &&
		d.Failures == other.Failures && d.ModelCosts() == other.ModelCosts() && d.Fabric == other.Fabric && d.OS == other.OS &&
		d.SameCores(other)
}

// SameCores reports whether two chips have the same cores, down to what their own instructions do and cost.
func (d Description) SameCores(other Description) bool {
	return reflect.DeepEqual(d.Cores, other.Cores) && reflect.DeepEqual(d.Instructions, other.Instructions)
}

// Core returns the type of core id.
func (d Description) Core(id int) CoreType {
	for _, c := range d.Cores {
		if id < c.Count {
			return c
		}
		id -= c.Count
	}
	panic("no such core")
}

// Fastest lists the cores that have the highest clock speed.
func (d Description) Fastest() (ids []int) {
	var best Hertz
	for id := range d.Kernels() {
		switch clock := d.Core(id).Clock; {
		case clock > best:
			best, ids = clock, append(ids[:0], id)
		case clock == best:
			ids = append(ids, id)
		}
	}
	return ids
}

func (d Description) Check() error {
	if err := d.Durability.Check(); err != nil && d.Durability != "" {
		return err
	}
	if d.LeastMoves < 0 {
		return errors.New("least_moves cannot be negative")
	}
	if len(d.Cores) == 0 {
		return errors.New("there are no cores: add a [[cores]] table with a type and a count")
	}
	for i, c := range d.Cores {
		switch {
		case c.Type == "":
			return fmt.Errorf("[[cores]] table %d has no type", i+1)
		case c.Count < 1 || c.Count > MaxKernels:
			return fmt.Errorf("the count of %q cores is %d, and must be from 1 to %d", c.Type, c.Count, MaxKernels)
		case c.Memory < LeastMemory:
			return fmt.Errorf("the memory of %q cores is %v, and must be at least %v", c.Type, c.Memory, LeastMemory)
		}
		if err := cmp.Or(c.checkVLEN(), c.checkQuirks(d.Cores)); err != nil {
			return err
		}
	}
	if d.Kernels() > MaxKernels {
		return fmt.Errorf("there are %d cores, and %d is the most", d.Kernels(), MaxKernels)
	}
	return cmp.Or(d.checkInstructions(), d.checkHosts())
}

// CheckSpread refuses to found a chip that is meant to bear the loss of any host, and cannot.
func (d Description) CheckSpread() error {
	if hosts := len(d.Hosts); hosts >= replica.LeastHosts && 2*((d.Kernels()+hosts-1)/hosts) >= d.Kernels() {
		return fmt.Errorf("of %d kernels on %d hosts, one host would have half, and no majority would survive its loss: use one kernel more or less, or another host",
			d.Kernels(), hosts)
	}
	if hosts := len(d.Hosts); hosts >= replica.HostsForTwo && d.Layout().Bears() < d.Failures {
		return fmt.Errorf("of %d kernels on %d hosts, two hosts would have half, and no majority would survive their loss: use more kernels, or failures = 1",
			d.Kernels(), hosts)
	}
	return nil
}

// CheckFailures refuses to make a chip that could never have the hosts for them. Its file need not name any, since Slurm may.
func (d Description) CheckFailures() error {
	if d.Failures > 1 && len(d.Hosts) < replica.LeastHosts {
		return fmt.Errorf("failures = %d takes %d hosts, and a chip that begins on fewer than %d can add none: see docs/hosts.md",
			d.Failures, replica.HostsForTwo, replica.LeastHosts)
	}
	return nil
}

func (d Description) checkHosts() error {
	if len(d.Hosts) > d.Kernels() {
		return fmt.Errorf("there are %d hosts for only %d cores", len(d.Hosts), d.Kernels())
	}
	if d.Patience() < leastPatience {
		return fmt.Errorf("lost_after is %v, and must be at least %v", d.LostAfter, leastPatience)
	}
	named := map[string]bool{}
	for i, h := range d.Hosts {
		if h.Name == "" || named[h.Name] {
			return fmt.Errorf("[[hosts]] table %d needs a name of its own", i+1)
		}
		named[h.Name] = true
		if _, _, err := net.SplitHostPort(h.Address); err != nil {
			return fmt.Errorf("the address of host %q is %q, and must be HOST:PORT", h.Name, h.Address)
		}
	}
	return nil
}

// Layout says which instances a new chip has, and where if its hosts are alike.
func (d Description) Layout() replica.Layout {
	return replica.Layout{Kernels: d.Kernels(), Hosts: len(d.Hosts), Failures: d.Failures}
}
