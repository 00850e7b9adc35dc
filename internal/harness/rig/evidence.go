package rig

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// EvidenceVariable names the folder beneath which failed tests keep their evidence. Without it that is the temporary folder.
const EvidenceVariable = "ROOKERY_TEST_EVIDENCE"

// Evidence is a folder with what a failed test has left. Each part is gathered as far as it can be, since anything may be broken.
type Evidence string

// NewEvidence makes that folder.
func NewEvidence(test string) (Evidence, error) {
	parent := os.Getenv(EvidenceVariable)
	if parent != "" {
		if err := os.MkdirAll(parent, 0o755); err != nil {
			return "", err
		}
	}
	dir, err := os.MkdirTemp(parent, fmt.Sprintf("%.100s-evidence-", flat(test)))
	return Evidence(dir), err
}

func flat(path string) string { return strings.NewReplacer("/", "_", "*", "_").Replace(path) }

// Note keeps a text.
func (e Evidence) Note(name, text string) {
	_ = os.WriteFile(filepath.Join(string(e), flat(name)), []byte(text), 0o644)
}

// Status keeps what a chip says of itself and its jobs.
func (e Evidence) Status(c *Chip) {
	var text strings.Builder
	for _, args := range [][]string{{"status"}, {"jobs"}, {"status", "--json"}} {
		ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
		said, err := c.Do(ctx, args[0], args[1:]...)
		cancel()
		fmt.Fprintf(&text, "$ rookery %s\n%s%v\n\n", strings.Join(args, " "), said, err)
	}
	e.Note("status"+c.State+".txt", text.String())
}

// Stacks notes the state of the processes that name any of some folders, and ends them. Those of Rookery write their stacks to
// their logs or stderr as they end. All are stopped first, so that none has reacted to another's end, or is started again.
func (e Evidence) Stacks(folders ...string) {
	held := map[int]*os.Process{}
	var text strings.Builder
	for _, folder := range folders {
		for _, pid := range slices.Concat(ProcessesNaming(folder+"/"), ProcessesNaming(folder+"\x00")) {
			if p, err := Hold(pid); err == nil && held[pid] == nil && pid != os.Getpid() {
				held[pid] = p
				for _, part := range []string{"cmdline", "stat", "wchan"} {
					content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, part))
					fmt.Fprintf(&text, "%d %s: %q\n", pid, part, content)
				}
			}
		}
	}
	e.Note("processes.txt", text.String())
	for _, sig := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGABRT, syscall.SIGCONT} {
		for _, p := range held {
			_ = p.Signal(sig) // it may have ended
		}
	}
	deadline := time.Now().Add(3 * time.Second)
	for pid := range held {
		for time.Now().Before(deadline) {
			if args, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)); len(args) == 0 {
				break
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
}

// Files copies a folder's regular files, the smallest first, as far as a budget goes. It gives up on a disk that hangs.
func (e Evidence) Files(folder string) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		copySmallest(folder, filepath.Join(string(e), filepath.Base(folder)))
	}()
	select {
	case <-done:
	case <-time.After(30 * time.Second):
	}
}

func copySmallest(from, to string) {
	const budget, mostFiles, block = 128 << 20, 50_000, 4096
	type file struct {
		path string
		size int64
	}
	var files []file
	_ = filepath.WalkDir(from, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				files = append(files, file{path[len(from):], info.Size()})
			}
		}
		if len(files) == mostFiles {
			return fs.SkipAll
		}
		return nil
	})
	slices.SortFunc(files, func(a, b file) int { return cmp.Compare(a.size, b.size) })
	var spent int64
	for _, f := range files {
		if spent += f.size + block; spent > budget {
			return
		}
		if content, err := os.ReadFile(from + f.path); err == nil && os.MkdirAll(filepath.Dir(to+f.path), 0o700) == nil {
			_ = os.WriteFile(to+f.path, content, 0o600)
		}
	}
}
