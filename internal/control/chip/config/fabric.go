package config

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strconv"
	"time"

	"rookery/internal/lazy"
)

// Fabric is the network between the cores, in the model behind a report. docs/fabric.md is its reference.
// With the zero Fabric, every message takes the chip's Latency and none queues.
type Fabric struct {
	Topology Topology `toml:"topology" json:"topology"`
	// Hop is the time of a message's head over one link, and Link what that carries each way.
	Hop  Duration `toml:"hop" json:"hop"`
	Link Rate     `toml:"link" json:"link"`
	// These are cycles of the core at each end of a message.
	SendCycles    int64 `toml:"send_cycles" json:"send_cycles"`
	ReceiveCycles int64 `toml:"receive_cycles" json:"receive_cycles"`
}

// defaultFabric is a round guess. None of it was measured on a chip.
var defaultFabric = Fabric{Topology: Topology{Shape: Mesh}, Hop: 5, Link: 32e9, SendCycles: 100, ReceiveCycles: 100}

// maxHop bounds the time of a hop, and of an access to memory.
const maxHop = Duration(time.Millisecond)

// OS chooses between designs of the kernels, in that model alone: the kernels that run are always the same.
// In a Description, the zero OS stands for defaultOS.
type OS struct {
	// Unmap and Revoke say who is asked: the Holders, or every core by a Broadcast.
	Unmap  Word `toml:"unmap" json:"unmap"`
	Revoke Word `toml:"revoke" json:"revoke"`
	// HotPages says whether a core may Hold a page that others want, or must let it Bounce.
	HotPages Word `toml:"hot_pages" json:"hot_pages"`
	// Replicas is how many cores keep each kernel's log.
	Replicas int `toml:"replicas" json:"replicas"`
}

// The designs.
const (
	Holders, Broadcast = "holders", "broadcast"
	Hold, Bounce       = "hold", "bounce"
)

var defaultOS = OS{Unmap: Holders, Revoke: Holders, HotPages: Hold, Replicas: 1}

// ModelOS is OS, with the defaults filled in.
func (d Description) ModelOS() OS { return cmp.Or(d.OS, defaultOS) }

// HasFabric reports whether the chip file has that table.
func (d Description) HasFabric() bool { return d.Fabric != Fabric{} }

func (o OS) check() error {
	if o.Replicas != 1 && o.Replicas != 3 && o.Replicas != 5 {
		return fmt.Errorf("os.replicas is %d, and must be 1, 3 or 5", o.Replicas)
	}
	return cmp.Or(o.Unmap.check("os.unmap", Holders, Broadcast), o.Revoke.check("os.revoke", Holders, Broadcast), o.HotPages.check("os.hot_pages", Hold, Bounce))
}

func (d Description) checkFabric() error {
	f, os := d.Fabric, d.ModelOS()
	switch {
	case os.Replicas > d.Kernels():
		return fmt.Errorf("os.replicas is %d, and there are only %d cores", os.Replicas, d.Kernels())
	case !d.HasFabric() && (os.Unmap != Holders || os.Revoke != Holders || os.Replicas != 1):
		return errors.New("os.unmap, os.revoke and os.replicas change only the messages, which cost nothing more without a [fabric]: add that table")
	case !d.HasFabric():
		return nil
	case d.Latency != 0 || d.Costs != nil && d.Costs.PageTransfer != 0:
		return errors.New("latency and costs.page_transfer are for a chip with no [fabric]: with one, they follow from fabric.hop and fabric.link")
	case f.Topology.Width != 0 && f.Topology.Width*f.Topology.Height != d.Kernels():
		return fmt.Errorf("fabric.topology is %q, and there are %d cores: with plain %q, the size follows from them", f.Topology, d.Kernels(), f.Topology.Shape)
	}
	return cmp.Or(f.Hop.atMost("fabric.hop", maxHop),
		inRange("fabric.send_cycles", f.SendCycles, 0, maxCycles), inRange("fabric.receive_cycles", f.ReceiveCycles, 0, maxCycles))
}

// A Topology is written like "mesh 16x16" or "ring". Its sides are zero if they were left out.
type Topology struct {
	Shape         string
	Width, Height int
}

// The shapes.
const Mesh, Torus, Ring, Crossbar = "mesh", "torus", "ring", "crossbar"

// Sides returns those of the grid on which so many cores lie, row by row. Its last row may be short of cores.
func (t Topology) Sides(cores int) (width, height int) {
	if t.Shape == Ring {
		return cores, 1
	}
	width = cmp.Or(t.Width, int(math.Ceil(math.Sqrt(float64(cores)))))
	return width, (cores + width - 1) / width
}

func (t Topology) String() string {
	if t.Width == 0 {
		return t.Shape
	}
	return fmt.Sprintf("%s %dx%d", t.Shape, t.Width, t.Height)
}

// MarshalText implements encoding.TextMarshaler.
func (t Topology) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

var topologyPattern = lazy.Regexp(`^(?:(ring|crossbar)|(mesh|torus)(?:[\s\pZ]*([1-9]\d{0,3})[\s\pZ]*[x×*][\s\pZ]*([1-9]\d{0,3}))?)$`)

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Topology) UnmarshalText(text []byte) error {
	var word Word
	_ = word.UnmarshalText(text) // which takes any
	match := topologyPattern().FindStringSubmatch(string(word))
	if match == nil {
		return fmt.Errorf(`%.80q is no topology: write "mesh", "torus", "ring" or "crossbar", or the first two with their sides, as in "mesh 16x16"`, text)
	}
	t.Shape = match[1] + match[2]
	t.Width, _ = strconv.Atoi(match[3]) // or else zero
	t.Height, _ = strconv.Atoi(match[4])
	return nil
}
