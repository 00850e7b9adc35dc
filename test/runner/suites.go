package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"rookery/internal/harness/rig"
)

// A kind says how a package's tests tell the time.
type kind int

const (
	realTime  kind = iota // by the host's clock
	simulator             // by their own, with seeds for each of the host's cores
	model                 // by none: the models, and parts of the kernel
)

func kindOf(folder string) kind {
	within := func(top string) bool { return strings.HasPrefix(folder+"/", top+"/") }
	switch {
	case folder == "internal/kernel", folder == "internal/replication/sim":
		return simulator
	case within("internal/kernel"), within("internal/replication/sim"), within("spec"):
		return model
	}
	return realTime
}

// A suite is the tests of one package, built one way.
type suite struct {
	folder string
	race   bool
}

func (s suite) String() string {
	if s.race {
		return s.folder + " (race detector)"
	}
	return s.folder
}

// folders lists the packages of some kinds that have tests.
func folders(kinds ...kind) ([]string, error) {
	text, err := rig.Output(exec.Command("go", "list", "-e", "-f", "{{if or .TestGoFiles .XTestGoFiles}}{{.ImportPath}}{{end}}", "./..."))
	var found []string
	for path := range strings.FieldsSeq(text) {
		if folder := filepath.Join(".", strings.TrimPrefix(path, "rookery")); slices.Contains(kinds, kindOf(folder)) {
			found = append(found, folder)
		}
	}
	return found, err
}

var testFunction = regexp.MustCompile(`(?m)^func ((?:Test|Fuzz|Example)\w*)\(`)

// declaredTests reads the names of a package's tests from its source, which is quicker than building it.
func declaredTests(folder string) (names []string) {
	files, _ := filepath.Glob(folder + "/*_test.go")
	for _, file := range files {
		source, _ := os.ReadFile(file) // the compiler will tell
		for _, match := range testFunction.FindAllSubmatch(source, -1) {
			names = append(names, string(match[1]))
		}
	}
	return names
}

func (r *runner) binary(s suite) string {
	return filepath.Join(r.work, "tests", fileName(s.String()), filepath.Base(filepath.Join("rookery", s.folder))+".test")
}

// build builds suites, and returns a job for each of their tests. A suite that cannot be built counts as a failure, and has none.
func (r *runner) build(suites []suite) (tests []job, err error) {
	needs, err := parseNeeds(needsText)
	if err != nil {
		return nil, err
	}
	var together []job
	each := []job{check("building test2json", "go", "build", "-o", r.test2json(), "cmd/test2json")}
	for _, race := range []bool{false, true} {
		var paths []string
		for _, s := range suites {
			if s.race == race {
				paths = append(paths, "./"+s.folder)
				each = append(each, check("building "+s.String(), "go", "test", "-vet=off", "-c", fmt.Sprint("-race=", race), "-o", r.binary(s), "./"+s.folder))
			}
		}
		if len(paths) > 0 { // or each suite would compile what they share
			together = append(together, check(fmt.Sprint("compiling with -race=", race), append([]string{"go", "list", "-export", "-test", "-f", "{{/**/}}", fmt.Sprint("-race=", race)}, paths...)...))
		}
	}
	r.stage("compiling", pool{r.cores, len(together)}, together)
	r.stage("linking", pool{r.cores, len(r.cores)}, each)
	for _, s := range suites {
		if _, err := os.Stat(r.binary(s)); err != nil {
			continue
		}
		list := exec.Command(r.binary(s), "-test.list", "^(Test|Fuzz|Example)")
		list.Dir = s.folder
		names, err := rig.Output(list)
		if err != nil {
			return nil, err
		}
		for name := range strings.FieldsSeq(names) {
			tests = append(tests, job{name: s.String() + " " + name, suite: s, test: name, need: needOf(needs, s.folder, name)})
		}
	}
	return tests, nil
}

// testCommand is the command line of a job's test. subtests is "", or the rest of a pattern from its first slash on.
func (r *runner) testCommand(j job, subtests string) []string {
	command := []string{r.binary(j.suite), "-test.v=test2json", "-test.paniconexit0", "-test.timeout=" + timeout, "-test.run=^" + j.test + "$" + subtests}
	if j.race {
		command = append(command, "-test.short")
	}
	if r.patience != 0 && j.folder == "test" {
		command = append(command, "-patience="+r.patience.String())
	}
	return command
}
