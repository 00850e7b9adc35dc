package test

import (
	"encoding/json"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// keepGrowing appends to a file without rest, until the test ends.
func keepGrowing(t *testing.T, path string) {
	log := must(os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0))(t)
	var writer sync.WaitGroup
	var stop atomic.Bool
	t.Cleanup(func() {
		stop.Store(true)
		writer.Wait()
		log.Close()
	})
	writer.Go(func() {
		for ; !stop.Load(); time.Sleep(2 * time.Millisecond) {
			_, _ = log.WriteString("x") // a failure would only make the test easier
		}
	})
}

// Each new version of the file takes some messages, so a try on which the host has stalled proves nothing.
func TestSmallReadsOfAGrowingLogTakeFewMessages(t *testing.T) {
	t.Parallel()
	const reads, tries = 4500, 5
	dir, program, stats := folderWith(t, "seq 30000 >log"), compile(t, crossCompiler, "testdata/tinyreads.c"), t.TempDir()+"/stats"
	keepGrowing(t, dir+"/log")
	var counts []int
	for range tries {
		run(t, rookery(t).Command(within(t, 1), "run", "--kernels", "3", "--dir", dir, "--stats", stats, program, fmt.Sprint(reads)))
		var counted struct{ Counters struct{ Messages int } }
		must(0, json.Unmarshal(must(os.ReadFile(stats))(t), &counted))(t)
		if counts = append(counts, counted.Counters.Messages); counted.Counters.Messages > 0 && counted.Counters.Messages < reads/4 {
			return
		}
	}
	t.Errorf("%d reads took so many messages: %v", reads, counts)
}
