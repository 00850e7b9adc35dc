package client

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
)

func TestInputFromAProcessThatHasGoneIsNoConflict(t *testing.T) {
	sleeper := exec.CommandContext(t.Context(), "sleep", "600")
	if err := sleeper.Start(); err != nil {
		t.Fatal(err)
	}
	file, err := os.Open(fmt.Sprintf("/proc/%d/status", sleeper.Process.Pid))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	input := &seekableInput{file: file}
	if count, err := input.Read(make([]byte, 100)); count < 100 {
		t.Fatal(count, err)
	}
	_, _ = sleeper.Process.Kill(), sleeper.Wait()
	if input.finish(10); input.failure() != nil {
		t.Error(input.failure())
	}
}
