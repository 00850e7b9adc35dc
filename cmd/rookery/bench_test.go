package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestBenchMeasuresTheDurabilityThatWasAskedFor(t *testing.T) {
	file := filepath.Join(t.TempDir(), "chip.toml")
	must(os.WriteFile(file, []byte("durability = 'power'\n[[cores]]\ntype = 'a'\ncount = 3\n"), 0o600))
	for args, want := range map[string]string{
		"":                                       "instance",
		"--durability power":                     "power",
		"--chip " + file:                         "power",
		"--chip " + file + " --durability crash": "crash",
	} {
		cmd := new(cobra.Command)
		f := addChipFlags(cmd)
		must(cmd.ParseFlags(strings.Fields(args)))
		_, flags := f.forBench(256)
		if got := flags[slices.Index(flags, "--durability")+1]; got != want {
			t.Errorf("with %q it starts a chip with %q", args, flags)
		}
	}
}
