package test

import (
	"strings"
	"testing"
)

func TestEveryFileInProcOfAHostsProgramCanBeRead(t *testing.T) {
	t.Parallel()
	script := `$Q $P/static system 'perl -e "open F, q(>ready); sleep 600" & until [ -e ready ]; do sleep 0.1; done
		cat /proc/$!/* /proc/$!/task/*/* >/dev/null 2>&1; ls -lR /proc/$!/ >/dev/null 2>&1; tr "\0" " " </proc/$!/cmdline; kill $!'`
	if got := emulate(t, up(t, 3), "rookery-riscv64", script); !strings.HasPrefix(got, "perl -e open F") {
		t.Errorf("it printed %q", got)
	}
}
