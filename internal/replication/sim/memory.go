package sim

// Hold is part of replica.Memory, as is Fits.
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
