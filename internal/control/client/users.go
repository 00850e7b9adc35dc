package client

import (
	"cmp"
	"context"

	"rookery/internal/control/chip"
	"rookery/internal/kernel/job/message"
)

// Users lists those whose keys the chip accepts, in the order of their names.
func Users(ctx context.Context, c *chip.Chip) ([]message.User, error) {
	users, err := askOnce[message.Users](ctx, c, message.ListUsers{})
	return users.List, err
}

// AddUser returns when every kernel accepts a user's key.
func AddUser(ctx context.Context, c *chip.Chip, user message.User) error {
	_, err := askOnce[message.Users](ctx, c, message.AddUser{User: user})
	return err
}

// RevokeUser returns when none does, and no host.
func RevokeUser(ctx context.Context, c *chip.Chip, name string) error {
	_, err := askOnce[message.Users](ctx, c, message.RevokeUser{Name: name})
	return cmp.Or(err, chip.OutlastKeyLeases(ctx))
}
