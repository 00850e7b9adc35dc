package main

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"

	"rookery/internal/control/chip/config"
	"rookery/internal/kernel/chaos"
	"rookery/internal/riscv"
)

// qemuFlags is what the flags and variables of qemu-user ask for.
type qemuFlags struct {
	program          string
	argv, env        []string
	argv0            *string
	sysroot, logFile string
	release          string
	reports          string
	spendsTime       bool
	stack            uint64
	gdb              gdbFlags
	cpu              riscv.Extensions
	strace           bool
	chaos            chaosFlags
	// answer, if it is set, is to be printed, and nothing run.
	answer string
}

// A qemuFlag has a variable too, which comes first. It takes a value if it has a name for one.
type qemuFlag struct {
	name, value, variable, help string
	set                         func(q *qemuFlags, value string) error
}

func qemuFlagTable() []qemuFlag {
	return []qemuFlag{
		{"L", "SYSROOT", "QEMU_LD_PREFIX", "look there first for the loader, libraries and other files", func(q *qemuFlags, v string) error { q.sysroot = v; return nil }},
		{"cpu", "MODEL,...", "QEMU_CPU", "such as rv64,v=true,vlen=256,rvv_ta_all_1s=true; see -cpu help", (*qemuFlags).setCPU},
		{"E", "KEY=VALUE,...", "QEMU_SET_ENV", "add to the program's environment", (*qemuFlags).setEnv},
		{"U", "KEY,...", "QEMU_UNSET_ENV", "take from it", (*qemuFlags).unsetEnv},
		{"0", "NAME", "QEMU_ARGV0", "the program's argv[0]", func(q *qemuFlags, v string) error { q.argv0 = &v; return nil }},
		{"r", "RELEASE", "QEMU_UNAME", "the kernel's, as uname gives it", func(q *qemuFlags, v string) error { q.release = v; return nil }},
		{"s", "SIZE", "QEMU_STACK_SIZE", "the limit on its stack", (*qemuFlags).setStack},
		{"g", "PORT", "QEMU_GDB", "wait for your own gdb on this loopback port, or at the path of a socket; with ,suspend=n run meanwhile", (*qemuFlags).setDebugger},
		{"strace", "", "QEMU_STRACE", "show its system calls", func(q *qemuFlags, _ string) error { q.strace = true; return nil }},
		{"d", "strace", "QEMU_LOG", "the same", (*qemuFlags).setLog},
		{"D", "FILE", "QEMU_LOG_FILENAME", "write them there, and not to stderr", func(q *qemuFlags, v string) error {
			q.logFile = strings.Replace(v, "%d", strconv.Itoa(os.Getpid()), 1)
			return nil
		}},
		{"chaos", "SEED", chaos.SeedVariable, strings.ReplaceAll(seedHelp, "`", ""), func(q *qemuFlags, v string) error { return q.chaos.setSeed(v) }},
		{"memory-model", "MODEL", chaos.ModelVariable, strings.ReplaceAll(modelHelp, "`", ""), func(q *qemuFlags, v string) error { return q.chaos.setModel(v) }},
		// These two are off because a report makes a test two to five times as slow, and to spend its time again up to twice. Turn them on to measure. See journal/harnesses.md.
		{"report", "DIR", "ROOKERY_REPORT", "write a report of the program into that folder, for `rookery compare`", func(q *qemuFlags, v string) error { q.reports = v; return nil }},
		{"cpu-time", "", "ROOKERY_CPU_TIME", "use as much CPU time as the program did, for a harness that measures this command's", (*qemuFlags).setSpending},
		{"version", "", "QEMU_VERSION", "print the version", func(q *qemuFlags, _ string) error { q.answer = "rookery-riscv64 version " + version(); return nil }},

		{"B", "ADDRESS", "QEMU_GUEST_BASE", "", tunesQemu},
		{"R", "SIZE", "QEMU_RESERVED_VA", "", tunesQemu},
		{"p", "SIZE", "QEMU_PAGESIZE", "", tunesQemu},
		{"t", "MAP", "QEMU_RTSIG_MAP", "", tunesQemu},
		{"tb-size", "SIZE", "QEMU_TB_SIZE", "", tunesQemu},
		{"dfilter", "RANGES", "QEMU_DFILTER", "", tunesQemu},
		{"one-insn-per-tb", "", "QEMU_ONE_INSN_PER_TB", "", tunesQemu},
		{"singlestep", "", "QEMU_SINGLESTEP", "", tunesQemu},

		{"seed", "N", "QEMU_RAND_SEED", "", lacking("-chaos chooses a job's random numbers, and the order of its threads")},
		{"trace", "EVENTS", "QEMU_TRACE", "", lacking("use `rookery run --trace`")},
		{"plugin", "FILE", "QEMU_PLUGIN", "", lacking("-report counts instructions")},
		{"perfmap", "", "QEMU_PERFMAP", "", lacking("use `rookery run --profile`")},
		{"jitdump", "", "QEMU_JITDUMP", "", lacking("use `rookery run --profile`")},
	}
}

// tunesQemu takes a flag that is about qemu's own workings.
func tunesQemu(*qemuFlags, string) error { return nil }

func lacking(advice string) func(*qemuFlags, string) error {
	return func(*qemuFlags, string) error { return errors.New("only qemu has that: " + advice) }
}

func emulatorHelp() string {
	var text strings.Builder
	text.WriteString(`usage: rookery riscv64 [flags] PROGRAM [ARG...]

Run a program as qemu-riscv64 does: with your own paths, working folder, environment and umask.
A link to rookery that is named rookery-riscv64 does the same. A shell or a standard utility that the program starts comes from the image, and any other program of the host's runs on the host.
It runs on the chip in $ROOKERY_STATE. Without that, each command starts a small chip, which takes longer.

`)
	var ignored []string
	for _, f := range qemuFlagTable() {
		if f.help != "" {
			fmt.Fprintf(&text, "  -%-18s %-20s %s\n", f.name+" "+f.value, f.variable, f.help)
		} else if f.set(nil, "") == nil {
			ignored = append(ignored, "-"+f.name)
		}
	}
	return text.String() + "\nThese tune qemu itself, and do nothing: " + strings.Join(ignored, " ")
}

func parseQemuFlags(args, env []string) (*qemuFlags, error) {
	// The program does not see these two, or a run would differ by how its seed was given. An empty one is none.
	isOwn := func(pair string) bool {
		return isPairOf(chaos.SeedVariable)(pair) || isPairOf(chaos.ModelVariable)(pair)
	}
	q := &qemuFlags{env: slices.DeleteFunc(slices.Clone(env), isOwn), gdb: gdbFlags{port: -1}}
	env = slices.DeleteFunc(slices.Clone(env), func(pair string) bool { return isOwn(pair) && strings.Index(pair, "=") == len(pair)-1 })
	flags := flag.NewFlagSet(emulatorName, flag.ContinueOnError)
	flags.SetOutput(io.Discard)
	for _, f := range qemuFlagTable() {
		set := func(value string) error { return f.set(q, value) }
		if f.value == "" {
			flags.BoolFunc(f.name, "", set)
		} else {
			flags.Func(f.name, "", set)
		}
		if i := slices.IndexFunc(env, isPairOf(f.variable)); i >= 0 {
			if err := set(env[i][len(f.variable)+1:]); err != nil {
				return nil, fmt.Errorf("%s: %w", env[i], err)
			}
		}
	}
	switch err := flags.Parse(args); {
	case err == flag.ErrHelp:
		q.answer = emulatorHelp()
	case err != nil:
		return nil, fmt.Errorf("%w; see `rookery riscv64 -h`", err)
	case q.answer != "":
	case flags.NArg() == 0:
		return nil, errors.New("there is no program to run; see `rookery riscv64 -h`")
	default:
		if q.program, q.argv = flags.Arg(0), slices.Clone(flags.Args()); q.argv0 != nil {
			q.argv[0] = *q.argv0
		}
	}
	return q, nil
}

func isPairOf(key string) func(pair string) bool {
	key += "="
	return func(pair string) bool { return strings.HasPrefix(pair, key) }
}

func (q *qemuFlags) setCPU(text string) (err error) {
	switch text {
	case "help", "?":
		q.answer = config.CPUHelp()
	case "":
	default:
		q.cpu, err = config.ParseCPU(text)
	}
	return err
}

func (q *qemuFlags) setEnv(pairs string) error {
	for pair := range strings.FieldsFuncSeq(pairs, isComma) {
		key, _, isPair := strings.Cut(pair, "=")
		if !isPair || key == "" {
			return fmt.Errorf("%q is not KEY=VALUE", pair)
		}
		q.env = append(slices.DeleteFunc(q.env, isPairOf(key)), pair)
	}
	return nil
}

func (q *qemuFlags) unsetEnv(keys string) error {
	for key := range strings.FieldsFuncSeq(keys, isComma) {
		if strings.Contains(key, "=") {
			return fmt.Errorf("%q is not the name of a variable", key)
		}
		q.env = slices.DeleteFunc(q.env, isPairOf(key))
	}
	return nil
}

func isComma(r rune) bool { return r == ',' }

func (q *qemuFlags) setStack(text string) error {
	digits := strings.TrimRight(text, "kKMG")
	shift, known := map[string]uint{"": 0, "k": 10, "K": 10, "M": 20, "G": 30}[text[len(digits):]]
	size, err := strconv.ParseUint(digits, 0, 64)
	if err != nil || !known || size == 0 || size > math.MaxInt64>>shift {
		return errors.New("write a number of bytes, perhaps with k, M or G after it")
	}
	q.stack = size << shift
	return nil
}

func (q *qemuFlags) setSpending(text string) (err error) {
	if q.spendsTime, err = strconv.ParseBool(cmp.Or(text, "0")); err != nil {
		return errors.New("it must be 1 or 0")
	}
	return nil
}

// setDebugger takes a port, or else the path of a socket, as qemu does.
func (q *qemuFlags) setDebugger(text string) error {
	where, option, _ := strings.Cut(text, ",")
	late, known := map[string]bool{"": false, "suspend=y": false, "suspend=on": false, "suspend=n": true, "suspend=off": true}[option]
	port, err := strconv.ParseUint(where, 10, 16)
	switch {
	case !known:
		return errors.New("its only option is suspend=y or suspend=n")
	case err != nil && strings.Trim(where, "-0123456789") == "":
		return errors.New("it must be the number of a port, 0 for any, or the path of a socket")
	case err != nil:
		q.gdb = gdbFlags{port: -1, socket: where, late: late}
	default:
		q.gdb = gdbFlags{port: int(port), late: late}
	}
	return nil
}

func (q *qemuFlags) setLog(items string) error {
	for item := range strings.FieldsFuncSeq(items, isComma) {
		switch item {
		case "strace":
			q.strace = true
		case "guest_errors", "unimp", "nochain": // which log nothing of a sound program
		default:
			return fmt.Errorf("only qemu can log %q: Rookery has strace", item)
		}
	}
	return nil
}
