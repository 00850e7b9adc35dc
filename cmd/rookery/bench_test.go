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
	must(os.WriteFile(file, []byte("durability = 'crash'\n[[cores]]\ntype = 'a'\ncount = 3\n"), 0o600))
	for args, want := range map[string]string{
		"":                                       "power",
		"--durability crash":                     "crash",
		"--chip " + file:                         "crash",
		"--chip " + file + " --durability power": "power",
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
