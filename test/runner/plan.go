package main

import (
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// timeout is when a test binary gives up, and prints its stacks.
const timeout = "75m"

const plantedBugs = "TestPlantedBugsAreCaught"

// check is a job with all cores and the host's network, from which Go may fetch modules.
func check(name string, command ...string) job {
	return job{name: name, command: command, online: true}
}

// goTest is a job that tests some packages. The flags may be the tests' own.
func goTest(name string, folders []string, flags ...string) job {
	command := []string{"go", "test", "-json", "-vet=off", "-timeout", timeout}
	for _, folder := range folders {
		command = append(command, "./"+folder)
	}
	return check(name, append(command, flags...)...)
}

// humbly makes a job give way to all others.
func humbly(j job) job {
	j.command = append([]string{"chrt", "--idle", "0"}, j.command...)
	return j
}

func linters() []job {
	return []job{check("gofmt", "sh", "-c", "! gofmt -l . 2>&1 | grep ."), humbly(check("go vet", "go", "vet", "./..."))}
}

func (r *runner) quick() error {
	inRealTime, err1 := folders(realTime)
	models, err2 := folders(model)
	simulators, err3 := folders(simulator)
	if err := errors.Join(err1, err2, err3); err != nil {
		return err
	}
	if !r.stage("compiling", pool{r.cores, 1}, []job{check("go build", "go", "build", "./...")}) {
		return nil
	}
	jobs := append(linters(), goTest("packages in real time", inRealTime, "-short"), humbly(goTest("models, and parts of the kernel", models, "-short")),
		humbly(goTest("the simulators, with two seeds", simulators, "-short", "-skip", "KillAtEveryStep|SlowBackup", "-seeds", "2")))
	r.stage("testing", pool{r.cores, r.sideBySide(len(jobs))}, jobs)
	return nil
}

// sideBySide is how many of n jobs run at once, where each could fill the host.
func (r *runner) sideBySide(n int) int {
	if len(r.cores) < 8 {
		return 1
	}
	return n
}

func (r *runner) all() error {
	own, err1 := folders(realTime, simulator)
	models, err2 := folders(model)
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	checks := append(linters(), humbly(check("staticcheck", "go", "tool", "staticcheck", "./...")),
		humbly(check("a build as for a release", "env", "CGO_ENABLED=0", "go", "build", "-trimpath", "-o", "/dev/null", "./cmd/rookery")),
		check("Go's library for guests", "env", "GOOS=linux", "GOARCH=riscv64", "CGO_ENABLED=0", "go", "build", "std"),
		humbly(goTest("models, and parts of the kernel", models, "-count=1")))
	_, noGCC := exec.LookPath("gcc")
	if noGCC != nil {
		r.tally.addSkip("the race detector", "needs gcc, which is not installed")
	} else {
		checks = append(checks, humbly(goTest("spec/search (race detector)", []string{"spec/search"}, "-count=1", "-race", "-short")))
	}
	var suites []suite
	for _, folder := range own {
		suites = append(suites, suite{folder, false})
		// Kernel code starts no goroutine, so the race detector would only make it ten times slower. ./test has its code in other processes.
		if noGCC == nil && folder != "internal/kernel" && folder != "test" {
			suites = append(suites, suite{folder, true})
		}
	}
	tests, err := r.build(suites)
	if err != nil {
		return err
	}
	r.runOnce(checks, tests, "")
	return nil
}

// runOnce runs checks and tests: first all that may crowd each other, and then what waits by the real clock.
func (r *runner) runOnce(checks, tests []job, subtests string) {
	first, simulated, timed := r.sort(tests, subtests)
	r.tryNamespaces()
	if len(simulated)+len(checks) > 0 {
		r.stage("checks and simulations", pool{r.cores, len(r.cores)/2 + 1}, slices.Concat(first, checks, simulated))
	} else {
		r.prepare(first)
	}
	r.stage("tests in real time", pool{withinMemory(r.cores), r.crowd}, timed)
}

func (r *runner) prepare(first []job) bool {
	return r.stage("preparing", pool{r.cores, len(first)}, first)
}

// sort gives each test its command, and its stage and place in that.
func (r *runner) sort(tests []job, subtests string) (first, simulated, timed []job) {
	for _, j := range tests {
		switch {
		case j.race && j.test == plantedBugs: // which -short skips
		case j.first && !j.race:
			j.command, j.cores, j.online = r.testCommand(j, ""), 0, true
			first = append(first, j)
		case kindOf(j.folder) == realTime:
			j.command = append(r.testCommand(j, subtests), fmt.Sprint("-test.parallel=", min(j.parallel, len(r.cores))))
			timed = append(timed, j)
		default:
			j.command, j.cores = r.testCommand(j, subtests), 0
			simulated = append(simulated, r.simulation(j))
		}
	}
	return first, widestFirst(simulated), widestFirst(timed)
}

// simulation gives a test a narrow process that collects its garbage seldom: see journal/the-time-of-the-tests.md.
// It may still run on every core, since its seeds go by their number.
func (r *runner) simulation(j job) job {
	switch {
	case kindOf(j.folder) == model:
		return j
	case j.test == plantedBugs: // the search for each bug has ten minutes, so it must not give way
		return j
	case !j.race:
		j.env = []string{"GOGC=400", "GOMEMLIMIT=6GiB"}
	}
	j.env = append(j.env, fmt.Sprint("GOMAXPROCS=", min(4, len(r.cores))))
	return humbly(j)
}

// matching builds the tests of some kinds that match the pattern, and those that prepare for them.
func (r *runner) matching(kinds ...kind) (tests []job, subtests string, err error) {
	top, rest, hasRest := strings.Cut(r.pattern, "/")
	if hasRest {
		subtests = "/" + rest
	}
	pattern, err := regexp.Compile(top)
	if err != nil {
		return nil, "", err
	}
	matches := func(test string) bool {
		return pattern.MatchString(test) && (r.skip == nil || !r.skip.MatchString(test))
	}
	candidates, err := folders(kinds...)
	if err != nil {
		return nil, "", err
	}
	var suites []suite
	for _, folder := range candidates {
		if (r.folder == "" || filepath.Clean(r.folder) == folder) && slices.ContainsFunc(declaredTests(folder), matches) {
			suites = append(suites, suite{folder, r.race})
		}
	}
	if len(suites) == 0 {
		return nil, "", fmt.Errorf("no test that %s can run matches %q", r.mode, top)
	}
	tests, err = r.build(suites)
	return slices.DeleteFunc(tests, func(j job) bool { return !j.first && !matches(j.test) }), subtests, err
}

func (r *runner) only() error {
	tests, subtests, err := r.matching(realTime, simulator, model)
	if err == nil {
		r.runOnce(nil, tests, subtests)
	}
	return err
}

func (r *runner) hunt() error {
	tests, subtests, err := r.matching(realTime)
	if err != nil {
		return err
	}
	first, _, timed := r.sort(tests, subtests)
	r.tryNamespaces()
	r.prepare(first)
	var runs []job
	for round := range r.runs {
		for _, j := range timed {
			j.round, j.hardship = round+1, r.hardships[round%len(r.hardships)]
			runs = append(runs, j)
		}
	}
	r.stage("hunting", pool{withinMemory(r.cores), r.crowd}, runs)
	return nil
}
