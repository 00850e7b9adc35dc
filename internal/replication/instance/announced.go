package instance

import (
	"encoding/json"
	"errors"
	"io/fs"
	"log"
	"os"
	"slices"
	"time"

	"rookery/internal/replication/hostnet"
)

// filter is the faults as one instance applies them, to what it sends and to what it receives.
type filter struct {
	Delay, skew     time.Duration
	cutOff, isMuted []bool // by instance; nil on a healthy network
	broken          []hostnet.Link
}

func (f *filter) passes(from, to int) bool {
	return f.cutOff == nil || !f.isMuted[from] && !f.cutOff[from] && !f.cutOff[to] && !slices.Contains(f.broken, hostnet.Link{From: from, To: to})
}

func (n *network) loadFaults() {
	n.loadMembership()
	faults, err := hostnet.CurrentFaults(n.cfg.Chip)
	if err != nil {
		log.Printf("cannot read %s, so the faults stay as they were: %v", n.cfg.Chip.FaultsFile(), err)
		return
	}
	n.filter = filter{Delay: faults.Delay, skew: faults.Skew[n.cfg.Chip.Here], broken: faults.Links}
	injected.load(faults, n.cfg.Chip)
	if len(faults.Cuts)+len(faults.Mute)+len(faults.Links)+len(n.advice.Shunned) == 0 {
		return
	}
	for id := range n.cfg.Chip.MostInstances() {
		parts := func(set []int) bool { return slices.Contains(set, id) != slices.Contains(set, n.cfg.ID) }
		shunned := slices.Contains(n.advice.Shunned, n.cfg.Chip.HostOf(id))
		n.filter.cutOff = append(n.filter.cutOff, shunned || slices.ContainsFunc(faults.Cuts, parts))
		n.filter.isMuted = append(n.filter.isMuted, slices.Contains(faults.Mute, id))
	}
}

// loadMembership reads the membership and the advice. What cannot be read stays as it was, until the host announces it again.
func (n *network) loadMembership() {
	n.cfg.Chip = n.cfg.Chip.Current()
	if text, err := os.ReadFile(n.cfg.Chip.AdviceFile()); err == nil || errors.Is(err, fs.ErrNotExist) {
		n.advice = hostnet.Advice{}
		_ = json.Unmarshal(text, &n.advice) // a loss of power may have left it empty, and the host writes it again
	}
}

// rearrange gives the Node what loadMembership has read. An instance that now belongs elsewhere keeps its version, and
// so is heard by nobody until it is killed.
func (s *server) rearrange() {
	if chip := s.network.cfg.Chip; chip.IsLocal(s.cfg.ID) && chip.Layout().Exists(s.cfg.ID) {
		s.node.SetLayout(chip.Layout())
	}
	s.node.SetAiling(s.advice.Ailing)
}
