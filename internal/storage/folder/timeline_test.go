package folder

import (
	"math/rand/v2"
	"testing"
	"time"

	"rookery/internal/kernel/fs/foldermsg"
)

const hour, someDate = int64(time.Hour), int64(1.8e18)

func TestARiseLeavesOlderTimesAlone(t *testing.T) {
	first := timeline{}.then(0, someDate)
	risen := first.then(foldermsg.Shift(hour), someDate+1e9)
	expect(t, "an edit before the rise", risen.toChip(someDate+5e8), someDate+5e8)
	expect(t, "an old file", risen.toChip(1000e9), 1000e9)
	expect(t, "an edit after it", risen.toChip(someDate+hour+2e9), someDate+2e9)
	expect(t, "a fall undoes it", risen.then(0, someDate+3e9).equals(first), true)

	mended := timeline{}.then(foldermsg.Shift(-hour), someDate).then(0, someDate+10e9)
	expect(t, "an edit by the slow clock", mended.toChip(someDate-hour+5e9), someDate+5e9)
	expect(t, "an old file once the clocks agree", mended.toChip(1000e9), 1000e9)
}

// The chip's date goes back too.
func TestATimelineKeepsTheOrderAndMakesNothingOlder(t *testing.T) {
	for seed := range uint64(2000) {
		random, date := rand.New(rand.NewPCG(seed, 0)), someDate
		some := func() int64 { return random.Int64N([]int64{1e8, 5e9, hour}[random.IntN(3)]) }
		either := func() int64 { return some() * (random.Int64N(3) - 1) }
		times := timeline{}.then(foldermsg.Shift(either()), date)
		for range 12 {
			before, setBack := times, random.IntN(8) == 0
			if date += seamWidth + some(); setBack {
				date -= some()
			}
			times = times.then(foldermsg.Shift(either()), date)
			expect(t, "the present", times.toHost(date), date+int64(times.Shift))
			for range 50 {
				at := date + either()
				seen := times.toChip(at)
				if times.toChip(at+some()) < seen || times.toChip(at+1) < seen || times.toHost(seen) < at || times.toChip(times.toHost(seen)) != seen {
					t.Fatalf("seed %d: %+v takes %d to %d, and back to %d", seed, times, at, seen, times.toHost(seen))
				}
				if was := before.toChip(at); !setBack && was > times.Since && was < date-seamWidth-int64(leastRise) && seen <= was-int64(leastRise) {
					t.Fatalf("seed %d: %+v takes %d to %d, and %+v took it to %d", seed, times, at, seen, before, was)
				}
			}
		}
	}
}
