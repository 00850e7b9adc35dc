package statedir

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"rookery/internal/control/chip/config"
	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/members"
	"rookery/internal/replication/replica"
)

// Instances is what package instance needs to reach the chip.
func (d *Dir) Instances() hostnet.Chip {
	chip := hostnet.Chip{State: d.State, Kernels: d.Kernels(), Durability: d.Durability, Here: d.Here, Entry: d.Entry, EntryAddress: d.EntryAddress, Key: d.Key, Build: d.Build}
	chip.Birth, chip.Moves, chip.Failures, chip.Weights = d.Birth, d.Moves, d.Failures, d.Weights
	if d.WasLarge && d.Failures == 0 {
		chip.Failures = 2
	}
	for _, h := range d.Hosts {
		chip.Hosts = append(chip.Hosts, h.Address)
	}
	if len(d.Founders) > 0 {
		chip.Identity = d.Founders[0]
	}
	return chip.Current()
}

// Layout says which instances there are now, and where.
func (d *Dir) Layout() replica.Layout { return d.Instances().Layout() }

func (d *Dir) Membership() *members.Membership { return d.Instances().Membership() }

// All lists the instances, keepers included.
func (d *Dir) All() (ids []int) {
	layout := d.Layout()
	for id := range layout.Instances() {
		if layout.Exists(id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// KernelIDs lists the kernels.
func (d *Dir) KernelIDs() []int { return d.All()[:d.Kernels()] }

// Local lists the instances of this host.
func (d *Dir) Local() (ids []int) {
	layout := d.Layout()
	for id := range layout.Instances() {
		if layout.Exists(id) && layout.HostOf(id) == d.Here {
			ids = append(ids, id)
		}
	}
	return ids
}

// ParseInstances reads lists of instances such as "0,3,8-11".
func (d *Dir) ParseInstances(lists ...string) (ids []int, err error) {
	for item := range strings.SplitSeq(strings.Join(lists, ","), ",") {
		from, to, isRange := strings.Cut(item, "-")
		if !isRange {
			to = from
		}
		first, err1 := strconv.Atoi(from)
		last, err2 := strconv.Atoi(to)
		if err1 != nil || err2 != nil || first > last {
			return nil, fmt.Errorf("%q is neither an instance nor a range: write them like 0,3,8-11", item)
		}
		if err := d.CheckInstances(first, last); err != nil {
			return nil, err
		}
		for id := first; id <= last; id++ {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids), nil
}

// CheckInstances fails unless the chip has these instances.
func (d *Dir) CheckInstances(ids ...int) error {
	layout := d.Layout()
	for _, id := range ids {
		if count := layout.Instances(); id < 0 || id >= count {
			return fmt.Errorf("there is no instance %d: this chip has 0 to %d", id, count-1)
		} else if !layout.Exists(id) {
			return fmt.Errorf("instance %d was a keeper on host %s, which is no member", id, d.HostName(layout.HostOf(id)))
		}
	}
	return nil
}

// IsOutside reports whether this machine is none of the chip's hosts.
func (d *Dir) IsOutside() bool { return d.Here == hostnet.Outside }

// AllHosts lists the hosts by their places, members or not.
func (d *Dir) AllHosts() []config.Host {
	chip := d.Instances()
	hosts := make([]config.Host, len(chip.Hosts))
	copy(hosts, d.Hosts)
	for i := range hosts {
		hosts[i] = config.Host{Name: cmp.Or(chip.Membership().Wish(i).Name, hosts[i].Name), Address: chip.Hosts[i]}
	}
	return hosts
}

func (d *Dir) AddressOf(host int) string { return d.AllHosts()[host].Address }

func (d *Dir) HostName(host int) string {
	if all := d.AllHosts(); host < len(all) {
		return all[host].Name
	}
	return fmt.Sprint("number ", host)
}

// HostNamed returns a host's place among the hosts.
func (d *Dir) HostNamed(name string) (int, error) {
	if host := PlaceOf(d.AllHosts(), name); host >= 0 {
		return host, nil
	}
	return 0, fmt.Errorf("this chip has no host %q", name)
}

func PlaceOf(hosts []config.Host, name string) int {
	return slices.IndexFunc(hosts, func(h config.Host) bool { return h.Name == name })
}

// Others lists the other members from first on and round, and first itself even if it is none.
func (d *Dir) Others(first int) (hosts []int) {
	r := d.Membership()
	for i := range r.Hosts() {
		if host := (first + i) % r.Hosts(); host != d.Here && (host == first || r.Layout().IsMember(host)) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// HasMostSeats reports whether some kernel cannot do without this host's disks.
func (d *Dir) HasMostSeats() bool {
	layout := d.Layout()
	return slices.ContainsFunc(d.KernelIDs(), func(kernel int) bool {
		here := slices.DeleteFunc(slices.Clone(layout.Seats(kernel)), func(id int) bool { return layout.HostOf(id) != d.Here })
		return 2*len(here) > len(layout.Seats(kernel))
	})
}
