package debian

import (
	"context"
	_ "embed"
	"errors"
	"os"
	"path/filepath"

	"rookery/guest"
	"rookery/internal/control/client"
	"rookery/internal/control/warm"
)

var (
	//go:embed training/train.sh
	trainScript string
	//go:embed training/sample.cc
	sampleProgram []byte
)

// trainingKernels matches the script's make -j.
const trainingKernels = 8

// train has the image carry profiles of its toolchain, and leaves the translations that they lead to in the store.
func train(ctx context.Context, opts Options) error {
	installed, err := opts.Store.Named(opts.Name)
	if err != nil {
		return err
	}
	sources, err := os.MkdirTemp(opts.Store.Scratch(), "training-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(sources)
	if err := errors.Join(os.CopyFS(sources, guest.Workloads), os.WriteFile(filepath.Join(sources, "sample.cc"), sampleProgram, 0o644)); err != nil {
		return err
	}
	const mount = "/tmp/sources"
	job := client.Job{Args: []string{"sh", "-c", trainScript, "train", mount}, Mounts: []client.Mount{{Host: sources, Guest: mount, ReadOnly: true}}}
	if _, err := runOnChip(ctx, opts.Store, installed, trainingKernels, job); err != nil {
		return err
	}
	trained, err := warm.Carry(opts.Store, installed)
	if err != nil {
		return err
	}
	if _, err := warm.Translate(ctx, opts.Store, trained); err != nil {
		return err
	}
	return opts.Store.SetName(opts.Name, trained)
}
