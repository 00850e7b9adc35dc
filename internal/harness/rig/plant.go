package rig

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// Edit replaces the one occurrence of Old in a source file with New.
type Edit struct{ File, Old, New string }

// Plant writes edited copies of files under root into dir, and returns the argument of `go build
// -overlay` that compiles them in. Tests use it to show that they can fail.
func Plant(dir, root string, edits []Edit) (overlay string, err error) {
	replaced := map[string]string{}
	for i, e := range edits {
		original, err := filepath.Abs(filepath.Join(root, e.File))
		if err != nil {
			return "", err
		}
		source := original
		if replaced[original] != "" {
			source = replaced[original]
		}
		text, err := os.ReadFile(source)
		if err != nil {
			return "", err
		}
		if strings.Count(string(text), e.Old) != 1 {
			return "", fmt.Errorf("%s no longer has %q exactly once: plant this bug anew", e.File, e.Old)
		}
		replaced[original] = filepath.Join(dir, strconv.Itoa(i)+".go")
		if err := os.WriteFile(replaced[original], []byte(strings.Replace(string(text), e.Old, e.New, 1)), 0o600); err != nil {
			return "", err
		}
	}
	text, err := json.Marshal(map[string]any{"Replace": replaced})
	if err != nil {
		return "", err
	}
	overlay = filepath.Join(dir, "overlay.json")
	return overlay, os.WriteFile(overlay, text, 0o600)
}
