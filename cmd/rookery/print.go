package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"
	"unicode"
	"unicode/utf16"

	"rookery/internal/control/chip"
	"rookery/internal/observe/insight"
)

// Text that Rookery did not write itself, such as a name from a guest, an image or another host, is printed only as an
// argument of say, printText or printJSON. They keep it from steering a terminal, or passing for a line or column of its own.

// sprintText is fmt.Sprintf, in which only the format can have control characters.
func sprintText(format string, args ...any) string {
	texts := make([]any, len(args))
	for i, arg := range args {
		texts[i] = asText{arg}
	}
	return fmt.Sprintf(format, texts...)
}

// printText writes what sprintText returns.
func printText(w io.Writer, format string, args ...any) { fmt.Fprint(w, sprintText(format, args...)) }

// asText formats a value with its control characters escaped. Only an error may have more lines, which are indented.
type asText struct{ value any }

func (t asText) Format(out fmt.State, verb rune) {
	lines := []string{fmt.Sprintf(fmt.FormatString(out, verb), t.value)}
	if _, isError := t.value.(error); isError {
		lines = strings.Split(strings.TrimRight(lines[0], "\n"), "\n")
	}
	for i, line := range lines {
		if i > 0 {
			line = "  " + strings.ReplaceAll(line, "\t", "  ") // as in a trace of the stack
		}
		lines[i] = insight.Printable(line)
	}
	fmt.Fprint(out, strings.Join(lines, "\n"))
}

func printJSON(w io.Writer, v any) error {
	var encoded strings.Builder
	e := json.NewEncoder(&encoded)
	e.SetIndent("", "  ")
	e.SetEscapeHTML(false)
	if err := e.Encode(v); err != nil {
		return err
	}
	out := bufio.NewWriter(w) // which keeps an error for Flush
	for _, r := range encoded.String() {
		if r == '\n' || unicode.IsGraphic(r) {
			out.WriteRune(r)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) { // package json escapes only the controls below a space
			fmt.Fprintf(out, `\u%04x`, unit)
		}
	}
	return out.Flush()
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

// say prints Rookery's own words, which never go to stdout.
func say(format string, args ...any) {
	// A line has room for a few paths of the greatest length. Of one that quotes an oversized input, only the ends are shown.
	const longest, shown = 16 << 10, 400
	lines := strings.Split(strings.TrimRight(sprintText(format, args...), "\n"), "\n")
	for i, line := range lines {
		if len(line) > longest {
			lines[i] = strings.ToValidUTF8(line[:shown]+" [...] "+line[len(line)-shown:], "")
		}
	}
	fmt.Fprintln(os.Stderr, "rookery: "+strings.Join(lines, "\n"))
}
