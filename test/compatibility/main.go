// Compatibility runs test suites that were written elsewhere, under qemu-user and on a chip, and prints
// the table of docs/compatibility.md.
//
//	go build ./cmd/rookery && go run ./test/compatibility [-only REGEXP] [-on qemu|chip|none] FOLDER
//
// FOLDER keeps the test programs, and each suite's verdicts and output. What has run under qemu-user
// is not run again. It needs the image that imageName names: the first run says how to make it.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"rookery/internal/harness/rig"
	"rookery/internal/parallel"
	"rookery/internal/storage/store"
)

const (
	imageName     = "rookery-suites"
	imagePackages = "python3,libpython3.13-testsuite,perl,cmake,ninja-build,git,stress-ng"
)

var (
	only     = flag.String("only", "", "run the suites whose names match this")
	on       = flag.String("on", "qemu,chip", "where to run them")
	binary   = flag.String("rookery", "./rookery", "the rookery binary")
	kernels  = flag.String("kernels", "8", "the size of each chip")
	workers  = flag.Int("j", 4, "how many suites run at once")
	patience = flag.Duration("patience", 2*time.Minute, "how long a case may be silent before it counts as hung")
)

func main() {
	log.SetFlags(0)
	if flag.Parse(); flag.NArg() != 1 {
		log.Fatal("give one folder to work in")
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	if err := compare(ctx, flag.Arg(0)); err != nil {
		log.Fatal(err)
	}
}

func compare(ctx context.Context, folder string) error {
	s, err := store.Default()
	if err != nil {
		return err
	}
	image, err := s.Named(imageName)
	if err != nil {
		return fmt.Errorf("%w: run `rookery image debian %s --with %s`", err, imageName, imagePackages)
	}
	peer, err := rig.NewPeer(ctx, s, image)
	if err != nil {
		return err
	}
	suites, err := prepare(ctx, folder)
	if err != nil {
		return err
	}
	chosen := regexp.MustCompile(*only)
	suites = slices.DeleteFunc(suites, func(s suite) bool { return !chosen.MatchString(s.name) })
	err = parallel.Each(len(suites), *workers, func(i int) error {
		return runBoth(ctx, suites[i], peer, folder)
	})
	report(suites, folder)
	return err
}

func resultPath(folder, where string, s suite) string {
	return filepath.Join(folder, where, strings.ReplaceAll(s.name, "/", "_"))
}

func load(path string) (v verdicts) {
	if b, err := os.ReadFile(path + ".json"); err == nil {
		_ = json.Unmarshal(b, &v) // what cannot be read is run again
	}
	return v
}

func runBoth(ctx context.Context, s suite, peer *rig.Peer, folder string) error {
	reference := resultPath(folder, "qemu", s)
	if strings.Contains(*on, "qemu") && load(reference) == nil {
		names, err := s.list(ctx, peer)
		if err == nil {
			err = s.runAll(ctx, names, reference, func() (rig.Runner, func(), error) { return peer, func() {}, nil })
		}
		if err != nil {
			return err
		}
	}
	if !strings.Contains(*on, "chip") {
		return nil
	}
	return s.runAll(ctx, slices.Sorted(maps.Keys(load(reference))), resultPath(folder, "chip", s), func() (rig.Runner, func(), error) {
		chip, err := rig.Binary{Path: *binary}.Up(ctx, "--image", imageName, "--kernels", *kernels, "--durability", "crash")
		return chip, func() { chip.Down() }, err
	})
}

// report prints a row for each group of suites, and then the cases that pass only under qemu-user.
func report(suites []suite, folder string) {
	type row struct{ cases, qemu, both, onlyHere int }
	var groups, missed []string
	rows := map[string]*row{}
	for _, s := range suites {
		want, got := load(resultPath(folder, "qemu", s)), load(resultPath(folder, "chip", s))
		if rows[s.group] == nil {
			groups, rows[s.group] = append(groups, s.group), new(row)
		}
		r := rows[s.group]
		for _, name := range slices.Sorted(maps.Keys(want)) {
			r.cases++
			switch there, here := want[name] == pass, got[name] == pass; {
			case there && here:
				r.qemu, r.both = r.qemu+1, r.both+1
			case there:
				r.qemu++
				if got != nil {
					missed = append(missed, fmt.Sprintf("%s %s: %s", s.name, name, got[name]))
				}
			case here:
				r.onlyHere++
			}
		}
	}
	fmt.Println("| suite | cases | pass under qemu-user | of those, pass here | pass only here |\n|---|--:|--:|--:|--:|")
	for _, group := range groups {
		r := rows[group]
		fmt.Printf("| %s | %d | %d | %d | %d |\n", group, r.cases, r.qemu, r.both, r.onlyHere)
	}
	fmt.Println("\n" + strings.Join(missed, "\n"))
}
