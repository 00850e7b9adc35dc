package kernel_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"rookery/internal/control/chip/config"
	"rookery/internal/replication/sim"
	"rookery/internal/riscv/jit"
)

// customChip builds the routines, and returns what loads testdata/customs.toml with some of its text replaced.
func customChip(t *testing.T) func(oldNew ...string) (config.Description, error) {
	dir := t.TempDir()
	for name, flags := range map[string]string{"routines": "-nostdlib -Wl,-e,0", "object": "-c", "large": "-Wl,--defsym,main=0", "stripped": "-nostdlib -Wl,-e,0 -s"} {
		args := append(strings.Fields(flags), "-O2", "-static", "testdata/routines.c", "-o", filepath.Join(dir, name))
		if out, err := exec.Command("riscv64-linux-gnu-gcc", args...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	return func(oldNew ...string) (config.Description, error) {
		text, err := os.ReadFile("testdata/customs.toml")
		path := filepath.Join(dir, "chip.toml")
		if err == nil {
			err = os.WriteFile(path, []byte(strings.NewReplacer(oldNew...).Replace(string(text))), 0o644)
		}
		if err != nil {
			t.Fatal(err)
		}
		return config.Load(path)
	}
}

func TestCustomInstructionsReplayWithEitherEngine(t *testing.T) {
	t.Parallel()
	d, err := customChip(t)()
	if err != nil {
		t.Fatal(err)
	}
	guest, translator := compile(t, "testdata/customs.c"), jit.New("")
	cfg := guest.config(d.Kernels(), 0)
	cfg.Customs = d.Customs()
	for id := range cfg.Cores {
		cfg.Cores[id].Extensions = d.Extensions(d.Core(id))
	}
	fewSeeds(t, 8, func(seed uint64) error {
		chip := sim.New(sim.Options{Kernels: d.Kernels(), Seed: seed, Factory: guest.eitherEngine(cfg, translator, seed)})
		defer chip.Close()
		finish, err := start(chip, "100")
		if err != nil {
			return err
		}
		chip.Chaos(time.Second)
		return finish()
	})
}

func TestABadCustomInstructionIsNamedWithItsKey(t *testing.T) {
	t.Parallel()
	load := customChip(t)
	const routine = `"dot8", routine = "routines"`
	for _, c := range [][3]string{
		{"reads_rd", "read_rd", `unknown key "instructions.read_rd"`},
		{`name = "peek", `, "", "table 5 needs a name"},
		{`name = "peek"`, `name = "dot8"`, "table 5 needs a name"},
		{"0x2b", "0x33", `"substitute", opcode is 0x33, and must be one of [0x0b 0x2b 0x5b 0x7b]`},
		{"funct3 = 7", "funct3 = 8", `"substitute", funct3 is 8`},
		{"127", "-1", `"substitute", funct7 is -1`},
		{"funct3 = 3", "funct3 = 2", `"peek", opcode, funct3 and funct7 are those of "count_down"`},
		{", cycles = 2}", "}", `"substitute", cycles is 0`},
		{"interval = 4", "interval = nan", `"leftover", interval is NaN`},
		{`["substitute"]`, `["subst"]`, `"cipher" cores, instructions has "subst"`},
		{"instructions = [\n", "instructions = [" + strings.Repeat("{},", 12), "16 is the most"},
		{routine, `"dot8"`, `"dot8", routine is missing`},
		{routine, `"dot8", routine = "none"`, `routine "none": open `},
		{routine, `"dot8", routine = "."`, `routine ".": `},
		{routine, `"dot8", routine = "chip.toml"`, "not a static riscv64 program"},
		{routine, `"dot8", routine = "object"`, `routine "object": it is not a static riscv64 program`},
		{routine, `"dot8", routine = "large"`, "more than 32KiB"},
		{routine, `"dot8", routine = "stripped"`, "stripped"},
		{"peek", "poke", `"poke", routine "routines": it has no function of that name`},
		{"peek", "keep", "can only read its own file"},
		{"peek", "endless", "does not return"},
		{"peek", "pauses", "does not return"},
		{"peek", "calls", "has a system call"},
	} {
		if _, err := load(c[0], c[1]); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("%s in place of %s gives %v, and not %s", c[1], c[0], err, c[2])
		}
	}
}
