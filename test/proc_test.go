package test

import (
	"bufio"
	"strings"
	"testing"
)

func TestAJobCannotReadTheMemoryOfAnother(t *testing.T) {
	t.Parallel()
	chip, program := upWith(t, rookery(t), "--kernels", "3"), compile(t, crossCompiler, "../guest/tests/figures.c")
	other := on(t, chip, "exec", program, "tell_pid_and_wait")
	output, input := must(other.StdoutPipe())(t), must(other.StdinPipe())(t)
	must(0, other.Start())(t)
	pid := must(bufio.NewReader(output).ReadString('\n'))(t)
	run(t, on(t, chip, "exec", program, "memory_is_closed", strings.TrimSpace(pid)))
	must(0, input.Close())(t)
	must(0, other.Wait())(t)
}
