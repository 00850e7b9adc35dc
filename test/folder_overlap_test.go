package test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile/disktest"
)

// The host's changes leave the file's times alone. There are few values, so it often has again what one of the servers last gave.
func TestJobsInOverlappingFoldersSeeEachSilentChange(t *testing.T) {
	onLastingMachines(t, seeEachSilentChange)
}

func seeEachSilentChange(t *testing.T, m *machine) {
	for _, how := range []string{"mapped", "mapped and kept open", "coarse", "coarse and kept open"} {
		t.Run(how, func(t *testing.T) {
			top := t.TempDir()
			coarse := strings.HasPrefix(how, "coarse")
			if coarse {
				top = disktest.Coarse(t)
			}
			onHost(t, top, "mkdir sub; echo 0 >sub/f")
			set := func(value byte) { onHost(t, top, fmt.Sprintf("printf %c 1<>sub/f", value)) }
			if !coarse {
				f := must(os.OpenFile(top+"/sub/f", os.O_RDWR, 0))(t)
				defer f.Close()
				mapped := must(unix.Mmap(int(f.Fd()), 0, 2, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))(t)
				defer unix.Munmap(mapped)
				set = func(value byte) { mapped[0] = value }
			}
			outer, inner := m.shell(t, "--dir", top), m.shell(t, "--dir", top+"/sub")
			if outer.enter("cd sub\n"); strings.HasSuffix(how, "open") {
				outer.enter("exec 4<f\n")
				inner.enter("exec 4<f\n")
			}
			random, value := rand.New(rand.NewPCG(1, 2)), byte('0')
			for step := range 50 {
				sh := outer
				if random.IntN(2) == 0 {
					sh = inner
				}
				switch random.IntN(6) {
				case 0:
					value = '0' + byte(random.IntN(3))
					sh.do(fmt.Sprintf("printf %c 1<>f", value))
					continue
				case 1, 2, 3:
					value = '0' + byte(random.IntN(3))
					set(value)
				}
				if got := sh.do("read value <f; echo $value"); got != string(value)+"\n" {
					t.Fatalf("step %d: the job read %q, and the host has %c", step, got, value)
				}
			}
			outer.exits(0)
			inner.exits(0)
		})
	}
}
