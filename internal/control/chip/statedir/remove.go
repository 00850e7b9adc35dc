package statedir

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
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
			c.Store.TrimIfDue()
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
