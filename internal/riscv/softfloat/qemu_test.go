package softfloat

import (
	"bytes"
	"encoding/binary"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"rookery/internal/harness/need"
)

// TestAgainstQEMU compares every result and flag with those of the real instruction, as emulated.
func TestAgainstQEMU(t *testing.T) {
	const compiler, emulator = "riscv64-linux-gnu-gcc", "qemu-riscv64"
	need.Programs(t, compiler, emulator)
	oracle := filepath.Join(t.TempDir(), "oracle")
	if out, err := exec.Command(compiler, "-O1", "-static", "-o", oracle, "testdata/oracle.c").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	for _, in := range slices.Concat(arithmetic, others) {
		t.Run(in.name, func(t *testing.T) {
			t.Parallel()
			cases := in.cases()
			for mode := range uint8(5) {
				for i, want := range ask(t, exec.CommandContext(t.Context(), emulator, oracle, in.name), mode, cases) {
					in.check(t, mode, cases[i], want)
				}
			}
		})
	}
}

func ask(t *testing.T, oracle *exec.Cmd, mode uint8, cases []operands) []answer {
	var requests []byte
	for _, x := range cases {
		for _, word := range []uint64{uint64(mode), x[0], x[1], x[2]} {
			requests = binary.LittleEndian.AppendUint64(requests, word)
		}
	}
	oracle.Stdin = bytes.NewReader(requests)
	out, err := oracle.Output()
	if err != nil {
		t.Fatal(err)
	}
	answers := make([]answer, len(cases))
	if _, err := binary.Decode(out, binary.LittleEndian, answers); err != nil {
		t.Fatal(err)
	}
	return answers
}
