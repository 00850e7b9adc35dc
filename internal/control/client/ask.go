package client

import (
	"context"
	"errors"

	"rookery/internal/control/chip"
	"rookery/internal/kernel/job/message"
	"rookery/internal/replication/instance"
)

// A refusal is the Reason of a message.Refused.
type refusal string

func (r refusal) Error() string { return string(r) }

// askOnce has any kernel answer a request.
func askOnce[Answer any](ctx context.Context, c *chip.Chip, request any) (none Answer, _ error) {
	l, err := askAny(ctx, c, request)
	if err != nil {
		return none, err
	}
	defer l.Close()
	m, err := l.receive(ctx)
	if refused, is := m.(message.Refused); is {
		return none, refusal(refused.Reason)
	}
	answer, _ := m.(Answer)
	return answer, err
}

// inquire is askOnce for a request that is safe to repeat. It outlasts any loss of touch with the chip.
func inquire[Answer any](ctx context.Context, c *chip.Chip, request any) (Answer, error) {
	for {
		if answer, err := askOnce[Answer](ctx, c, request); !errors.Is(err, instance.ErrExpired) {
			return answer, err
		}
	}
}

// remove is askOnce for a request that removes something, and may take effect though its answer is lost. It is not simply
// repeated, since another of that name may have been made meanwhile.
func remove(ctx context.Context, c *chip.Chip, request any, exists func() (bool, error)) error {
	_, err := askOnce[any](ctx, c, request)
	if !errors.Is(err, instance.ErrExpired) {
		return err
	}
	if still, unknown := exists(); still || unknown != nil {
		return errors.Join(err, unknown)
	}
	if _, err = inquire[any](ctx, c, request); errors.As(err, new(refusal)) { // which comes only once every kernel knows
		return nil
	}
	return err
}
