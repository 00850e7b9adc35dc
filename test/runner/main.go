// Runner runs the checks and tests of the tree. test.sh starts it at the top of the tree, and its usage is below.
//
// A run has stages, one after another. What is simulated shares all cores. What waits by the real clock runs later, each test
// in a box (box.go) on cores that it has alone (pool.go). plan.go says what runs in which stage, and needs.txt what a test needs.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"
)

const usage = `usage: ./test.sh [FLAGS]                 every check and every test
       ./test.sh quick                   the linters, and every package with few seeds and no whole chip
       ./test.sh only [FLAGS] PATTERN    the tests that match, once. PATTERN is as for go test -run
       ./test.sh hunt [FLAGS] [PATTERN]  those of them that run in real time, again and again, in rare orders

All keep to the cores that they are started on, as by taskset.

`

type options struct {
	mode, pattern string
	folder, store string
	timesFile     string
	skip          *regexp.Regexp
	race          bool
	runs, crowd   int
	hardships     []hardship
	patience      time.Duration
}

func parseOptions(args []string) (options, error) {
	o := options{mode: "all", crowd: 1, hardships: hardships}
	if len(args) > 0 && !strings.HasPrefix(args[0], "-") {
		o.mode, args = args[0], args[1:]
	}
	if o.mode == "hunt" {
		o.crowd = 3
	}
	flags := flag.NewFlagSet("test.sh", flag.ExitOnError)
	flags.Usage = func() {
		fmt.Fprint(flags.Output(), usage)
		flags.PrintDefaults()
	}
	flags.StringVar(&o.store, "store", "", "the store's `folder`. Without it a whole run makes a new one, and the others use yours")
	flags.StringVar(&o.timesFile, "times", "", "write each test's cores, seconds and seconds of CPU to this `file`")
	flags.StringVar(&o.folder, "in", "", "only and hunt: keep to the package in this `folder`, such as test")
	flags.Func("skip", "only and hunt: leave out the tests whose names match this `pattern`", func(text string) (err error) {
		o.skip, err = regexp.Compile(text)
		return err
	})
	flags.BoolVar(&o.race, "race", false, "only and hunt: use the race detector, with -short")
	flags.DurationVar(&o.patience, "patience", 0, "only and hunt: when the tests of ./test call a small program hung, if not after 5m")
	flags.IntVar(&o.runs, "runs", len(hardships), "hunt: the runs of each test")
	flags.IntVar(&o.crowd, "crowd", o.crowd, "only and hunt: the tests in real time that share each core")
	flags.Func("with", fmt.Sprintf("hunt: the `hardships` that the runs take in turn, with commas between, of %v", hardships), func(list string) error {
		o.hardships = nil
		for word := range strings.SplitSeq(list, ",") {
			if !slices.Contains(hardships, hardship(word)) {
				return fmt.Errorf("there is no %q", word)
			}
			o.hardships = append(o.hardships, hardship(word))
		}
		return nil
	})
	_ = flags.Parse(args) // it exits on an error
	selects := o.mode == "only" || o.mode == "hunt"
	if selects && flags.NArg() > 0 {
		o.pattern = flags.Arg(0)
		_ = flags.Parse(flags.Args()[1:])
	}
	switch {
	case modes[o.mode] == nil, flags.NArg() > 0, o.mode == "only" && o.pattern == "" && o.folder == "":
		return o, errors.New(usage + "./test.sh -h lists the flags")
	case o.runs < 1, o.crowd < 1:
		return o, errors.New("-runs and -crowd must be at least 1")
	case !selects && (o.folder != "" || o.skip != nil || o.race || o.patience != 0 || o.crowd != 1):
		return o, errors.New("-in, -skip, -race, -patience and -crowd are for only and hunt")
	}
	return o, nil
}

var modes = map[string]func(*runner) error{
	"all": (*runner).all, "quick": (*runner).quick, "only": (*runner).only, "hunt": (*runner).hunt,
}

func main() {
	log.SetFlags(0)
	playPart()
	o, err := parseOptions(os.Args[1:])
	if err != nil {
		log.Print(err)
		os.Exit(2)
	}
	// This also undoes what a shell does to a command in the background, whose clients would otherwise ignore SIGINT.
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGPIPE)
	defer stop()
	r, err := newRunner(ctx, o)
	if err != nil {
		log.Fatal(err)
	}
	err = errors.Join(modes[o.mode](r), context.Cause(ctx), r.close())
	if err != nil {
		r.tally.addFailure("the run itself", err)
	}
	r.tally.printEnd(time.Since(r.start))
	if r.tally.failed > 0 {
		os.Exit(1)
	}
}
