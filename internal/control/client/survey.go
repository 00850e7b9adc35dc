package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"rookery/internal/control/chip"
	"rookery/internal/kernel/job/message"
)

// Processes lists the chip's processes, in the order of their pids. It needs every kernel to answer.
func Processes(ctx context.Context, c *chip.Chip) ([]message.Process, error) {
	answer, err := Survey(ctx, c, message.List{})
	return answer.List, err
}

// Survey is Processes, with whatever else question asks for. If some are missing, it returns the rest, and an error that says which.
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
	var missing []string
	if len(answer.Silent) > 0 {
		missing = append(missing, fmt.Sprintf("the processes of kernels %v", answer.Silent))
	}
	if pids := answer.Unreached; len(pids) > 0 {
		missing = append(missing, fmt.Sprintf("%d processes that began on other kernels, such as %d,", len(pids), pids[0]))
	}
	if len(missing) > 0 {
		err = fmt.Errorf("%s are missing: %w", strings.Join(missing, ", and "), noAnswer(c))
	}
	return answer, err
}

func noAnswer(c *chip.Chip) error {
	return fmt.Errorf("%w: see `rookery status %s`", ErrPartial, c.Flags())
}

// ErrPartial comes with a list that has done without some kernels.
var ErrPartial = errors.New("not every kernel answered")
