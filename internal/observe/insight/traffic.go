package insight

import (
	"slices"

	"rookery/internal/kernel/event"
	"rookery/internal/observe/fabric"
)

// traffic is a player's part in a fabric.
type traffic struct {
	*fabric.Network
	// heard has when each core has had all that has been sent to it in the present exchange, and stage what is yet to be added.
	heard []float64
	stage []arrival
	// seats has the cores on which each company's threads have run, with the latest at the end.
	seats map[*company][]int
	turn  int // chooses among them
	// spared is a core whose thread's time has been counted already.
	spared int
	// owed is the part of a page that has yet to be sent.
	owed float64
}

type arrival struct {
	core int
	at   float64
}

func (p *player) connect(n *fabric.Network) {
	p.traffic = &traffic{Network: n, heard: make([]float64, len(p.cores)), seats: map[*company][]int{}, spared: noCore}
	n.Interrupts = func(id int, length float64) {
		if c := &p.cores[id]; c.runs != nil && id != p.traffic.spared {
			c.interrupted += length
		}
	}
}

// exchange sends what a thread waits for, and returns when it can go on.
func (p *player) exchange(a *actor, s *step) (end float64) {
	x, t := s.exchange, p.traffic
	here, before := x.own, t.Messages
	if p.placement == byModel && a.lastCore != noCore {
		here = a.lastCore
	}
	t.Now = p.now
	end = t.replay(x, here)
	switch {
	case x.asksAll:
		end = t.AskAll(here, end)
	case x.sharers > 0 && p.placement == byModel:
		others := slices.DeleteFunc(slices.Clone(t.seats[a.company]), func(id int) bool { return id == here })
		end = t.AskEach(here, others[max(0, len(others)-x.sharers):], end)
	case x.pages > 0:
		holder := x.peer
		if holder == noCore || holder == here {
			holder = t.partner(a.company, here, len(p.cores))
		}
		end = t.fetch(here, holder, float64(x.pages), end, float64(x.pages)*t.RoundTrip(here, holder, pageMessage))
	case x.moves:
		_, end = t.Send(fabric.Message{From: here, To: x.peer, Bytes: threadMessage}, end)
		a.lastCore = x.peer
	}
	if p.bill != nil && x.row != nil && t.Messages > before {
		x.row.add(end-p.now, t.Messages-before)
	}
	return end
}

// replay sends the messages of the run, and returns when the thread's core has sent its own and had its answers. That core
// changes places with the kernel that the thread was on. The others stay: homes do not follow the model's threads.
func (t *traffic) replay(x *exchange, here int) (end float64) {
	place := func(kernel uint16) int {
		switch int(kernel) {
		case x.own:
			return here
		case here:
			return x.own
		}
		return int(kernel)
	}
	end, t.heard[here] = t.Now, t.Now
	for _, m := range x.messages {
		t.heard[place(m.From)], t.heard[place(m.To)] = t.Now, t.Now
	}
	for i, m := range x.messages {
		from, to := place(m.From), place(m.To)
		sent, arrived := t.Send(fabric.Message{From: from, To: to, Bytes: int(m.Bytes)}, t.heard[from])
		if from == here {
			end = max(end, sent)
		}
		if m.Role != event.Notice {
			t.stage = append(t.stage, arrival{to, arrived})
		}
		if i+1 == len(x.messages) || x.messages[i+1].Stage != m.Stage {
			for _, a := range t.stage {
				t.heard[a.core] = max(t.heard[a.core], a.at)
			}
			t.stage = t.stage[:0]
		}
	}
	return max(end, t.heard[here])
}

// fetch has a core ask another for some pages, spread over a length of time. It returns when that is over and all have come.
func (t *traffic) fetch(here, holder int, pages, start, length float64) (end float64) {
	const mostBatches = 16
	t.owed += pages
	count := int(t.owed)
	t.owed, t.spared, end = t.owed-float64(count), here, start+length
	for i, batches := 0, min(count, mostBatches); i < batches; i++ {
		some := count*(i+1)/batches - count*i/batches
		_, asked := t.Send(fabric.Message{From: here, To: holder, Count: some}, start+length*float64(i)/float64(batches))
		_, came := t.Send(fabric.Message{From: holder, To: here, Bytes: pageMessage, Count: some}, asked)
		end = max(end, came)
	}
	t.spared = noCore
	return end
}

// seat notes that a company's thread runs on a core.
func (t *traffic) seat(c *company, core int) {
	if seats := t.seats[c]; c.several() && (len(seats) == 0 || seats[len(seats)-1] != core) {
		if i := slices.Index(seats, core); i >= 0 {
			seats = slices.Delete(seats, i, i+1)
		}
		t.seats[c] = append(seats, core)
	}
}

// partner guesses who has a page that a core wants: each of its company's other cores in turn, or else its neighbour.
func (t *traffic) partner(c *company, here, cores int) int {
	for seats, tries := t.seats[c], 0; tries < min(len(seats), 2); tries++ {
		if t.turn++; seats[t.turn%len(seats)] != here {
			return seats[t.turn%len(seats)]
		}
	}
	return (here + 1) % cores
}
