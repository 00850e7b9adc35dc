package upgrade

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"rookery/internal/control/backup"
	"rookery/internal/control/chip"
	"rookery/internal/control/chip/config"
	"rookery/internal/control/chip/statedir"
	"rookery/internal/control/client"
	"rookery/internal/control/upgrade/firstwire"
	"rookery/internal/kernel/job/message"
	"rookery/internal/release"
	"rookery/internal/storage/hostfile"
)

// An oldChip is a chip of another version, which is driven through that version's command line. Every release must go on
// taking what this file gives it: version, up, down, drain, jobs --json, kill, host --resume --key, and export --final [--end-jobs].
// It must also touch no folder, ledger or lock of the host's for a chip that has statedir.Dir.OwnerServes and no client.
//
// It is also the backup.Source for release.First, which has no export.
type oldChip struct {
	// incomplete says that its export has left out some of a job's own files.
	incomplete bool

	path string // of the binary
	chip *chip.Chip
	// bareImage is an empty folder, for the jobs that read a chip of release.Second or release.Third.
	bareImage string
}

// findOldBinary checks that a binary, or else the one in the state folder, is the version that made a chip.
func findOldBinary(ctx context.Context, c *chip.Chip, given string) (*oldChip, error) {
	path := filepath.Join(c.State, statedir.BinaryName)
	if given != "" {
		path = given
	} else if !exists(path) {
		return nil, fmt.Errorf("the chip in %s was made by %s, and its folder has no copy of that: give the binary with --old BINARY", c.State, release.Describe(c.Build))
	}
	if onPath, err := exec.LookPath(path); err == nil && !exists(path) {
		path = onPath
	}
	path, err := hostfile.Abs(path)
	if err != nil {
		return nil, err
	}
	version, err := versionOf(ctx, path, c.Build)
	switch {
	case err != nil:
		return nil, fmt.Errorf("cannot tell the version of %s (%w): give a build of %s with --old BINARY", path, err, release.Describe(c.Build))
	case version != c.Build && release.IsFirst(c.Build):
		return nil, fmt.Errorf("%s is not the binary that made the chip in %s: that is %s, and in that release even a rebuild differs", path, c.State, release.Describe(c.Build))
	case !release.Compatible(version, c.Build):
		return nil, fmt.Errorf("%s is %s, and the chip in %s was made by %s", path, release.Describe(version), c.State, release.Describe(c.Build))
	}
	return &oldChip{path: path, chip: c}, nil
}

// versionOf returns a binary's version, in the form that another has.
func versionOf(ctx context.Context, binary, like string) (string, error) {
	out, err := exec.CommandContext(ctx, binary, "--version").Output()
	if err != nil {
		return "", err
	}
	rest, isRookery := strings.CutPrefix(string(out), "rookery version ")
	if !isRookery {
		return "", errors.New("it is not rookery")
	}
	if release.IsFirst(like) {
		return hostfile.BuildOfFile(binary), nil
	}
	version, _, _ := strings.Cut(rest, ",")
	return version, nil
}

func (o *oldChip) attach(ctx context.Context, kernel int) (*firstwire.Attachment, error) {
	frames := firstwire.FirstFrames
	if release.IsThird(o.chip.Build) {
		frames = firstwire.ThirdFrames
	}
	return firstwire.Attach(ctx, o.chip.State, kernel, frames)
}

func (o *oldChip) isRunning() bool { return hasProcesses(o.chip.State) }

// command prepares one of the old binary's commands. It ends with this process, and Ctrl-C reaches it only through ctx.
func (o *oldChip) command(ctx context.Context, name string, args ...string) *exec.Cmd {
	return o.bareCommand(ctx, slices.Concat(strings.Fields(name), []string{"--state", o.chip.State}, args)...)
}

func (o *oldChip) bareCommand(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, o.path, args...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.WaitDelay = 10 * time.Second
	return cmd
}

// run runs a command, and decodes its output into result unless that is nil.
func (o *oldChip) run(ctx context.Context, result any, name string, args ...string) error {
	cmd := o.command(ctx, name, args...)
	var stdout bytes.Buffer
	cmd.Stdout = &stdout
	if err := explained(ctx, cmd); err != nil || result == nil {
		return err
	}
	return json.Unmarshal(stdout.Bytes(), result)
}

// explained runs a command, and gives a failure the words of its stderr.
func explained(ctx context.Context, cmd *exec.Cmd) error {
	var stderr strings.Builder
	cmd.Stderr = &stderr
	switch err := cmd.Run(); {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return context.Cause(ctx)
	default:
		return fmt.Errorf("the old release's `%s` failed (%w): %s", cmd.Args[1], err, strings.TrimPrefix(strings.TrimSpace(stderr.String()), "rookery: "))
	}
}

// hostArguments are those with which `host` resumes this share. The files that they name are written to dir.
func (o *oldChip) hostArguments(dir string, members []config.Host, place int) ([]string, error) {
	keyFile, chipFile := filepath.Join(dir, "copy.key"), filepath.Join(dir, "copy.toml")
	if err := hostfile.Write(keyFile, o.chip.Key); err != nil {
		return nil, err
	}
	if !release.IsFirst(o.chip.Build) {
		return []string{"--resume", "--key", keyFile}, nil
	}
	text, err := firstChipFile(o.chip.Description, members)
	if err != nil {
		return nil, err
	}
	return []string{"--chip", chipFile, "--name", members[place].Name, "--key", keyFile}, hostfile.Write(chipFile, text)
}

// export writes the archive of a copy.
func (o *oldChip) export(ctx context.Context, path string, endJobs bool, say func(string)) error {
	if release.IsFirst(o.chip.Build) {
		e := backup.Exporter{Source: o, EndJobs: endJobs, Final: true, Say: say}
		_, changed, err := e.ExportFile(ctx, path)
		if len(changed) > 0 {
			return fmt.Errorf("%s changed while it was read", changed[0])
		}
		return err
	}
	if release.IsSecond(o.chip.Build) {
		return o.exportSecond(ctx, path, endJobs, say)
	}
	err := o.runExport(ctx, path, endJobs, say)
	if err == nil && release.IsThird(o.chip.Build) {
		err = o.amendThird(ctx, path, say)
	}
	return err
}

func (o *oldChip) runExport(ctx context.Context, path string, endJobs bool, say func(string)) error {
	cmd := o.command(ctx, "export", "--final", "--end-jobs="+strconv.FormatBool(endJobs), path)
	stderr, err := cmd.StderrPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return err
	}
	for lines := bufio.NewScanner(stderr); lines.Scan(); {
		say(strings.TrimPrefix(lines.Text(), "rookery: "))
	}
	err = cmd.Wait()
	if o.incomplete = cmd.ProcessState.ExitCode() == backup.IncompleteStatus; o.incomplete {
		return nil
	}
	return err
}

func (o *oldChip) Chip() *chip.Chip { return o.chip }

func (o *oldChip) Jobs(ctx context.Context) (jobs []message.Job, _ error) {
	err := o.run(ctx, &jobs, "jobs", "--json")
	return jobs, err
}

func (o *oldChip) Processes(ctx context.Context) (processes []message.Process, _ error) {
	err := o.run(ctx, &processes, "ps", "--json")
	return processes, err
}

func (o *oldChip) Kill(ctx context.Context, id message.JobID) error {
	return o.run(ctx, nil, "kill", fmt.Sprint(id))
}

// Volumes came after the first release.
func (o *oldChip) Volumes(context.Context) ([]message.Volume, error) { return nil, nil }
func (o *oldChip) Users(context.Context) ([]message.User, error)     { return nil, nil }

func (o *oldChip) Exec(ctx context.Context, program string, kernel int, volumes []client.VolumeMount, stdin io.Reader, stdout io.Writer) error {
	flags := []string{"--via", strconv.Itoa(kernel)}
	if o.bareImage != "" { // --via would want that kernel's instance to be on this host
		flags = []string{"--image", o.bareImage}
	}
	for _, v := range volumes {
		flags = append(flags, "--volume", v.Name+":"+v.Guest)
	}
	return o.exec(ctx, flags, program, stdin, stdout)
}

func (o *oldChip) exec(ctx context.Context, flags []string, program string, stdin io.Reader, stdout io.Writer) error {
	// Package exec would wait for the end of stdin even if the command had died.
	theirs, ours, err := os.Pipe()
	if err != nil {
		return err
	}
	defer theirs.Close()
	go func() {
		defer ours.Close()
		_, _ = io.Copy(ours, stdin) // the command's own end says what went wrong
	}()
	cmd := o.command(ctx, "exec", append(flags, "--", program)...)
	cmd.Stdin, cmd.Stdout = theirs, stdout
	return explained(ctx, cmd)
}
