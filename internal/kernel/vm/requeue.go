package vm

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// A requeue to a futex with another home first has that home make places for the sleepers. Their calls are then told to
// go on there, where a wake may have reached them already. spec/requeues is the model.
//
// Invariant: nobody can know of a requeue until all its sleepers have their new places. So it wakes none before that, and
// other wakes of its first futex wait.

func init() { codec.Register((*FutexRequeue)(nil), placeSleepers{}, SleepOn{}) }

// SleepOn answers a FutexWait whose sleeper has been moved. Another, with this Place, must follow at the place's home.
type SleepOn struct {
	Home  node.ID
	Place node.Name
}

// FutexRequeue wakes Count sleepers, and moves up to More others to another futex. It answers how many in all.
type FutexRequeue struct {
	Key, To     FutexKey
	Count, More int
	// Checked says that it depends on the word's value, as of Sight. It may then fail with ErrOvertaken.
	Checked bool
	Sight   Sight

	waited  bool
	taken   []*sleeper
	placing node.Ask
}

// Serve runs at the first futex's home.
func (r *FutexRequeue) Serve(t *node.Task) (any, error) {
	m, request := Of(t.Node), placeSleepers{Key: r.To}
	if !r.placing.Begun() {
		if earlier := m.requeueing[r.Key]; earlier != nil {
			r.waited = true
			return nil, earlier.Wait(t)
		} else if r.Checked && (r.waited || r.isOvertaken(m)) {
			return nil, ErrOvertaken
		}
		if request.Places = r.take(m); len(request.Places) == 0 {
			return r.finish(m)
		}
		m.requeueing[r.Key] = new(node.Queue)
	}
	if err := r.placing.Do(t, r.To.Home(), request); err != nil {
		return nil, err
	}
	m.requeueing[r.Key].WakeAll()
	delete(m.requeueing, r.Key)
	return r.finish(m)
}

// isOvertaken reports whether a wake or a sleep has come first that may have followed a change of the word.
func (r *FutexRequeue) isOvertaken(m *Memory) bool {
	return r.Sight.isOvertaken(m.node, r.Key) ||
		r.Sight.Far && slices.ContainsFunc(m.futexes[r.Key], func(s *sleeper) bool { return s.ownerEpoch > r.Sight.OwnerEpoch })
}

// take chooses the sleepers, and returns the places that another home must make.
func (r *FutexRequeue) take(m *Memory) (places []sleepersPlace) {
	r.Key.noteWake(m.node)
	r.taken = m.takeSleepers(r.Key, r.Count+r.More, func(s *sleeper) bool { return s.claim == Claim{} })
	for i, s := range r.taken {
		switch {
		case i < r.Count:
			s.leaving = true
		case r.To.Home() == m.node.ID:
			m.enqueue(r.To, s)
		default:
			s.leaving, s.next = true, SleepOn{r.To.Home(), m.node.NewName()}
			places = append(places, sleepersPlace{s.next.Place, s.bits})
		}
	}
	return places
}

func (r *FutexRequeue) finish(m *Memory) (any, error) {
	for _, s := range r.taken {
		if s.leaving {
			s.wake()
		}
	}
	if m.meetsClaim(r.Key, len(r.taken), r.Count+r.More) {
		return nil, abi.EINVAL
	}
	return uint64(len(r.taken)), nil
}

type sleepersPlace struct {
	Name node.Name
	Bits uint32
}

type placeSleepers struct {
	Key    FutexKey
	Places []sleepersPlace
}

func (r placeSleepers) Serve(t *node.Task) (any, error) {
	m := Of(t.Node)
	for _, place := range r.Places {
		m.placed[place.Name] = &sleeper{bits: place.Bits}
		m.enqueue(r.Key, m.placed[place.Name])
	}
	return nil, nil
}
