package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"

	"rookery/internal/chip"
	"rookery/internal/insight"
)

func printJSON(w io.Writer, v any) error {
	e := json.NewEncoder(w)
	e.SetIndent("", "  ")
	e.SetEscapeHTML(false)
	return e.Encode(v)
}

func newTable(w io.Writer) *tabwriter.Writer { return tabwriter.NewWriter(w, 0, 0, 2, ' ', 0) }

func printCounters(table io.Writer, c chip.Counters) {
	fmt.Fprintf(table, "instructions\t%s\n", insight.Grouped(c.Instructions))
	fmt.Fprintf(table, "state changes\t%s (%s across kernels)\n", insight.Grouped(c.StateChanges), insight.Grouped(c.CrossKernelChanges))
	fmt.Fprintf(table, "migrations\t%s\n", insight.Grouped(c.Migrations))
	fmt.Fprintf(table, "page transfers\t%s\n", insight.Grouped(c.PageTransfers))
	fmt.Fprintf(table, "messages\t%s\n", insight.Grouped(c.Messages))
	fmt.Fprintf(table, "commits\t%s\n", insight.Grouped(c.Commits))
	fmt.Fprintf(table, "take-overs\t%s\n", insight.Grouped(c.Takeovers))
}

// writeFile does nothing if there is no name.
func writeFile(name string, write func(io.Writer) error) error {
	switch name {
	case "":
		return nil
	case "-":
		return write(os.Stderr)
	}
	f, err := os.Create(name)
	if err != nil {
		return err
	}
	return errors.Join(write(f), f.Close())
}

// say prints Rookery's own words, which never go to stdout.
func say(format string, args ...any) {
	text := strings.TrimRight(fmt.Sprintf(format, args...), "\n")
	fmt.Fprintln(os.Stderr, "rookery: "+text)
}
