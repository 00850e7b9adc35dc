package fabric

// A broadcast is what it takes one core to ask every other and have all their answers, on an empty network.
// Sending its messages one by one each time made a storm several times as slow to model: journal/modelled-fabric.md.
type broadcast struct {
	length                       float64
	shares                       []share
	messages, forReplicas, bytes uint64
}

// A share is all that a broadcast takes of one calendar. So much of the broadcast is left after the last of that.
type share struct {
	calendar     int
	length, left float64
}

// rehearse is for a network that is empty.
func (n *Network) rehearse(asker int) *broadcast {
	others := make([]int, len(n.ends)-1)
	for i := range others {
		others[i] = (asker + 1 + i) % len(n.ends)
	}
	b := &broadcast{length: n.AskEach(asker, others, 0)}
	b.messages, b.forReplicas, b.bytes = n.Messages, n.ForReplicas, n.Bytes
	for i, c := range n.calendars {
		if c.busy > 0 {
			b.shares = append(b.shares, share{i, c.busy, b.length - c.spans[len(c.spans)-1].to})
		}
	}
	return b
}

// AskEach sends a short message to each of some cores, and returns when all have answered.
func (n *Network) AskEach(asker int, cores []int, at float64) (end float64) {
	asked := make([]float64, len(cores))
	for i, id := range cores {
		_, asked[i] = n.Send(Message{From: asker, To: id}, at)
	}
	end = at
	for i, id := range cores {
		_, answered := n.Send(Message{From: id, To: asker}, asked[i])
		end = max(end, answered)
	}
	return end
}

// AskAll is AskEach for every other core. Each link and core gives it its whole share from the start, and it waits for the one that
// is most behind. That is exact on an empty network, and keeps each limit of a full one.
func (n *Network) AskAll(asker int, at float64) (end float64) {
	b := n.broadcasts[asker]()
	n.Messages, n.ForReplicas, n.Bytes = n.Messages+b.messages, n.ForReplicas+b.forReplicas, n.Bytes+b.bytes
	end = at + b.length
	for _, s := range b.shares {
		if s.calendar < len(n.ends) && n.Interrupts != nil {
			n.Interrupts(s.calendar, s.length)
		}
		if _, done := n.calendars[s.calendar].book(n.Now, at, s.length); done+s.left > end {
			end = done + s.left
		}
	}
	return end
}
