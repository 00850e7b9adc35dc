package web

import (
	"fmt"

	"rookery/internal/abi"
	"rookery/internal/image"
	"rookery/internal/kernel/job/message"
)

// sample counts the threads that were waiting at one moment. The page averages several.
type sample struct {
	Calls map[string]int `json:"calls"`
	// Pages is keyed by address and process.
	Pages map[string]int `json:"pages"`
}

func newSample(seen message.Processes) sample {
	names := make(map[int]string, len(seen.List))
	for _, p := range seen.List {
		names[p.PID] = p.Name
	}
	s := sample{map[string]int{}, map[string]int{}}
	for _, w := range seen.Waits {
		if w.Fault {
			s.Calls["(page fault)"]++
			s.Pages[fmt.Sprintf("%#x in %s (%d)", w.What&^(image.PageSize-1), names[w.PID], w.PID)]++
		} else if w.What < uint64(len(abi.SyscallNames)) && abi.SyscallNames[w.What] != "" {
			s.Calls[abi.SyscallNames[w.What]]++
		} else {
			s.Calls[fmt.Sprintf("syscall_%#x", w.What)]++
		}
	}
	return s
}
