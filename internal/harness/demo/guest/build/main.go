// Command build is the demo's make. It runs the steps of plan.json, each as soon as those that it needs
// are done, and says on which CPU each has ended. It uses only the standard library,
// since it is compiled from this one file wherever the demo runs.
//
//	build TOOLS JOBS
package main

import (
	"encoding/json"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"unsafe"
)

type step struct {
	Name  string
	Needs []string
	Tool  string
	Args  []string
}

func main() {
	log.SetFlags(0)
	if len(os.Args) != 3 {
		log.Fatal("usage: build TOOLS JOBS")
	}
	jobs, err := strconv.Atoi(os.Args[2])
	check(err)
	text, err := os.ReadFile("plan.json")
	check(err)
	var plan []step
	check(json.Unmarshal(text, &plan))

	done := map[string]chan struct{}{}
	for _, s := range plan {
		done[s.Name] = make(chan struct{})
	}
	slots := make(chan struct{}, jobs)
	for _, s := range plan {
		go func() {
			for _, name := range s.Needs {
				<-done[name]
			}
			slots <- struct{}{}
			run(s, os.Args[1])
			<-slots
			close(done[s.Name])
		}()
	}
	for _, finished := range done {
		<-finished
	}
}

func run(s step, tools string) {
	cmd := exec.Command(filepath.Join(tools, s.Tool), s.Args...)
	cmd.Stdout, cmd.Stderr = os.Stderr, os.Stderr
	check(cmd.Start())
	cpu := lastCPU(cmd.Process.Pid)
	if err := cmd.Wait(); err != nil {
		log.Fatalf("%s: %v", s.Name, err)
	}
	fmt.Println(s.Name, cpu)
}

// lastCPU waits for a child to end, without reaping it, and reads field 39 of its stat.
func lastCPU(pid int) string {
	const byPID = 1
	var info [128]byte
	for errno := syscall.EINTR; errno == syscall.EINTR; {
		_, _, errno = syscall.Syscall6(syscall.SYS_WAITID, byPID, uintptr(pid), uintptr(unsafe.Pointer(&info)), syscall.WEXITED|syscall.WNOWAIT, 0, 0)
	}
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	check(err)
	return strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')'):]))[37]
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
