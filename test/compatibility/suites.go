package main

import (
	"context"
	_ "embed"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"rookery/internal/harness/rig"
	"rookery/internal/parallel"
)

var (
	//go:embed python.py
	pythonDriver string
	//go:embed programs.sh
	programsDriver string
)

// goGroups are the packages that lean on the kernel. Each has a row of its own.
var goGroups = strings.Fields("net os os/exec os/signal runtime sync syscall time")

var pythonModules = strings.Fields(`
	posix fcntl ioctl fileio shutil tempfile glob resource time faulthandler fork1 wait3 wait4 eintr
	select selectors poll epoll pty tty termios openpty socket socketserver
	asyncio.test_events asyncio.test_subprocess asyncio.test_streams multiprocessing_fork.test_processes`)

func prepare(ctx context.Context, folder string) ([]suite, error) {
	var suites []suite
	for _, name := range strings.Fields("os threading subprocess mmap signal") {
		suites = append(suites, driven("python/"+name, "Python's test_"+name, "python3", "-c", pythonDriver, "test.test_"+name))
	}
	for _, name := range pythonModules {
		suites = append(suites, driven("python/more/"+name, "more of Python's tests of the OS", "python3", "-c", pythonDriver, "test.test_"+name))
	}
	suites = append(suites,
		driven("stress-ng", "stress-ng --verify", "bash", "-c", programsDriver, "bash", "stress"),
		driven("programs", "bash, perl, git, cmake and ninja", "bash", "-c", programsDriver, "bash", "use"))
	goSuites, err := prepareGo(ctx, folder)
	return append(suites, goSuites...), err
}

// driven is a suite whose program lists its cases when it is given none.
func driven(name, group string, args ...string) suite {
	return suite{name, group, rig.Job{Args: args}, func(cases []string) rig.Job {
		return rig.Job{Args: slices.Concat(args, cases)}
	}}
}

// prepareGo makes a GOROOT for the guests, with a test program for each package of the standard library.
func prepareGo(ctx context.Context, folder string) ([]suite, error) {
	list, err := rig.Output(rig.GoForGuests(ctx, "list", "-f", "{{if or .TestGoFiles .XTestGoFiles}}{{.ImportPath}}{{end}}", "std"))
	if err != nil {
		return nil, err
	}
	packages, root := strings.Fields(list), filepath.Join(folder, "goroot")
	program := func(name string) string { return "/tests/" + strings.ReplaceAll(name, "/", "_") + ".test" }
	err = rig.MakeOnce(root, func(dir string) error {
		if err := rig.CopyGoRoot(ctx, dir); err != nil {
			return err
		}
		return parallel.Each(len(packages), runtime.NumCPU()/4+1, func(i int) error {
			_, err := rig.Output(rig.GoForGuests(ctx, "test", "-c", "-vet=off", "-o", dir+program(packages[i]), packages[i]))
			return err
		})
	})
	var first, rest []suite
	for _, name := range packages {
		job := func(args ...string) rig.Job {
			return rig.Job{Dir: root, Cwd: "src/" + name, Env: []string{"GOROOT=/job"}, Args: append([]string{"/job" + program(name)}, args...)}
		}
		s := suite{"go/" + name, "the rest of Go's standard library", job("-test.list=."), func(cases []string) rig.Job {
			return job("-test.short", "-test.v", "-test.run=^("+strings.Join(cases, "|")+")$")
		}}
		if slices.Contains(goGroups, name) {
			s.group = "Go's " + name
			first = append(first, s)
		} else {
			rest = append(rest, s)
		}
	}
	return append(first, rest...), err
}
