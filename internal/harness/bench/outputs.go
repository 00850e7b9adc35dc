package bench

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"rookery/internal/storage/image"
)

// outputs describes every file and link in a folder, by path: its mode, and its hash or target.
// Logs are left out, since they hold dates and the order in which jobs ended.
type outputs map[string]string

func readOutputs(dir string) (outputs, error) {
	found := outputs{}
	err := filepath.WalkDir(dir, func(path string, e fs.DirEntry, err error) error {
		if err != nil || e.IsDir() || strings.HasSuffix(path, ".log") {
			return err
		}
		name := path[len(dir)+1:]
		if e.Type() == fs.ModeSymlink {
			found[name], err = os.Readlink(path)
			return err
		}
		info, err := e.Info()
		if err != nil {
			return err
		}
		data, err := os.ReadFile(path)
		found[name] = fmt.Sprintf("%d bytes, executable %t, %v", len(data), info.Mode()&0o100 != 0, image.Sum(data))
		return err
	})
	return found, err
}

// objects counts compile jobs. zlib calls its shared objects .lo.
func (o outputs) objects() (count int) {
	for name := range o {
		if ext := filepath.Ext(name); ext == ".o" || ext == ".lo" {
			count++
		}
	}
	return count
}

func (o outputs) mustEqual(want outputs) error {
	all := maps.Clone(want)
	maps.Copy(all, o)
	var wrong []string
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if o[name] != want[name] {
			wrong = append(wrong, fmt.Sprintf("%s: got %q, want %q", name, o[name], want[name]))
		}
	}
	if len(wrong) > 0 {
		return fmt.Errorf("wrong answer: %d files differ from qemu-user's:\n%s", len(wrong), strings.Join(wrong[:min(len(wrong), 10)], "\n"))
	}
	return nil
}
