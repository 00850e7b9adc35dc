package client

import (
	"cmp"
	"context"
	"slices"

	"rookery/internal/control/chip"
	"rookery/internal/kernel/job/message"
)

// Users lists those whose keys the chip accepts, in the order of their names.
func Users(ctx context.Context, c *chip.Chip) ([]message.User, error) {
	users, err := inquire[message.Users](ctx, c, message.ListUsers{})
	return users.List, err
}

// AddUser returns when every kernel accepts a user's key.
func AddUser(ctx context.Context, c *chip.Chip, user message.User) error {
	_, err := inquire[message.Users](ctx, c, message.AddUser{User: user})
	return err
}

// RevokeUser returns when none does, and no host.
func RevokeUser(ctx context.Context, c *chip.Chip, name string) error {
	err := remove(ctx, c, message.RevokeUser{Name: name}, func() (bool, error) {
		users, err := Users(ctx, c)
		return slices.ContainsFunc(users, func(u message.User) bool { return u.Name == name }), err
	})
	return cmp.Or(err, chip.OutlastKeyLeases(ctx))
}
