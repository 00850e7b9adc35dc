// Package seeds gives every randomized test the same three flags. Without them a test tries the same few
// seeds each time. Rare orders of events take thousands, which processes can share:
//
//	go test ./internal/kernel -run Files -after 5000 -seeds 1000
//	go test ./internal/kernel -run Files -seed 5046
//
// Only tests import it.
package seeds

import (
	"flag"
	"iter"
	"math/rand/v2"
	"strconv"
)

var (
	after = flag.Uint64("after", 0, "begin after this seed, and not at each test's usual first")
	count = flag.Int("seeds", 0, "how many seeds to try, and not each test's usual number")
	only  *uint64
)

func init() {
	flag.Func("seed", "the only seed to try", func(text string) error {
		seed, err := strconv.ParseUint(text, 10, 64)
		only = &seed
		return err
	})
}

// Only returns the seed that was asked for alone, if one was.
func Only() (seed uint64, ok bool) {
	if only == nil {
		return 0, false
	}
	return *only, true
}

// Span returns the first seed to try and how many, given what the test usually tries.
func Span(first uint64, usual int) (uint64, int) {
	if only != nil {
		return *only, 1
	}
	if *after != 0 {
		first = *after + 1
	}
	if *count != 0 {
		return first, *count
	}
	return first, usual
}

// Each yields the seeds to try, which usually begin at 0.
func Each(usual int) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		first, n := Span(0, usual)
		for i := 0; i < n && yield(first+uint64(i)); i++ {
		}
	}
}

// Rand is for a test that makes one long run. It follows from the first seed.
func Rand(usual, stream uint64) *rand.Rand {
	seed, _ := Span(usual, 1)
	return rand.New(rand.NewPCG(seed, stream))
}
