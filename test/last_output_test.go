package test

import (
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"rookery/internal/storage/store"
)

// The reader is slow, so the client still has output to write when it finds that it cannot save the image.
func TestAJobWhoseImageCannotBeSavedHasAllItsOutput(t *testing.T) {
	t.Parallel()
	home, text := t.TempDir(), counted(15000)
	chip := upWith(t, rookery(t).With(store.HomeVariable, home), "--kernels", "1", "--image", smallImage(t))
	dir := t.TempDir()
	must(0, os.WriteFile(dir+"/text", []byte(text), 0o644))(t)
	cmd := on(t, chip, "exec", "--dir", dir, "--save-image", "saved", "sh", "-c", "echo >began; read x; cat text")
	reader, writer, err := os.Pipe()
	defer must(reader, err)(t).Close()
	var said transcript
	cmd.Stdout, cmd.Stderr = writer, &said
	s := begin(t, cmd)
	writer.Close()
	awaitFile(t, dir+"/began", "\n")
	must(0, os.MkdirAll(home+"/images/saved/in the way", 0o700))(t)
	s.enter("\n")
	time.Sleep(2 * time.Second)
	if got := string(must(io.ReadAll(reader))(t)); got != text {
		t.Errorf("%d of %d bytes came", len(got), len(text))
	}
	if s.ends(125); !strings.Contains(said.String(), "saving the image saved") {
		t.Errorf("it said %q", &said)
	}
}
