// Command build is the demo's make. It runs the steps of plan.json, each as soon as those that it needs
// are done, and says when and on which CPU each starts and ends. It uses only the standard library,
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
	cpu := cpuOf(cmd.Process.Pid)
	fmt.Println("start", s.Name, cpu)
	if err := cmd.Wait(); err != nil {
		log.Fatalf("%s: %v", s.Name, err)
	}
	fmt.Println("done", s.Name, cpu)
}

// cpuOf reads field 39 of a process's stat.
func cpuOf(pid int) string {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	check(err)
	return strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')'):]))[37]
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
