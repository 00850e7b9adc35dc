package test

import (
	"bufio"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"testing"
)

// A caller runs testdata/caller.c.
type caller struct {
	cmd    *exec.Cmd
	input  io.WriteCloser
	output *bufio.Reader
	stderr transcript
}

func newCaller(t *testing.T, cmd *exec.Cmd) *caller {
	c := &caller{cmd: cmd, input: must(cmd.StdinPipe())(t), output: bufio.NewReader(must(cmd.StdoutPipe())(t))}
	cmd.Stderr = &c.stderr
	must(0, cmd.Start())(t)
	return c
}

func (c *caller) ask(calls string) string {
	fmt.Fprintln(c.input, calls)
	answer, err := c.output.ReadString('\n')
	if err != nil {
		return "no answer: " + c.end()
	}
	return strings.TrimSpace(answer)
}

// end returns what it said, if it has failed.
func (c *caller) end() string {
	c.input.Close()
	if err := c.cmd.Wait(); err != nil {
		return fmt.Sprint(err, ": ", &c.stderr)
	}
	return ""
}
