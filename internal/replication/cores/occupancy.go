package cores

// While some cores have no turn, a loop that wakes does well to look for one of those, and leaves a computation its core. When all have
// one it finds none, and Linux then lets the loops wander and pile up: round trips take half as long again. So the arbiter tells every
// instance which it is, and their loops keep to one core or to a few (manners.go). See journal/where-the-time-goes.md.

// The cores count as taken from mostTaken of them on, and until there are turns on no more than fewTaken.
const mostTaken, fewTaken = 13.0 / 16, 9.0 / 16

// occupancy is what the arbiter tells its listeners of that.
type occupancy struct {
	isTaken   bool
	listeners map[*Claimant]Word // with what each has last heard
}

// Join has an instance told of the host's occupancy from now on, until it leaves.
func (a *Arbiter) Join(c *Claimant) {
	if a.occupancy.listeners == nil {
		a.occupancy.listeners = map[*Claimant]Word{}
	}
	a.occupancy.listeners[c] = SomeFree
	a.occupancy.tell(c)
}

// Leave is the reverse of Join.
func (a *Arbiter) Leave(c *Claimant) { delete(a.occupancy.listeners, c) }

// follow takes the part of the cores that have a turn.
func (o *occupancy) follow(part float64) {
	if isTaken := part >= mostTaken || o.isTaken && part > fewTaken; isTaken != o.isTaken {
		o.isTaken = isTaken
		for c := range o.listeners {
			o.tell(c)
		}
	}
}

func (o *occupancy) tell(c *Claimant) {
	word := SomeFree
	if o.isTaken {
		word = AllTaken
	}
	if o.listeners[c] != word && c.send(word) {
		o.listeners[c] = word
	}
}
