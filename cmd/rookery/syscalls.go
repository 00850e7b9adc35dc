package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"rookery/internal/kernel/syscalls"
)

func init() { commands = append(commands, syscallsCommand) }

func syscallsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "syscalls",
		Short: "List Linux's system calls, and where Rookery's fall short",
		Args:  cobra.NoArgs,
	}
	// Off by default, for the reason in status.go.
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = func(*cobra.Command, []string) error {
		rows := syscallRows()
		if *asJSON {
			return printJSON(os.Stdout, rows)
		}
		table := newTable(os.Stdout)
		fmt.Fprintln(table, "CALL\tSUPPORT\tGAP")
		for _, row := range rows {
			fmt.Fprintf(table, "%s\t%s\t%s\n", row.Name, row.Support, row.Gap)
		}
		return table.Flush()
	}
	return cmd
}

type syscallRow struct {
	Name    string `json:"name"`
	Support string `json:"support"`
	Gap     string `json:"gap,omitempty"`
}

func syscallRows() (rows []syscallRow) {
	for _, call := range syscalls.Table() {
		row := syscallRow{call.Name, "full", call.Gap}
		if call.Run == nil {
			row.Support = "none"
		} else if call.Gap != "" {
			row.Support = "partial"
		}
		rows = append(rows, row)
	}
	return rows
}
