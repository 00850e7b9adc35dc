package rig

import (
	"context"
	"os"
	"os/exec"
)

// GoForGuests prepares a run of the host's go command that builds for the chip.
func GoForGuests(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "go", args...)
	cmd.Env = append(os.Environ(), "GOOS=linux", "GOARCH=riscv64", "CGO_ENABLED=0", "GOFLAGS=")
	return cmd
}

// CopyGoRoot puts in a folder as much of the host's GOROOT as the standard library's tests read.
func CopyGoRoot(ctx context.Context, dir string) error {
	const script = `r=$(go env GOROOT); mkdir "$1/lib"; cp -rL "$r/src" "$1"; cp -rL "$r/lib/time" "$1/lib"; chmod -R u+w "$1"`
	_, err := Output(exec.CommandContext(ctx, "sh", "-ec", script, "sh", dir))
	return err
}

// CopyTree copies a folder with its modes and times, on which make depends.
func CopyTree(ctx context.Context, from, to string) error {
	_, err := Output(exec.CommandContext(ctx, "cp", "-aT", from, to))
	return err
}
