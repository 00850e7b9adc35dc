package main

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"rookery/internal/control/chip"
	"rookery/internal/control/client"
	"rookery/internal/kernel/job/message"
	"rookery/internal/replication/hostnet"
)

func init() { commands = append(commands, userCommand) }

func userCommand() *cobra.Command {
	cmd := group("user", "Give users keys of their own to a chip, and revoke them")
	cmd.Example = `  rookery user add --state chip ann ann.key
  rookery exec --connect a.example:7400 --key ann.key --dir . -- make
  rookery user revoke --state chip ann`
	cmd.AddCommand(
		onChip(&cobra.Command{Use: "add --state DIR NAME FILE", Short: "Make a user, and write the user's key to a new FILE", Args: cobra.ExactArgs(2)}, addUser),
		onChip(&cobra.Command{Use: "revoke --state DIR NAME", Short: "End a user's connections, and refuse the user's key from now on", Args: cobra.ExactArgs(1)}, revokeUser),
		userListCommand())
	return cmd
}

func addUser(ctx context.Context, c *chip.Chip, args []string) error {
	name, path := args[0], args[1]
	if err := errors.Join(message.CheckUserName(name), checkAdministrator(c)); err != nil {
		return err
	}
	if len(c.Hosts) == 0 {
		return errors.New("users come in by a host's port, and this chip has none: start one with `rookery host`, as docs/users.md shows")
	}
	key, user, err := hostnet.NewUserKey(c.Key, name)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return fmt.Errorf("the key needs a new file: %w", err)
	}
	defer showProgress("telling every kernel")()
	_, err = file.Write(key)
	if err = errors.Join(err, file.Sync(), file.Close(), c.NoteKey(path)); err == nil {
		err = client.AddUser(ctx, c, message.User(user))
	}
	if err != nil {
		os.Remove(path)
	}
	return err
}

func revokeUser(ctx context.Context, c *chip.Chip, args []string) error {
	defer showProgress("telling every kernel")()
	if err := checkAdministrator(c); err != nil {
		return err
	}
	users, err := client.Users(ctx, c)
	if err != nil {
		return err
	}
	var unrecorded error
	i := slices.IndexFunc(users, func(u message.User) bool { return u.Name == args[0] })
	if i >= 0 { // first, since only the list has the key
		unrecorded = c.RecordRevoked(ctx, users[i].PublicKey)
	}
	return errors.Join(client.RevokeUser(ctx, c, args[0], i >= 0), unrecorded)
}

func userListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list --state DIR", Aliases: []string{"ls"}, Short: "List a chip's users", Args: cobra.NoArgs}
	// Off by default, for the reason in status.go.
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	return onChip(cmd, func(ctx context.Context, c *chip.Chip, _ []string) error {
		users, err := client.Users(ctx, c)
		if err != nil {
			return err
		}
		table, rows := newTable(os.Stdout), []map[string]string{}
		fmt.Fprintln(table, "USER\tPUBLIC KEY")
		for _, u := range users {
			rows = append(rows, map[string]string{"name": u.Name, "public_key": hex.EncodeToString(u.PublicKey[:])})
			printText(table, "%s\t%s\n", u.Name, hex.EncodeToString(u.PublicKey[:]))
		}
		if *asJSON {
			return printJSON(os.Stdout, rows)
		}
		return table.Flush()
	})
}

// checkAdministrator spares a user the refusal of each host in turn.
func checkAdministrator(c *chip.Chip) error {
	if c.User() != "" {
		return hostnet.ErrNotAdministrator
	}
	return nil
}

func (f *stateFlag) openAsAdministrator() (*chip.Chip, error) {
	c, err := f.open()
	if err != nil {
		return nil, err
	}
	return c, checkAdministrator(c)
}
