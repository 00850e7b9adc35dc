package sim_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"rookery/internal/harness/seeds"
	"rookery/internal/machine/toy"
	"rookery/internal/replication/replica"
	"rookery/internal/replication/sim"
)

// A user's frames have false numbers in them, such as acknowledgements of what was never sent. Another client must still be served.
func TestAUsersFalseFramesHaltNoKernel(t *testing.T) {
	t.Parallel()
	first, count := seeds.Span(1, 40)
	for seed := first; seed < first+uint64(count); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s, random := begin(t, sim.Options{Kernels: 3}), rand.New(rand.NewPCG(seed, 0))
			s.Unwatch() // the user's messages are not delivered as they were sent
			honest := s.attach(0, sim.AnyInstance)
			for round := range 10 {
				user := s.attach(0, random.IntN(3))
				user.Tamper = func(frame []byte) []byte {
					if at := random.IntN(len(frame)); random.IntN(4) == 0 {
						number := []uint64{0, 1, 2, 9, 127, 1 << 31, 1<<63 - 1, 1<<64 - 1, random.Uint64N(2048)}[random.IntN(9)]
						frame = slices.Concat(frame[:at], binary.AppendUvarint(nil, number), frame[at+1:])
					}
					marked, _ := replica.MarkMessages(frame, func([]byte) []byte { return toy.Job{}.Encode() })
					return marked
				}
				for range 10 {
					user.Send([]byte{0})
					s.must(s.RunFor(30 * time.Millisecond))
				}
				if round == 5 {
					s.Restart(0)
				}
				s.call(honest, toy.Job{})
			}
		})
	}
}
