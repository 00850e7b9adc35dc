// Command reference-counts plays the same processes against four ways to count references across
// kernels, and counts what each sends. See journal/reference-counts.md.
package main

import (
	"fmt"
	"math/rand/v2"
)

const kernels, home = 256, 0

// A cost is what a scheme has spent. A stall is a move that had to wait for the home.
type cost struct{ trips, stalls, longestExit int }

// A scheme sees only what crosses kernels. held[k] is how many processes on k have the file open.
type scheme interface {
	// move is told before the counts change.
	move(held *[kernels]int, from, to int, c *cost)
	// empty says that kernel k has no holder left, and returns the round trips in a row that this takes.
	empty(held *[kernels]int, k int, c *cost) int
}

// holders lists the kernels at the home, and must list a new one before the old may go.
type holders struct{}

func (holders) move(held *[kernels]int, from, to int, c *cost) {
	if from != home && to != home && held[to] == 0 {
		c.trips++
		c.stalls++
	} else if from != home && held[from] == 1 {
		c.trips++
	}
}

func (holders) empty(_ *[kernels]int, _ int, c *cost) int { c.trips++; return 1 }

// weighted gives away a part of a kernel's weight with each copy, and all of it with the last.
type weighted struct {
	weight [kernels]uint64
	shift  int
}

func (w *weighted) move(held *[kernels]int, from, to int, c *cost) {
	const fresh = 1 << 48
	given := uint64(fresh)
	if from != home {
		if w.weight[from] < 2 && held[from] > 1 {
			w.weight[from] += fresh
			c.trips++
			c.stalls++
		}
		if given = max(1, w.weight[from]>>w.shift); held[from] == 1 {
			given = w.weight[from]
		}
		w.weight[from] -= given
	}
	w.weight[to] += given
}

func (w *weighted) empty(_ *[kernels]int, k int, c *cost) int { w.weight[k] = 0; c.trips++; return 1 }

// indirect keeps the tree along which the reference spread. A kernel stays in it for its children.
type indirect struct {
	member   [kernels]bool
	parent   [kernels]int
	children [kernels]int
}

func (t *indirect) move(held *[kernels]int, from, to int, c *cost) {
	if to != home && !t.member[to] {
		t.member[to], t.parent[to] = true, from
		t.children[from]++
		return
	}
	c.trips++ // the second edge is taken back
	if held[from] == 1 {
		after := *held
		after[from]--
		after[to]++
		t.empty(&after, from, c)
	}
}

func (t *indirect) empty(held *[kernels]int, k int, c *cost) (inARow int) {
	for ; k != home && held[k] == 0 && t.children[k] == 0; k = t.parent[k] {
		t.member[k] = false
		t.children[t.parent[k]]--
		inARow++
	}
	c.trips += inARow
	return inARow
}

// generational is internal/kernel/caps/count.go, whose tests check these two facts.
type generational struct{}

func (generational) move(*[kernels]int, int, int, *cost)       {}
func (generational) empty(_ *[kernels]int, _ int, c *cost) int { c.trips++; return 1 }

type chip struct {
	scheme
	held   [kernels]int
	cost   cost
	random *rand.Rand
}

// hop moves a process to some other kernel, and says which.
func (c *chip) hop(from int) int {
	to := (from + 1 + c.random.IntN(kernels-1)) % kernels
	c.move(&c.held, from, to, &c.cost)
	c.held[from]--
	c.held[to]++
	return to
}

func (c *chip) spawn(from int) int { c.held[from]++; return c.hop(from) }

func (c *chip) exit(k int) {
	if c.held[k]--; c.held[k] == 0 && k != home {
		c.cost.longestExit = max(c.cost.longestExit, c.empty(&c.held, k, &c.cost))
	}
}

var traces = []struct {
	name string
	play func(c *chip, first int)
}{
	{"make starts 40,000 jobs, 64 at a time", func(c *chip, first int) {
		var jobs []int
		for range 40_000 {
			if jobs = append(jobs, c.spawn(first)); len(jobs) == 64 {
				c.exit(jobs[0])
				jobs = jobs[1:]
			}
		}
		for _, k := range append(jobs, first) {
			c.exit(k)
		}
	}},
	{"one process moves 100,000 times", func(c *chip, k int) {
		for range 100_000 {
			k = c.hop(k)
		}
		c.exit(k)
	}},
	{"10,000 processes each start the next, and exit", func(c *chip, k int) {
		for range 10_000 {
			next := c.spawn(k)
			c.exit(k)
			k = next
		}
		c.exit(k)
	}},
}

func main() {
	for _, trace := range traces {
		fmt.Println(trace.name)
		names := []string{"holder list", "weighted, a half", "weighted, 1/1024", "indirect", "generational"}
		for i, s := range []scheme{holders{}, &weighted{shift: 1}, &weighted{shift: 10}, &indirect{}, generational{}} {
			c := &chip{scheme: s, random: rand.New(rand.NewPCG(1, 0))}
			c.held[home] = 1
			trace.play(c, c.hop(home))
			fmt.Printf("  %-18s %+v\n", names[i], c.cost)
		}
	}
}
