package proc

import "rookery/internal/kernel/node"

// Load averages, as Linux keeps them: the load is sampled every five seconds, and the averages decay towards it.
// They are linear in the load, so the chip's are the sum of its kernels'. No kernel wakes up to take a sample. It
// takes those that it has slept through when it next runs, since its load cannot have changed meanwhile.

// LoadOne is a load of 1, in the fixed point of sysinfo.
const LoadOne = 1 << 16

const loadPeriod = 5 * node.Second

// loadDecay is what is left of each average after a period, of LoadOne: e to the -5/60, -5/300 and -5/900.
var loadDecay = [3]uint64{60296, 64453, 65173}

type loadAverages struct {
	averages [3]uint64
	period   int64 // of the last sample
}

// SampleLoad takes the samples that are due. It is called for each entry, before the load changes.
func (k *Table) SampleLoad(load int) {
	const longestMemory = 4096 // periods, after which nothing is left of any average
	l, period := &k.load, k.node.Now()/loadPeriod
	for range min(period-l.period, longestMemory) {
		before := l.averages
		for i, decay := range loadDecay {
			l.averages[i] = (l.averages[i]*decay + uint64(load)*LoadOne*(LoadOne-decay)) / LoadOne
		}
		if l.averages == before {
			break
		}
	}
	l.period = period
}
