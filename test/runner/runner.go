package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"rookery/internal/harness/rig"
	"rookery/internal/storage/store"
)

// A job is one command in a box.
type job struct {
	name     string
	command  []string
	env      []string
	test     string // if it is one test of a suite, and runs in that one's folder
	online   bool   // whether it keeps the host's network
	hardship hardship
	round    int // which of a hunt's runs it belongs to, from 1
	suite
	need
}

func (j job) String() string {
	if j.round == 0 {
		return j.name
	}
	return fmt.Sprintf("%s, run %d (%s)", j.name, j.round, j.hardship)
}

type runner struct {
	options
	ctx        context.Context
	start      time.Time
	cores      []int
	work       string // a temporary folder, for the binaries, the store and the boxes
	self       string
	env        []string
	namespaces bool
	boxes      atomic.Int64
	tally      *tally
}

func newRunner(ctx context.Context, o options) (*runner, error) {
	r := &runner{options: o, ctx: ctx, start: time.Now(), tally: &tally{out: os.Stdout}}
	var err error
	if r.cores, err = allowedCores(); err != nil {
		return nil, err
	}
	if r.self, err = os.Executable(); err != nil {
		return nil, err
	}
	// Its name is short, since sockets lie below it. Some tests act as other users.
	if r.work, err = os.MkdirTemp("", "rk"); err != nil {
		return nil, err
	}
	if err := os.Chmod(r.work, 0o755); err != nil {
		return nil, err
	}
	r.env = append(os.Environ(), rig.BuildsVariable+"="+r.work+"/builds")
	if r.store == "" && r.mode == "all" {
		r.store = r.work + "/store"
	}
	if r.store != "" {
		if r.store, err = filepath.Abs(r.store); err != nil {
			return nil, err
		}
		r.env = append(r.env, store.HomeVariable+"="+r.store)
	}
	return r, nil
}

func (r *runner) close() error {
	err := removeAll(r.work)
	if r.timesFile != "" {
		err = errors.Join(err, os.WriteFile(r.timesFile, []byte(r.tally.times.String()), 0o644))
	}
	return err
}

// tryNamespaces decides whether the boxes from now on have namespaces.
func (r *runner) tryNamespaces() {
	r.namespaces = true
	o := r.execute(job{command: []string{"true"}}, r.cores)
	_ = removeAll(o.dir) // close tries again
	if r.namespaces = o.ending == nil; !r.namespaces {
		r.tally.addSkip("namespaces for each test, and with them a hunt's few ports and stalls", fmt.Sprintf("needs root: %v %s", o.ending, o.output))
	}
}

// stage runs jobs in a pool, and reports whether all passed.
func (r *runner) stage(name string, p pool, jobs []job) bool {
	start := time.Now()
	var failed atomic.Bool
	p.run(r.ctx, jobs, func(j job, cores []int) {
		o := r.execute(j, cores)
		report := summarize(o.output, o.ending)
		evidence := ""
		if r.ctx.Err() != nil && report.failed > 0 { // it is no find of a hunt's, but its output may show a hang
			j.name, j.round = j.name+", which was interrupted", 0
		}
		if report.failed > 0 {
			failed.Store(true)
			evidence = r.tally.keep(j, o.dir)
			report = summarize(bytes.ReplaceAll(o.output, []byte(o.dir+"/"), []byte(evidence+"/")), o.ending)
		}
		if err := removeAll(o.dir); err != nil {
			r.tally.addFailure("removing the files of "+j.name, err)
		}
		r.tally.add(j, o, report, evidence)
	})
	if len(jobs) > 0 {
		r.tally.printf("== %s took %.0f s, until %s\n", name, time.Since(start).Seconds(), time.Now().Format(time.TimeOnly))
	}
	return !failed.Load()
}

// An outcome is what a job left.
type outcome struct {
	dir       string
	output    []byte
	ending    error
	cores     int
	took, cpu time.Duration
}

func (r *runner) execute(j job, cores []int) outcome {
	o := outcome{dir: filepath.Join(r.work, strconv.FormatInt(r.boxes.Add(1), 36)), cores: len(cores)}
	b := box{Dir: o.dir, Command: j.command, Namespaces: r.namespaces, Online: j.online, Hardship: j.hardship}
	b.FewPorts = j.hardship != "" && !j.manyPorts
	if o.ending = b.make(); o.ending != nil {
		return o
	}
	log, err := os.OpenFile(b.outputFile(), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if o.ending = err; err != nil {
		return o
	}
	defer log.Close()
	description, _ := json.Marshal(b) // it has only strings and booleans
	cmd := exec.CommandContext(r.ctx, "taskset", "-c", coreList(cores), r.self, keeperPart, string(description))
	cmd.Dir, cmd.Stdout, cmd.Stderr = j.folder, log, log
	cmd.Env = slices.Concat(r.env, b.env(), j.env)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Cloneflags: b.cloneFlags()}
	lifeline, err := cmd.StdinPipe()
	if o.ending = err; err != nil {
		return o
	}
	cmd.Cancel = lifeline.Close

	start := time.Now()
	o.ending = cmd.Run()
	o.took = time.Since(start)
	if cmd.ProcessState != nil {
		o.cpu = cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	}
	if j.test != "" {
		o.output, err = r.eventsOf(b.outputFile(), j.folder)
	} else {
		o.output, err = os.ReadFile(b.outputFile())
	}
	o.ending = errors.Join(o.ending, err)
	return o
}

func (r *runner) test2json() string { return r.work + "/test2json" }

// eventsOf turns the output of a test binary into that of `go test -json`.
func (r *runner) eventsOf(outputFile, folder string) ([]byte, error) {
	output, err := os.Open(outputFile)
	if err != nil {
		return nil, err
	}
	defer output.Close()
	cmd := exec.Command(r.test2json(), "-p", folder)
	cmd.Stdin, cmd.SysProcAttr = output, &syscall.SysProcAttr{Setpgid: true} // out of the reach of ^C
	events, err := rig.Output(cmd)
	return []byte(events), err
}

// removeAll also removes folders that a test has left without the right to write.
func removeAll(dir string) error {
	if os.RemoveAll(dir) == nil {
		return nil
	}
	_, err := rig.Output(exec.Command("sh", "-c", `chmod -R u+rwX "$0"; rm -rf "$0"`, dir))
	return err
}

var unsafeInNames = regexp.MustCompile(`[^\w.-]+`)

func fileName(text string) string {
	return strings.Trim(unsafeInNames.ReplaceAllString(text, "-"), "-")
}
