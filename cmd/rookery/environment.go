package main

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"rookery/internal/control/chip"
)

// checkEnvironment refuses a variable that would be passed over.
func checkEnvironment() error {
	switch engine := os.Getenv(chip.EngineVariable); engine {
	case "", "translator", "interpreter":
		return nil
	default:
		return fmt.Errorf(`$%s is %q, and must be "interpreter" or "translator"`, chip.EngineVariable, engine)
	}
}

// stateVariable names the chip of every command that is given none.
const stateVariable = "ROOKERY_STATE"

const stateDefault = " (default: $" + stateVariable + ")"

// defaultState gives --state the value of stateVariable, unless the command has that flag or one that rules it out.
func defaultState(cmd *cobra.Command) error {
	flag, dir := cmd.Flags().Lookup("state"), os.Getenv(stateVariable)
	if flag == nil || dir == "" {
		return nil
	}
	rivals := []string{"state", "connect", "key"}
	if cmd.Flags().Lookup("connect") == nil { // a host has a key beside its folder
		rivals = rivals[:1]
	}
	for _, group := range flag.Annotations["cobra_annotation_mutually_exclusive"] {
		rivals = append(rivals, strings.Fields(group)...)
	}
	if slices.ContainsFunc(rivals, cmd.Flags().Changed) {
		return nil
	}
	return cmd.Flags().Set("state", dir)
}
