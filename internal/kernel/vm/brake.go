package vm

import "rookery/internal/kernel/node"

// A host can come to hold more than its pool: it stands in for another, or its kernels are in debt (regroup.go). The rest goes to its disk.
// While no disk can take it, each window says so, and the kernel brakes. Processes that have grown since then wait. All others run, so
// that they can end and free memory.
//
// Invariant: a kernel that brakes grows by no more than an eighth of its share, and what single steps take.

type brake struct {
	on bool
	// level is what was Used when it came on.
	level   uint64
	waiters node.Queue
}

const (
	// brakeLeeway is by how much a process may still grow, and brakeStep how often that is looked at.
	brakeLeeway, brakeStep = 1 << 20, 256 << 10
	// brakeGap is how often those who wait ask for a window, which may say that the host has room again.
	brakeGap = 200 * node.Millisecond
)

func (m *Memory) setBrake(on bool) {
	b := &m.brake
	if on == b.on {
		return
	}
	b.on, b.level = on, m.Used()
	b.waiters.WakeAll()
	for _, name := range m.spaceNames() {
		m.spaces[name].brakeLevel = m.spaces[name].Weight()
	}
}

// Brakes reports that the host can take no more pages.
func (m *Memory) Brakes() bool { return m.brake.on }

// AwaitsHost reports that some thread waits for that reason.
func (m *Memory) AwaitsHost() bool { return len(m.brake.waiters.Tasks()) > 0 }

// Braked reports that the space's threads must wait. What has come free on the kernel may be taken again.
func (s *Space) Braked() bool {
	m := s.memory
	b := &m.brake
	return b.on && m.Used() > b.level && (s.Weight() > s.brakeLevel+brakeLeeway || m.Used() > b.level+brakeLeeway+m.keptFromFiles())
}

// AwaitHost holds a thread back while its space is Braked. It returns nil or ErrWait.
func (s *Space) AwaitHost(t *node.Task) error {
	if !s.Braked() {
		return nil
	}
	_ = s.memory.brake.waiters.Wait(t)
	return t.WakeAt(t.Node.Now() + brakeGap)
}
