package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"rookery/internal/control/chip"
	"rookery/internal/kernel/job/message"
)

// Processes lists the chip's processes, in the order of their pids. It needs every kernel to answer.
func Processes(ctx context.Context, c *chip.Chip) ([]message.Process, error) {
	answer, err := Survey(ctx, c, message.List{})
	return answer.List, err
}

// Survey is Processes, with whatever else question asks for.
func Survey(ctx context.Context, c *chip.Chip, question message.List) (none message.Processes, _ error) {
	l, err := askAny(ctx, c, question)
	if err != nil {
		return none, err
	}
	defer l.Close()
	m, err := l.receive(ctx)
	answer, ok := m.(message.Processes)
	if !ok {
		return none, cmp.Or(err, fmt.Errorf("the kernel answered with %T", m))
	}
	slices.SortFunc(answer.List, func(a, b message.Process) int { return a.PID - b.PID })
	return answer, nil
}
