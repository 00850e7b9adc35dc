package hostfile

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"io"
	"os"
	"sync"
)

// Build names this program, and no other. It is empty if the program cannot be read.
var Build = sync.OnceValue(func() string { return BuildOfFile("/proc/self/exe") })

// BuildOfFile is Build for the program at a path.
func BuildOfFile(path string) string {
	f, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer f.Close()
	return buildOf(f)
}

// buildOf takes the id that the go command has the linker put in a note near the start, which is four hashes. Packagers
// leave that out, or give all builds the same word. Then the whole program is read.
func buildOf(program io.Reader) string {
	head, _ := io.ReadAll(io.LimitReader(program, 32<<10))
	_, rest, _ := bytes.Cut(head, []byte("\x04\x00\x00\x00Go\x00\x00"))
	if id, _, _ := bytes.Cut(rest, []byte{0}); bytes.Count(id, []byte("/")) == 3 {
		return string(id)
	}
	sum := sha256.New()
	if _, err := io.Copy(sum, io.MultiReader(bytes.NewReader(head), program)); err != nil {
		return ""
	}
	return hex.EncodeToString(sum.Sum(nil))
}
