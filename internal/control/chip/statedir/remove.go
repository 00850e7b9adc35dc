package statedir

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"rookery/internal/control/chip/process"
	"rookery/internal/storage/store"
)

// BundlePrefix starts the names of the files that a halted kernel leaves in its instance's folder.
const BundlePrefix = "halted."

// HaltReports lists the reports of the kernels that have halted, by their paths in a state folder.
func HaltReports(state string) []string {
	reports, _ := fs.Glob(os.DirFS(state), "instances/*/"+BundlePrefix+"k*.txt")
	return reports
}

// Remove removes a temporary chip's folder. If a kernel has halted, which is a bug of Rookery's,
// it keeps just what `rookery replay` needs.
func Remove(state string) error {
	if len(HaltReports(state)) == 0 {
		c, err := readDescription(state, "chip.json")
		if err == nil { // or else the chip never ran a job
			_ = os.RemoveAll(string(c.Store.Private(state))) // what stays goes with a later trim
			c.Store.Release(c.UsesStore())
			TrimIfDue(c.Store)
		}
		return os.RemoveAll(state)
	}
	var all []string
	err := filepath.WalkDir(state, func(path string, _ fs.DirEntry, err error) error {
		if name := filepath.Base(path); name != "chip.json" && !strings.HasPrefix(name, BundlePrefix) {
			all = append(all, path)
		}
		return err
	})
	for _, path := range slices.Backward(all) {
		os.Remove(path) // which spares the folders that hold a bundle
	}
	return err
}

// TrimIfDue has a process of its own trim a store, since on a much used one that takes minutes. It waits a moment for that, so that
// a command seldom leaves a process behind.
func TrimIfDue(s store.Store) {
	if !s.TakeTrimTurn() {
		return
	}
	pid, err := process.Launch{Args: []string{process.TrimCommand, string(s)}, Output: os.DevNull, Sys: syscall.SysProcAttr{Setsid: true}}.Start()
	if err != nil { // the next may do better
		return
	}
	ended := make(chan struct{})
	go func() {
		process.Reap(pid)
		close(ended)
	}()
	select {
	case <-ended:
	case <-time.After(time.Second / 2):
	}
}
