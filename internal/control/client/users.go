package client

import (
	"cmp"
	"context"
	"errors"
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

// RevokeUser returns when none does, and no host. recorded says that the caller has just found the user, and had the hosts record the key.
// One that starts then revokes it by itself, and may come first.
func RevokeUser(ctx context.Context, c *chip.Chip, name string, recorded bool) error {
	err := remove(ctx, c, message.RevokeUser{Name: name}, func() (bool, error) {
		users, err := Users(ctx, c)
		return slices.ContainsFunc(users, func(u message.User) bool { return u.Name == name }), err
	})
	if recorded && errors.As(err, new(refusal)) { // that there is no such user, which comes only once every kernel knows
		err = nil
	}
	return cmp.Or(err, chip.OutlastKeyLeases(ctx))
}
