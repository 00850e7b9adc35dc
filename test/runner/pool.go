package main

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// A pool deals cores to jobs. No core has more than crowd of them at once.
type pool struct {
	cores []int
	crowd int
}

// width is how many cores a job gets: those that it needs, or all.
func (p pool) width(j job) int { return min(cmp.Or(j.cores, len(p.cores)), len(p.cores)) }

// run starts each job as soon as there are cores for it, the earlier first, and waits for all. It starts none once ctx is done.
func (p pool) run(ctx context.Context, jobs []job, do func(j job, cores []int)) {
	load, waiting := map[int]int{}, slices.Clone(jobs)
	ended, running := make(chan []int), 0
	for {
		free := slices.DeleteFunc(slices.Clone(p.cores), func(core int) bool { return load[core] >= p.crowd })
		slices.SortStableFunc(free, func(a, b int) int { return load[a] - load[b] })
		next := slices.IndexFunc(waiting, func(j job) bool { return p.width(j) <= len(free) })
		switch {
		case next >= 0 && ctx.Err() == nil:
			j := waiting[next]
			waiting = slices.Delete(waiting, next, next+1)
			cores := free[:p.width(j)]
			for _, core := range cores {
				load[core]++
			}
			running++
			go func() {
				do(j, cores)
				ended <- cores
			}()
		case running == 0:
			return
		default:
			for _, core := range <-ended {
				load[core]--
			}
			running--
		}
	}
}

// widestFirst orders jobs so that no core waits for a wide one to fit, and among equals so that the last to start are short.
func widestFirst(jobs []job) []job {
	slices.SortStableFunc(jobs, func(a, b job) int { return cmp.Or(b.cores-a.cores, b.seconds-a.seconds) })
	return jobs
}

func allowedCores() (cores []int, err error) {
	var set unix.CPUSet
	err = unix.SchedGetaffinity(0, &set)
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, err
}

// memoryPerCore is what the tests on real chips need, in bytes.
const memoryPerCore = 2400 << 20

// withinMemory leaves out the cores whose tests the host has no memory for.
func withinMemory(cores []int) []int {
	var host unix.Sysinfo_t
	_ = unix.Sysinfo(&host) // it cannot fail
	return cores[:min(len(cores), max(usualCores, int(host.Totalram*uint64(host.Unit)/memoryPerCore)))]
}

func coreList(cores []int) string {
	var words []string
	for _, core := range cores {
		words = append(words, strconv.Itoa(core))
	}
	return strings.Join(words, ",")
}
