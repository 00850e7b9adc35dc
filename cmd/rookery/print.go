package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"

	"rookery/internal/control/chip"
	"rookery/internal/control/client"
	"rookery/internal/observe/insight"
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

// createOutput opens the file that a flag names, or returns nil if it names none. That is done once, and before the job, which
// could put a link at the name.
func createOutput(c *chip.Chip, job *client.Job, flag, name string) (*os.File, error) {
	switch name {
	case "":
		return nil, nil
	case "-":
		return os.Stderr, nil
	}
	for _, stream := range []*os.File{os.Stdout, os.Stderr} { // opened anew, it would be written over from its start
		named, errNamed := os.Stat(name)
		if open, err := stream.Stat(); err == nil && errNamed == nil && os.SameFile(named, open) {
			return stream, nil
		}
	}
	f, err := job.CreateOutput(c, name)
	if err != nil {
		return nil, fmt.Errorf("--%s: %w", flag, err)
	}
	return f, nil
}

// writeOutput writes the rest of a file of createOutput's, if there is one, and closes it.
func writeOutput(f *os.File, write func(io.Writer) error) error {
	switch f {
	case nil:
		return nil
	case os.Stdout, os.Stderr:
		return write(f)
	}
	return errors.Join(write(f), f.Close())
}

// say prints Rookery's own words, which never go to stdout.
func say(format string, args ...any) {
	text := strings.TrimRight(fmt.Sprintf(format, args...), "\n")
	fmt.Fprintln(os.Stderr, "rookery: "+text)
}
