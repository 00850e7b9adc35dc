package main

import (
	"io"
	"strings"
	"testing"

	"rookery/internal/control/chip"
)

func TestFlagsTakeTheirOrdinarySpellings(t *testing.T) {
	for _, c := range [][3]string{
		{"kernels", "010", "10"}, {"kernels", " 08", "8"}, {"pids", "1_000", "1000"}, {"gdb", "0", "0"},
		{"timeout", "0", "0s"}, {"timeout", "90", "1m30s"}, {"timeout", "0.5", "500ms"}, {"timeout", "2 min", "2m0s"}, {"timeout", "1d", "24h0m0s"},
		{"memory", "2g", "2GiB"}, {"memory", "2Gi", "2GiB"}, {"memory", "1.5 gib", "1536MiB"}, {"memory", "1048576", "1MiB"},
	} {
		run, _, _ := rootCommand().Find([]string{"run"})
		err := run.ParseFlags([]string{"--kernels", "3", "--" + c[0], c[1]})
		if got := run.Flag(c[0]).Value.String(); err != nil || got != c[2] {
			t.Errorf("--%s %q gives %s, %v", c[0], c[1], got, err)
		}
	}
}

func refused(t *testing.T, line, words string) {
	t.Helper()
	root := rootCommand()
	root.SetArgs(strings.Fields(line))
	root.SetOut(io.Discard)
	if err := root.Execute(); err == nil || !strings.Contains(err.Error(), words) {
		t.Errorf("`%s` gives %v, which does not say %q", line, err, words)
	}
}

func TestWhatCannotBeHonouredIsRefused(t *testing.T) {
	for line, words := range map[string]string{
		"run --timeout -5s true":              "positive",
		"run --timeout 0.1ns true":            "whole number of ns",
		"run --timeout 2500000h true":         "limit of 36500d",
		"run --pids 0 true":                   "from 1 to",
		"run --pids 1.5 true":                 "whole number",
		"run --gdb -2 true":                   "from 0 to 65535",
		"run --memory 512 true":               "512MiB",
		"run --memory 0 true":                 "positive",
		"run --mount a:/b:ro,z true":          "no option",
		"run --mount a:/b:RO true":            "no option",
		"run --dir= true":                     "empty",
		"run --report --kernels=3 true":       "that is a flag",
		"run --dir a --dir b true":            "only once",
		"run --stats a --report ./a true":     "the same file",
		"run --durability some true":          `"power"`,
		"run --chip /dev/zero true":           "limit of 1 MiB",
		"compare /dev/zero /dev/zero":         "limit of 16 MiB",
		"ps --state a --timeout 0":            "above 0",
		"status --state a --key b":            "--connect",
		"fault --state a --state b heal":      "only once",
		"check --duration -1s":                "positive",
		"check --hosts -1":                    "from 1 to",
		"check --scale 0.5":                   "--load",
		"check --state a --image b":           "--load",
		"bench day --scale NaN":               "above 0",
		"bench build --at-once 0":             "from 1 to",
		"bench spawn --fault kill":            "only for workday",
		"bench spawn --kernels 3 --chip none": "not both",
	} {
		refused(t, line, words)
	}
	refused(t, "run --mount a:"+strings.Repeat("/b", 5000)+" true", "limit of 4095")
	t.Setenv(chip.EngineVariable, "interp")
	refused(t, "run true", chip.EngineVariable)
}

func TestBenchPassesOnTheHostsMemory(t *testing.T) {
	cmd := group("test", "")
	flags := addChipFlags(cmd)
	must(cmd.ParseFlags([]string{"--host-memory", "2g"}))
	if _, got := flags.forBench(4); !strings.Contains(strings.Join(got, " "), "--host-memory 2GiB") {
		t.Errorf("`up` is given %q", got)
	}
}
