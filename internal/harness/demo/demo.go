// Package demo shows what Rookery is for, on a machine that has only Go: Go's own compiler, built for
// riscv64, compiles a program in parallel on the chip, and a kernel is killed in the middle of it.
package demo

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"rookery/internal/control/chip"
	"rookery/internal/control/client"
	"rookery/internal/parallel"
)

// toolEnvironment gives each tool one thread, as under make: the steps are what runs in parallel.
var toolEnvironment = append([]string{"GOMAXPROCS=1", "GOGC=400", "GOROOT=/go"}, target...)

// Report tells what the demo did.
type Report struct {
	// Steps were all run, on so many Kernels, and gave what the host's own tools give.
	Steps, Kernels int
	// Killed is the instance that was killed while it ran the step Survivor, or -1.
	Killed   int
	Survivor string
	Build    client.Result
}

// Demo is one run.
type Demo struct {
	Options chip.Options
	// Out is told the story.
	Out io.Writer
	// Waiting is called when something long begins, and its result when that ends.
	Waiting func(what string) (done func())

	project project
	chip    *chip.Chip
	began   time.Time
	report  Report
}

// Run prepares the project, builds it on a chip, checks the results and runs them.
func (d *Demo) Run(ctx context.Context) (_ Report, err error) {
	if d.project.dir, err = os.MkdirTemp("", "rookery-demo-"); err != nil {
		return d.report, err
	}
	defer os.RemoveAll(d.project.dir)
	d.say("Building Go's compiler and linker for riscv64. Only the first time is slow.")
	if err := d.prepare(ctx); err != nil {
		return d.report, err
	}
	if d.chip, err = chip.Temporary(d.Options); err != nil {
		return d.report, err
	}
	defer d.chip.Close()
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	go func() { abort(d.chip.Watch(ctx)) }()
	if err := d.chip.Ready(ctx); err != nil {
		return d.report, err
	}
	d.say("Started a chip of %d cores. Each has its own kernel, in its own Linux process.\n", d.chip.Kernels())
	if err := d.build(ctx); err != nil {
		return d.report, err
	}
	if err := d.project.compare(); err != nil {
		return d.report, err
	}
	d.say("\nRunning what was built:")
	_, err = d.run(ctx, client.Job{Args: []string{"out/rook"}, Stdout: d.Out})
	return d.report, err
}

func (d *Demo) say(format string, args ...any) { fmt.Fprintf(d.Out, format+"\n", args...) }

func (d *Demo) prepare(ctx context.Context) error {
	defer d.Waiting("cross-compiling")()
	if err := d.project.layOut(ctx); err != nil {
		return err
	}
	tasks := []func(context.Context) error{d.project.buildTools, d.project.expect}
	return parallel.Each(len(tasks), len(tasks), func(i int) error { return tasks[i](ctx) })
}

// run runs a job in the project, and fails unless it succeeds.
func (d *Demo) run(ctx context.Context, job client.Job) (client.Result, error) {
	job.Dir, job.Stderr = d.project.dir, os.Stderr
	result, err := client.Run(ctx, d.chip, job)
	if err == nil && result.Status != 0 {
		err = fmt.Errorf("%s ended with status %d %v", job.Args[0], result.Status, result.Notes)
	}
	return result, err
}

func (d *Demo) build(ctx context.Context) error {
	r, w := io.Pipe()
	followed := make(chan error)
	go func() {
		err := d.follow(ctx, r)
		r.Close()
		followed <- err
	}()
	var err error
	d.report.Build, err = d.run(ctx, client.Job{
		Args: []string{"bin/build", "bin", strconv.Itoa(d.chip.Kernels())},
		Env:  toolEnvironment, Stdout: w, Stats: true,
	})
	w.Close()
	return errors.Join(<-followed, err)
}

// follow shows the build's progress, and half-way kills a kernel.
func (d *Demo) follow(ctx context.Context, progress io.Reader) error {
	d.began, d.report.Killed = time.Now(), -1
	total, used := len(d.project.plan), map[int]bool{}
	for lines := bufio.NewScanner(progress); lines.Scan(); {
		var name string
		var kernel int
		if _, err := fmt.Sscan(lines.Text(), &name, &kernel); err != nil {
			return fmt.Errorf("the build said %q: %w", lines.Text(), err)
		}
		used[kernel] = true
		d.report.Steps, d.report.Kernels = d.report.Steps+1, len(used)
		d.announce("[%2d/%d]  %-22s kernel %d, %s", d.report.Steps, total, name, kernel, d.chip.Core(kernel).Type)
		if d.report.Killed < 0 && d.report.Steps >= total/2 && d.chip.Replicated() {
			if err := d.killCompiler(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *Demo) announce(format string, args ...any) {
	d.say("  %5.1f s  %s", time.Since(d.began).Seconds(), fmt.Sprintf(format, args...))
}

// killCompiler kills the kernel under a compiler that is well under way, if there is one.
func (d *Demo) killCompiler(ctx context.Context) error {
	list, err := client.Processes(ctx, d.chip)
	for _, p := range slices.Backward(list) {
		if p.Name == "compile" && p.State == "R" && p.CPU > 0.01 {
			d.report.Killed, d.report.Survivor = p.Kernel, strings.TrimPrefix(p.Args[1], "-p=")
			d.announce(">>> kill -9 of kernel %d, which is in the middle of %s", p.Kernel, d.report.Survivor)
			return d.chip.Kill(p.Kernel)
		}
	}
	return err
}
