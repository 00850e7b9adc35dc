package main

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"rookery/internal/control/chip/config"
	"rookery/internal/lazy"
)

// These rules hold for the flags of every command, so that a flag means the same wherever it appears.
var (
	// ranges has the least and the most of whole numbers. One that is not listed only cannot be negative.
	ranges = map[string][2]uint64{
		"kernels":     {1, config.MaxKernels},
		"least-moves": {0, config.MaxLeastMoves},
		"pids":        {1, math.MaxInt32},
		"gdb":         {0, math.MaxUint16},
		"port":        {0, math.MaxUint16},
		"hosts":       {1, config.MaxKernels},
		"at-once":     {1, config.MaxKernels},
		"wide":        {1, math.MaxInt32},
	}
	// mayBeInstant lists the lengths of time that may be zero. So may a limit that is none by default, as for timeout(1).
	mayBeInstant = []string{"duration"}
	// onlyOnce lists the flags whose earlier value would be missed: a folder not shown, or a file not written. The others are
	// settings, of which the last counts, so that a wrapper's defaults can be overridden.
	onlyOnce = strings.Fields("state connect chip dir from into diary save-image stats strace strace-file report trace profile")
)

// checkValues puts the flags of a command, and of all below it, under those rules.
func checkValues(cmd *cobra.Command) {
	cmd.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if read := readers[flag.Value.Type()]; read != nil {
			flag.Value = checkedValue{flag.Value, flag, read}
		}
		if flag.DefValue == "0s" {
			flag.DefValue = "0" // so that the help shows no default
		}
	})
	for _, sub := range cmd.Commands() {
		checkValues(sub)
	}
}

// A valueReader refuses what was typed for a flag, or returns it in a spelling that pflag cannot misread.
type valueReader func(flag *pflag.Flag, text string) (string, error)

// readers are by pflag's names for types.
var readers = map[string]valueReader{
	"string": readWord, "duration": readDuration, "float64": readFactor,
	"int": readCount, "int64": readCount, "uint": readCount, "uint64": readCount,
}

type checkedValue struct {
	pflag.Value
	flag *pflag.Flag
	read valueReader
}

func (v checkedValue) Set(typed string) error {
	text, err := v.read(v.flag, typed)
	if err != nil {
		return err
	}
	if v.flag.Changed && text != v.String() && slices.Contains(onlyOnce, v.flag.Name) {
		return fmt.Errorf("it can be given only once, and is %q already", v.String())
	}
	return v.Value.Set(text)
}

// readWord catches a variable of the shell that was not set, whether or not it was quoted.
func readWord(_ *pflag.Flag, text string) (string, error) {
	switch {
	case text == "":
		return "", errors.New("it is empty: give a value, or leave the flag out")
	case strings.HasPrefix(text, "--"):
		return "", errors.New("that is a flag, where a value should be: write ./ before a file of that name")
	}
	return text, nil
}

// readCount takes 010 for ten, and not for eight.
func readCount(flag *pflag.Flag, text string) (string, error) {
	bounds, listed := ranges[flag.Name]
	if !listed {
		bounds[1] = math.MaxUint64
	}
	digits, base := strings.TrimPrefix(strings.TrimSpace(text), "+"), 10
	if hex, is := strings.CutPrefix(digits, "0x"); is {
		digits, base = hex, 16
	}
	n, err := strconv.ParseUint(strings.ReplaceAll(digits, "_", ""), base, 64)
	switch {
	case err != nil && !listed:
		return "", errors.New("it must be a whole number of at most 64 bits, and not negative")
	case err != nil || n < bounds[0] || n > bounds[1]:
		return "", fmt.Errorf("it must be a whole number from %d to %d", bounds[0], bounds[1])
	}
	return strconv.FormatUint(n, 10), nil
}

func readFactor(_ *pflag.Flag, text string) (string, error) {
	const most = 1_000_000_000
	text = strings.TrimSpace(text)
	if x, err := strconv.ParseFloat(text, 64); err != nil || math.IsNaN(x) || x <= 0 || x > most {
		return "", fmt.Errorf("it must be above 0, and at most %d", most)
	}
	return text, nil
}

var bareNumber = lazy.Regexp(`^\s*[0-9.]+\s*$`)

// readDuration takes a bare number for seconds, as timeout(1) does.
func readDuration(flag *pflag.Flag, text string) (string, error) {
	if bareNumber().MatchString(text) {
		text += "s"
	}
	d, err := config.ParseDuration(text)
	if err == nil && d == 0 && flag.DefValue != "0" && !slices.Contains(mayBeInstant, flag.Name) {
		err = errors.New("it must be above 0: leave the flag out for its default")
	}
	return d.String(), err
}

// size is a flag for an amount of memory. A bare number is of bytes, as it is for docker and systemd.
type size struct{ *config.Bytes }

func (size) Type() string { return "size" }

func (s size) String() string {
	if *s.Bytes == 0 {
		return ""
	}
	return s.Bytes.String()
}

func (s size) Set(text string) error {
	const least config.Bytes = 64 << 10 // no program starts in less
	if bareNumber().MatchString(text) {
		text += "B"
	}
	err := s.UnmarshalText([]byte(text))
	if err == nil && *s.Bytes < least {
		err = fmt.Errorf("that is %v, and the least is %v: write it like 512MiB", *s.Bytes, least)
	}
	return err
}
