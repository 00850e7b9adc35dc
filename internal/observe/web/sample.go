package web

import (
	"bytes"
	"fmt"

	"rookery/internal/kernel/debug"
	"rookery/internal/kernel/job/message"
	"rookery/internal/observe/insight"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

// sample counts the threads that were waiting at one moment. The page averages several.
type sample struct {
	Calls map[string]int `json:"calls"`
	// Pages is keyed by what was wanted, and by which process.
	Pages map[string]int `json:"pages"`
	Moves []message.Move `json:"moves"`
}

// mostNamed bounds the work of looking symbols up, for one sample.
const mostNamed = 16

func newSample(seen message.Processes, disk *store.Disk) sample {
	names := make(map[int]string, len(seen.List))
	for _, p := range seen.List {
		names[p.PID] = p.Name
	}
	s := sample{map[string]int{}, map[string]int{}, seen.Sample.Moves}
	for _, w := range seen.Sample.Waits {
		if !w.Fault {
			s.Calls[insight.CallName(w.What)] += w.Threads
			continue
		}
		s.Calls[insight.PageFault] += w.Threads
		if len(s.Pages) < mostNamed {
			page := fmt.Sprintf("%s · page %#x of %s (%d)", describe(w, seen.Sample.Files, disk), w.What&^(image.PageSize-1), names[w.PID], w.PID)
			s.Pages[page] += w.Threads
		}
	}
	return s
}

// describe names the address that threads wait for. A file that a job has made is not in the store, and
// so has no symbols here.
func describe(w message.Wait, all []message.MappedFile, disk *store.Disk) string {
	var files []insight.MappedFile
	contents := map[string]image.Hash{}
	for _, f := range all {
		if f.PID == w.PID {
			files, contents[f.Path] = append(files, insight.MappedFile{Path: f.Path, Start: f.Start, Size: f.Size}), f.Content
		}
	}
	if files == nil {
		return "?"
	}
	return insight.Describe(w.What, files, func(path string) debug.Reader {
		data, _ := disk.Read(contents[path])
		return bytes.NewReader(data).ReadAt
	})
}
