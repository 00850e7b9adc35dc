package check

import (
	"os"
	"runtime"
	"testing"
)

func TestMark(t *testing.T) {
	if err := os.WriteFile("../check.c.ran", []byte(runtime.GOARCH), 0o666); err != nil {
		t.Fatal(err)
	}
}
