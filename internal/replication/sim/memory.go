package sim

import "time"

// SetHostMemory changes Options.HostMemory, which must not be 0 before or after.
func (c *Chip) SetHostMemory(bytes int64) { c.opts.HostMemory = bytes }

// Hold is part of replica.Memory, as is the rest of this file.
func (p *process) Hold(kernel int, bytes int64) { p.holds[kernel] = bytes }

func (p *process) Fits() bool {
	var all int64
	for _, in := range p.chip.instances {
		if in.process != nil && in.host == p.instance.host {
			for _, bytes := range in.process.holds {
				all += bytes
			}
		}
	}
	return all <= p.chip.opts.HostMemory
}

// Bursts is for hosts that have no disk for their machines' memory.
func (p *process) Bursts() bool { return !p.Fits() }

func (p *process) Overbooked() bool { return !p.Fits() }

func (p *process) Spills() bool { return false }

func (p *process) Interval(int64) int64 { return int64(time.Hour) }

func (p *process) HoldAtHome(_ int, bytes int64) { p.atHome = bytes }

func (p *process) AtHome() (held, most int64) {
	for _, in := range p.chip.instances {
		if in.process != nil && in.host == p.instance.host {
			held += in.process.atHome
		}
	}
	return held, p.chip.opts.HostMemory
}
