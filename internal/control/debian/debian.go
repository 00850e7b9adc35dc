// Package debian makes an image of Debian for riscv64, with neither root nor another emulator. mmdebstrap fetches the packages and
// lays their files out. That is enough to run dpkg on a chip, which then installs them all in earnest, scripts included.
package debian

import (
	"bytes"
	"cmp"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"

	"rookery/internal/control/chip"
	"rookery/internal/control/chip/config"
	"rookery/internal/control/client"
	"rookery/internal/lazy"
	"rookery/internal/progress"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

const suite = "trixie"

// packages are, beside the essential ones, a toolchain and the tools that build scripts take for granted.
var packages = strings.Fields("apt build-essential fakeroot mawk procps netbase tzdata")

// kernels is the size of the chip that runs dpkg, which does one thing at a time.
const kernels = 3

//go:embed install.sh
var installScript string

// Options describe an image.
type Options struct {
	Store store.Store
	Name  string
	// With are more packages.
	With []string
	// Waiting is called when a stage begins, and its result when that ends.
	Waiting func(what string) (done func())
}

// Make keeps the image under its name, and returns what the user has to be told of it.
func Make(ctx context.Context, opts Options) (notes []string, _ error) {
	debs, err := os.MkdirTemp(opts.Store.Scratch(), "debs-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(debs)
	done := opts.Waiting("step 1 of 3, fetching and unpacking Debian")
	laidOut, err := fetch(ctx, opts, debs)
	if err == nil {
		err = recompressAll(ctx, debs)
	}
	if done(); err != nil {
		return nil, fmt.Errorf("fetching Debian: %w", err)
	}
	done = opts.Waiting("step 2 of 3, installing its packages, on a chip")
	notes, err = runOnChip(ctx, opts.Store, laidOut, kernels, client.Job{
		Args: []string{"sh", "-c", installScript}, SaveImage: opts.Name,
		Mounts: []client.Mount{{Host: debs, Guest: "/tmp/debs", ReadOnly: true}}, Cwd: "/tmp/debs",
	})
	if done(); err != nil {
		return nil, fmt.Errorf("installing Debian's packages: %w", err)
	}
	defer opts.Waiting("step 3 of 3, profiling and translating its compilers")()
	if err := train(ctx, opts); err != nil {
		return notes, fmt.Errorf("the image is made, but profiling its compilers failed: %w", err)
	}
	return notes, nil
}

// chatter is the lines of mmdebstrap's that only tell of progress.
var chatter = lazy.Regexp(`(?m)^I: .*\n`)

// lastLine makes the latest line that is written to it the report of progress.
type lastLine struct{}

func (lastLine) Write(text []byte) (int, error) {
	lines := bytes.TrimSpace(text)
	progress.Say("%.60s", bytes.TrimPrefix(lines[bytes.LastIndexByte(lines, '\n')+1:], []byte("I: ")))
	return len(text), nil
}

// fetch returns a tree with the files of all the packages, and leaves those in the folder debs.
func fetch(ctx context.Context, opts Options, debs string) (image.Hash, error) {
	cmd := exec.CommandContext(ctx, "mmdebstrap", "--mode=chrootless", "--variant=extract", "--format=tar", "--architectures=riscv64",
		"--include=?essential", "--include="+strings.Join(slices.Concat(packages, opts.With), ","),
		`--extract-hook=cp "$1"/var/cache/apt/archives/*.deb "$DEBS"`, suite, "-")
	cmd.Env = append(os.Environ(), "DEBS="+debs)
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) } // so that it cleans up
	var log bytes.Buffer
	cmd.Stderr = io.MultiWriter(&log, lastLine{})
	return opts.Store.Compose(func(d *store.Draft) error {
		if err := store.ReadOutput(cmd, d.AddTar); err != nil {
			return fmt.Errorf("%w\n%s", err, bytes.TrimSpace(chatter().ReplaceAll(log.Bytes(), nil)))
		}
		// No package may start a service, since no process would be there to stop it.
		return cmp.Or(d.NameMachine(), d.AddText("usr/sbin/policy-rc.d", "#!/bin/sh\nexit 101\n", 0o755),
			d.Add("etc/mtab", image.Entry{Mode: image.Symlink | 0o777, Target: "../proc/self/mounts"}))
	})
}

// runOnChip runs a job on a chip of its own, and returns what that has said.
func runOnChip(ctx context.Context, s store.Store, tree image.Hash, kernels int, job client.Job) (notes []string, _ error) {
	c, err := chip.Temporary(chip.Options{Description: config.Corvid(kernels), Tree: tree, Store: s})
	if err != nil {
		return nil, err
	}
	defer c.Close()
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	go func() { abort(c.Watch(ctx)) }()
	var said bytes.Buffer
	job.Stdout, job.OneOutput = &said, true
	result, err := client.Run(ctx, c, job)
	if said.Len() > 0 {
		notes = append(notes, strings.TrimSpace(said.String()))
	}
	if notes = append(notes, result.Notes...); err == nil && result.Status != 0 {
		err = errors.New(strings.Join(notes, "\n"))
	}
	return notes, err
}
