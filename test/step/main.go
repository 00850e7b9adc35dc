// Step runs one step of test.sh, and reports on it in one piece, since other steps may be running.
//
//	step COUNTS NAME COMMAND...
//
// If the command prints the events of `go test -json`, the report has the output of each test that failed, the reason for each
// that was skipped, and the time of each that was slow. Any other command counts as one test.
// Step appends a line to the file COUNTS: the numbers of tests that passed, failed and were skipped, NAME, and the first that failed.
// Its status is 0 if it has done so, even if the command failed.
package main

import (
	"fmt"
	"log"
	"os"
	"os/exec"
	"syscall"
	"time"
)

func main() {
	log.SetFlags(0)
	if len(os.Args) < 4 {
		log.Fatal("usage: step COUNTS NAME COMMAND...")
	}
	name, command := os.Args[2], os.Args[3:]
	counts, err := os.OpenFile(os.Args[1], os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		log.Fatal(err)
	}
	defer counts.Close()

	start := time.Now()
	r := summarize(exec.Command(command[0], command[1:]...).CombinedOutput())
	fmt.Printf("== %s took %.0f s, and %.0f s of CPU, until %s\n%s",
		name, time.Since(start).Seconds(), childrensCPU().Seconds(), time.Now().Format(time.TimeOnly), r.text.String())
	_, err = fmt.Fprintln(counts, r.passed, r.failed, r.skipped, r.label(name))
	if err != nil {
		log.Fatal(err)
	}
}

// childrensCPU leaves out the processes that nobody has waited for, such as those of a chip that stays up.
func childrensCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_CHILDREN, &usage) // it cannot fail
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
