package chip

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"rookery/internal/replication/hostnet"
)

// CutLink breaks the link between two hosts, or else between two instances: both ways, or only from the first to the second.
func (c *Chip) CutLink(from, to string, oneWay bool) error {
	first, err1 := c.HostNamed(from)
	second, err2 := c.HostNamed(to)
	onHosts := err1 == nil && err2 == nil
	var instances []int
	if !onHosts {
		first, err1 = strconv.Atoi(from)
		second, err2 = strconv.Atoi(to)
		instances = []int{first, second}
	}
	switch {
	case err1 != nil || err2 != nil:
		return fmt.Errorf("%q and %q are neither the names of two of the chip's hosts nor the numbers of two instances", from, to)
	case first == second:
		return errors.New("a link has two different ends")
	}
	links := []hostnet.Link{{From: first, To: second}}
	if !oneWay {
		links = append(links, hostnet.Link{From: second, To: first})
	}
	return c.changeNetwork(instances, func(f *hostnet.Faults) {
		if onHosts {
			f.HostLinks = append(f.HostLinks, links...)
		} else {
			f.Links = append(f.Links, links...)
		}
	})
}

// BrokenLink is one that the chip has found to be broken, and goes round.
type BrokenLink struct {
	// Between is "hosts" or "instances". The others are the names of the former, or the numbers of the latter.
	Between string `json:"between"`
	A       string `json:"a"`
	B       string `json:"b"`
	Via     string `json:"via"`
}

func (l BrokenLink) String() string {
	return fmt.Sprintf("the link between %s %s and %s is broken: traffic goes round by %s", l.Between, l.A, l.B, l.Via)
}

// brokenLinks names each once, though both of its ends may know of it. It leaves out those between the instances of
// two hosts whose own link is broken.
func (c *Chip) brokenLinks(all []InstanceStatus) []BrokenLink {
	layout, list := c.Layout(), []BrokenLink{}
	ends := func(a, b int) [2]int { return [2]int{min(a, b), max(a, b)} }
	ofHosts, ofInstances := map[[2]int]bool{}, map[[2]int]bool{}
	for _, inst := range all {
		for _, host := range slices.Sorted(maps.Keys(inst.hostDetours)) {
			if e := ends(layout.HostOf(inst.ID), host); !ofHosts[e] {
				ofHosts[e] = true
				list = append(list, BrokenLink{"hosts", c.HostName(e[0]), c.HostName(e[1]), c.HostName(inst.hostDetours[host])})
			}
		}
	}
	for _, inst := range all {
		for _, d := range inst.detours {
			if e := ends(inst.ID, d.To); !ofInstances[e] && !ofHosts[ends(layout.HostOf(e[0]), layout.HostOf(e[1]))] {
				ofInstances[e] = true
				list = append(list, BrokenLink{"instances", strconv.Itoa(e[0]), strconv.Itoa(e[1]), strconv.Itoa(d.Via)})
			}
		}
	}
	return list
}
