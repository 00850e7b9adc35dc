package main

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
)

// These let a harness measure the tests that it runs by `rookery riscv64`.

// reportFile makes the folder for reports, and names the one of this command. Tests of one name in several folders get one each, and
// a test that is run again replaces its own.
func (q *qemuFlags) reportFile() (string, error) {
	const longestName = 100
	if q.reports == "" {
		return "", nil
	}
	program, err := hostfile.Abs(q.program)
	if err == nil {
		err = os.MkdirAll(q.reports, 0o777)
	}
	if err != nil {
		return "", fmt.Errorf("the folder for reports: %w", err)
	}
	name, sum := filepath.Base(program), sha256.Sum256([]byte(program+"\x00"+strings.Join(q.argv, "\x00")))
	return filepath.Join(q.reports, fmt.Sprintf("%s-%x.json", name[:min(len(name), longestName)], sum[:5])), nil
}

// spendCPUTime computes until this process and its children have used so much. Linux has no other way to add to what a parent is told.
func spendCPUTime(total time.Duration) {
	used := func(who int) time.Duration {
		var usage unix.Rusage
		_ = unix.Getrusage(who, &usage) // which fails only for a bad argument
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	for work := make([]byte, 256<<10); used(unix.RUSAGE_SELF)+used(unix.RUSAGE_CHILDREN) < total; {
		work[0] = sha256.Sum256(work)[0]
	}
}
