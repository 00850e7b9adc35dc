package replica

// A kernel keeps the pages that its last process freed, since they are dear to get from the host again. But a chip has
// hundreds of kernels, and if each kept what a compiler needs the host would have none left.
const (
	// A kernel that has worked for trimWork is trimmed when it has been idle for trimAfter.
	trimWork  = 10 * millisecond
	trimAfter = 5 * second
	// It keeps the files that it used last until it has been idle for shedAfter, since they are dearer still to get back.
	shedAfter = 15 * second
	// One that has muchSpare is trimmed if it has worked for less than a quarter of a spareTime: it is idle, or waits for a turn.
	muchSpare = 64 << 20
	spareTime = 400 * millisecond
)

// trimmer decides when a leader's machine is trimmed.
type trimmer struct {
	worked       int64 // progress.worked at the last Trim
	workedAtShed int64 // and at the last ShedAll
	// While there is muchSpare, the present spareTime ends at judgeAt, and began with progress.spent at spent.
	judgeAt, spent int64
	// askedAt is when the host was last asked whether it is full.
	askedAt int64
}

func (t *trimmer) shedDue(n *Node, p *progress, lastWindow int64) bool {
	due := p.idle && p.worked > t.workedAtShed+trimWork && n.reached(lastWindow+shedAfter)
	if due {
		t.workedAtShed = p.worked
	}
	return due
}

func (t *trimmer) due(n *Node, p *progress, lastWindow int64) bool {
	due := p.idle && p.worked > t.worked+trimWork && n.reached(lastWindow+trimAfter)
	if p.hints.Spare < muchSpare {
		t.judgeAt = 0
	} else if t.judgeAt == 0 || n.reached(t.judgeAt) {
		due = due || t.judgeAt != 0 && p.spent-t.spent < spareTime/4
		t.judgeAt, t.spent = n.now+spareTime, p.spent
		n.reached(t.judgeAt) // so that the Node steps then
	}
	if due && p.idle {
		t.worked = p.worked
	}
	return due || t.hostIsFull(n, p, lastWindow)
}

// hostIsFull asks now and then for a machine that is at rest, while other processes grow. One that runs asks by itself.
func (t *trimmer) hostIsFull(n *Node, p *progress, lastWindow int64) bool {
	memory, size := n.cfg.Memory, p.hints.Size+p.hints.Spare
	if memory == nil || size < memoryUnit || !n.reached(t.askedAt+memory.Interval(size)) {
		return false
	}
	rested := lastWindow <= t.askedAt
	t.askedAt = n.now
	n.reached(t.askedAt + memory.Interval(size)) // so that the Node steps then
	return rested && memory.Spills()
}
