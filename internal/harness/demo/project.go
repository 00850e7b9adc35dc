package demo

import (
	"bytes"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

var (
	//go:embed guest/build/main.go
	buildSource []byte
	//go:embed guest/rook/main.go
	rookSource []byte
)

// target is the environment of every tool, on the host and on the chip.
var target = []string{"GOOS=linux", "GOARCH=riscv64", "GORISCV64=rva20u64", "CGO_ENABLED=0", "GOEXPERIMENT="}

// project is a folder with all that the build needs:
//
//	bin/       Go's compiler and linker, and guest/build, for riscv64
//	src/       the packages to be compiled
//	given/     packages that the host has compiled: those with assembly, and all that they import
//	plan.json  the steps
//	out/       their results
type project struct {
	dir  string
	plan []step
}

// step is one run of the compiler or the linker, as guest/build reads it.
type step struct {
	Name  string
	Needs []string
	Tool  string
	Args  []string
}

// goPackage is what `go list` tells.
type goPackage struct {
	ImportPath, Name, Dir, Export  string
	GoFiles, SFiles, Imports, Deps []string
}

// goTool runs the host's go command in the project, with some more environment.
func (p *project) goTool(ctx context.Context, env []string, args ...string) ([]byte, error) {
	cmd := exec.CommandContext(ctx, "go", args...)
	cmd.Dir, cmd.Env = p.dir, slices.Concat(os.Environ(), []string{"GOFLAGS=", "GOWORK=off"}, env)
	var complaint bytes.Buffer
	cmd.Stderr = &complaint
	out, err := cmd.Output()
	if errors.Is(err, exec.ErrNotFound) {
		return nil, errors.New("the demo needs Go, to build a compiler for the chip: put the go command on your PATH")
	}
	if err != nil {
		return nil, fmt.Errorf("go %s: %w\n%s", strings.Join(args, " "), err, &complaint)
	}
	return out, nil
}

func (p *project) write(name string, data []byte) error {
	path := filepath.Join(p.dir, name)
	return errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, data, 0o644))
}

func (p *project) copy(from, name string) error {
	data, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	return p.write(name, data)
}

// layOut writes all of the project but its tools.
func (p *project) layOut(ctx context.Context) error {
	if err := errors.Join(p.write("build.go", buildSource), p.write("rook.go", rookSource)); err != nil {
		return err
	}
	packages, err := p.list(ctx)
	if err != nil {
		return err
	}
	given := map[string]bool{}
	for _, pkg := range packages {
		// Internal packages have functions that only the runtime gives a body.
		if len(pkg.SFiles) > 0 || pkg.ImportPath == "os" || strings.HasPrefix(pkg.ImportPath, "internal/") {
			for _, path := range append(pkg.Deps, pkg.ImportPath) {
				given[path] = true
			}
		}
	}
	var archives []byte
	for _, pkg := range packages {
		archive := strings.ReplaceAll(pkg.ImportPath, "/", "_") + ".a"
		switch {
		case pkg.Export == "": // unsafe
			continue
		case given[pkg.ImportPath]:
			archive = "given/" + archive
			err = errors.Join(err, p.copy(pkg.Export, archive))
		default:
			archive = "out/" + archive
			err = errors.Join(err, p.addCompile(pkg, archive, given))
		}
		archives = fmt.Appendf(archives, "packagefile %s=%s\n", pkg.ImportPath, archive)
	}
	p.plan = append(p.plan, step{"link", []string{"main"}, "link", []string{"-importcfg=archives", "-w", "-o=out/rook", "out/main.a"}})
	plan, _ := json.Marshal(p.plan)
	return errors.Join(err, p.write("archives", archives), p.write("plan.json", plan), os.Mkdir(p.dir+"/out", 0o755))
}

// list has the host compile rook.go's imports, and returns them, each after its own.
func (p *project) list(ctx context.Context) (packages []goPackage, err error) {
	out, err := p.goTool(ctx, target, "list", "-deps", "-export", "-json", "rook.go")
	for d := json.NewDecoder(bytes.NewReader(out)); err == nil && d.More(); {
		var pkg goPackage
		if err = d.Decode(&pkg); pkg.Name == "main" {
			pkg.ImportPath = "main"
		}
		packages = append(packages, pkg)
	}
	return packages, err
}

func (p *project) addCompile(pkg goPackage, archive string, given map[string]bool) (err error) {
	s := step{Name: pkg.ImportPath, Tool: "compile"}
	s.Args = []string{"-p=" + pkg.ImportPath, "-importcfg=archives", "-dwarf=false", "-pack", "-o=" + archive}
	if pkg.Name != "main" {
		s.Args = append(s.Args, "-std")
	}
	// Without this the output would name the folder in which it was made.
	s.Args = append(s.Args, "-trimpath=/job;"+p.dir)
	for _, path := range pkg.Imports {
		if !given[path] {
			s.Needs = append(s.Needs, path)
		}
	}
	for _, file := range pkg.GoFiles {
		name := filepath.Join("src", pkg.ImportPath, file)
		s.Args = append(s.Args, name)
		err = errors.Join(err, p.copy(filepath.Join(pkg.Dir, file), name))
	}
	p.plan = append(p.plan, s)
	return err
}

// buildTools cross-builds the compiler and linker from the source that comes with Go.
func (p *project) buildTools(ctx context.Context) error {
	if _, err := p.goTool(ctx, target, "build", "-ldflags=-w", "-pgo=off", "-o", "bin/", "cmd/compile", "cmd/link"); err != nil {
		return err
	}
	_, err := p.goTool(ctx, target, "build", "-o", "bin/build", "build.go")
	return err
}

// expect carries the plan out on the host, with its own compiler, and moves the results to expected/.
func (p *project) expect(ctx context.Context) error {
	tools, err := p.goTool(ctx, nil, "env", "GOTOOLDIR")
	if err != nil {
		return err
	}
	for _, s := range p.plan {
		cmd := exec.CommandContext(ctx, filepath.Join(strings.TrimSpace(string(tools)), s.Tool), s.Args...)
		cmd.Dir, cmd.Env = p.dir, toolEnvironment
		if out, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("%s of %s on the host: %w\n%s", s.Tool, s.Name, err, out)
		}
	}
	return errors.Join(os.Rename(p.dir+"/out", p.dir+"/expected"), os.Mkdir(p.dir+"/out", 0o755))
}

// compare fails unless the chip has made what the host did, byte for byte.
func (p *project) compare() error {
	files, err := os.ReadDir(p.dir + "/expected")
	for _, f := range files {
		want, err1 := os.ReadFile(p.dir + "/expected/" + f.Name())
		got, err2 := os.ReadFile(p.dir + "/out/" + f.Name())
		if err = errors.Join(err, err1, err2); !bytes.Equal(got, want) {
			err = errors.Join(err, fmt.Errorf("%s differs from what the host's compiler makes", f.Name()))
		}
	}
	return err
}
