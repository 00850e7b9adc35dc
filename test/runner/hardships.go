package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/harness/rig"
)

// A hardship forces orders of events that are rare on a quiet host. Each run of a hunt has one, and also few ports and crowded cores.
type hardship string

const (
	dawdle hardship = "dawdle" // a test of ./test pauses the first time that it comes to each of its steps
	stall  hardship = "stall"  // now and then, one of the processes that the test has started gets no time
	spin   hardship = "spin"   // a thread that never waits competes for each core
)

var hardships = []hardship{dawdle, stall, spin}

const (
	dawdling     = 300 * time.Millisecond
	longestStall = 600 * time.Millisecond
	// fewPorts is the range from which Linux draws, so that a new socket soon meets what an old one has left.
	fewPorts = "40000 40399"
)

// impose starts the part of the box's hardship that its keeper plays.
func (b box) impose(test int) {
	switch {
	case b.Hardship == spin:
		for range runtime.NumCPU() {
			go func() {
				for {
					runtime.Gosched()
				}
			}()
		}
	case b.Hardship == stall && b.Namespaces: // there /proc lists only the test's own
		go stallForever(test)
	}
}

func stallForever(test int) {
	for {
		time.Sleep(rand.N(longestStall))
		// To hold one that is stopped would only change the state that Linux shows, by which the chip knows that it is paused.
		victims := slices.DeleteFunc(processes(), func(p process) bool { return p.pid == os.Getpid() || p.pid == test || p.state == "T" })
		if len(victims) == 0 {
			continue
		}
		victim, length := victims[rand.N(len(victims))], rand.N(longestStall)
		cmd := exec.Command("/proc/self/exe", stallerPart, fmt.Sprint(victim.pid, " ", length))
		cmd.Stderr = os.Stderr
		_ = cmd.Run() // the keeper may reap it first
	}
}

// holdProcess stops a process's threads for a time, as in "12 300ms". They go on when this process exits.
// It uses ptrace, since a parent would see SIGSTOP, and SIGCONT would wake what the test itself has stopped.
func holdProcess(order string) {
	runtime.LockOSThread()
	pid, text, _ := strings.Cut(order, " ")
	length, err := time.ParseDuration(text)
	if err != nil {
		log.Fatal(err)
	}
	arguments, _ := os.ReadFile("/proc/" + pid + "/cmdline")
	threads, _ := os.ReadDir("/proc/" + pid + "/task") // it may have ended
	for _, thread := range threads {
		if tid, err := strconv.Atoi(thread.Name()); err == nil && unix.PtraceSeize(tid) == nil {
			_ = unix.PtraceInterrupt(tid)
		}
	}
	noteStall(fmt.Sprintf("%s for %v: %s %.200q\n", time.Now().Format("15:04:05.000"), length.Round(time.Millisecond), pid, strings.ReplaceAll(string(arguments), "\x00", " ")))
	time.Sleep(length)
}

// noteStall adds a line to the box's evidence.
func noteStall(line string) {
	if file, err := os.OpenFile(os.Getenv(rig.EvidenceVariable)+"/stalls", os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644); err == nil {
		_, _ = file.WriteString(line)
		file.Close()
	}
}
