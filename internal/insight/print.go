package insight

import (
	"bytes"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"html"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
)

const caveat = "Times are from a model, not from a chip: one instruction a cycle, a round trip for each wait on another kernel, " +
	"no caches, and no time for the kernels' own work. For the modelled time, threads that are not pinned take idle cores, " +
	"and those that have run longest the fastest. Loads and waits are with threads where this run put them, which varies from run to run."

// A table is one part of a report, the same in text and in HTML. Its first row is its heading.
type table struct {
	title string
	rows  [][]string
}

func (t *table) add(cells ...any) {
	var row []string
	for _, cell := range cells {
		row = append(row, Printable(fmt.Sprint(cell)))
	}
	t.rows = append(t.rows, row)
}

// Printable keeps what a guest has named from steering the user's terminal.
func Printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return '?'
	}, text)
}

// Grouped writes a number with commas between its thousands.
func Grouped[N int | uint64](n N) string {
	if n < 1000 {
		return strconv.FormatUint(uint64(n), 10)
	}
	return fmt.Sprintf("%s,%03d", Grouped(n/1000), n%1000)
}

func seconds(s float64) time.Duration {
	d, grain := time.Duration(s*1e9), time.Duration(1)
	for d/grain >= 10000 {
		grain *= 10
	}
	return d.Round(grain)
}

func percent(share float64) string { return fmt.Sprintf("%.1f%%", 100*share) }

// A figure is one line of a summary.
type figure struct {
	name  string
	value float64
	text  any
}

func (r *Report) figures() []figure {
	count := func(name string, n uint64) figure { return figure{name, float64(n), Grouped(n)} }
	c, used := r.Counters, 0
	for _, u := range r.Types {
		used += u.Used
	}
	return []figure{
		{"modelled time", r.ModelledSeconds, seconds(r.ModelledSeconds)},
		{"as this run placed threads", r.AsRunSeconds, seconds(r.AsRunSeconds)},
		{"latency of a message", r.LatencySeconds, seconds(r.LatencySeconds)},
		count("cores", uint64(len(r.Cores))), count("cores used", uint64(used)),
		count("instructions", c.Instructions), count("state changes", c.StateChanges),
		count("of them across kernels", c.CrossKernelChanges), count("migrations", c.Migrations),
		count("page transfers", c.PageTransfers), count("messages", c.Messages),
		{"time on the host", r.WallSeconds, seconds(r.WallSeconds)},
	}
}

func (r *Report) tables() []*table {
	summary, types, cores := &table{title: "The job"}, &table{title: "Core types"}, &table{title: "Cores that were used"}
	programs, calls, pages := &table{title: "Programs"}, &table{title: "Waits, by kind of call"}, &table{title: "Most contended pages"}
	summary.add("command", strings.Join(r.Command, " "))
	for _, f := range r.figures() {
		summary.add(f.name, f.text)
	}
	types.add("type", "clock", "cores", "used", "instructions (= cycles)", "load")
	for _, u := range r.Types {
		types.add(u.Type, u.Clock, u.Count, u.Used, Grouped(u.Instructions), percent(u.Load))
	}
	programs.add("program", "time on cores")
	for _, p := range r.Programs {
		programs.add(p.Name, seconds(p.Seconds))
	}
	calls.add("call", "made", "needed another kernel", "held threads up for")
	for _, c := range r.Calls {
		calls.add(c.Name, Grouped(c.Count), Grouped(c.Crossed), seconds(c.Seconds))
	}
	pages.add("program", "page", "symbol", "waits", "kernels")
	for _, p := range r.Pages {
		pages.add(p.Program, fmt.Sprintf("%#x", p.Address), p.Symbol, Grouped(p.Waits), p.Kernels)
	}
	cores.add("core", "type", "instructions (= cycles)", "load")
	for id, u := range r.Cores {
		if u.Used > 0 {
			cores.add(id, u.Type, Grouped(u.Instructions), percent(u.Load))
		}
	}
	return []*table{summary, types, programs, calls, r.causes(), pages, cores}
}

func (r *Report) causes() *table {
	t := &table{title: "Messages, by cause"}
	t.add("cause", "messages", "share")
	add := func(cause string, count uint64) {
		if count > 0 {
			t.add(cause, Grouped(count), percent(float64(count)/float64(r.Counters.Messages)))
		}
	}
	c := r.Counters.Causes
	add("pages and mappings", c.Memory)
	add("names and files", c.Files)
	add("descriptors, reads and writes", c.Descriptors)
	add("processes and signals", c.Processes)
	add("placement and migration", c.Placement)
	add("sockets, terminals and polling", c.Communication)
	add("the rest", c.Other)
	return t
}

// WriteText writes the report for a terminal.
func (r *Report) WriteText(w io.Writer) error { return writeTables(w, r.tables()) }

func writeTables(w io.Writer, tables []*table) error {
	out := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, t := range tables {
		if len(t.rows) > 1 {
			fmt.Fprintln(out, t.title)
			for _, row := range t.rows {
				fmt.Fprintln(out, "  "+strings.Join(row, "\t"))
			}
			fmt.Fprintln(out)
		}
	}
	fmt.Fprintln(out, caveat)
	return out.Flush()
}

//go:embed report.css
var style string

// A report in HTML carries its own data, so that it can be compared.
const dataStart, dataEnd = `<script type="application/json">`, `</script>`

// WriteHTML writes the report as one page that needs nothing else.
func (r *Report) WriteHTML(w io.Writer) error {
	var page bytes.Buffer
	fmt.Fprintf(&page, "<!doctype html>\n<html lang=en><meta charset=utf-8><title>Rookery report</title><style>%s</style>\n", style)
	fmt.Fprintf(&page, "<h1>%v on %d cores</h1><p>%s</p><h2>Load of each core</h2><div class=cores>\n", seconds(r.ModelledSeconds), len(r.Cores), caveat)
	for id, u := range r.Cores {
		fmt.Fprintf(&page, `<div title="%s, %s" style="--load:%.1f%%">%d</div>`, html.EscapeString(u.Type), percent(u.Load), 100*u.Load, id)
	}
	page.WriteString("</div><main>\n")
	for _, t := range r.tables() {
		if len(t.rows) < 2 {
			continue
		}
		fmt.Fprintf(&page, "<section><h2>%s</h2><table>\n", t.title)
		for _, row := range t.rows {
			page.WriteString("<tr>")
			for _, cell := range row {
				page.WriteString("<td>" + html.EscapeString(cell))
			}
		}
		page.WriteString("</table></section>\n")
	}
	data, err := json.Marshal(r) // which escapes "<"
	fmt.Fprintf(&page, "</main>%s%s%s\n", dataStart, data, dataEnd)
	if err == nil {
		_, err = page.WriteTo(w)
	}
	return err
}

// ParseReport reads a report that was written as HTML or as JSON.
func ParseReport(text []byte) (r Report, err error) {
	if _, data, isHTML := bytes.Cut(text, []byte(dataStart)); isHTML && text[0] == '<' {
		text, _, _ = bytes.Cut(data, []byte(dataEnd))
	}
	if json.Unmarshal(text, &r) != nil || len(r.Cores) == 0 {
		return r, errors.New("it is not a report: make one with --report FILE.html or FILE.json")
	}
	return r, nil
}

// WriteComparison sets two reports side by side.
func WriteComparison(w io.Writer, a, b *Report) error {
	t := &table{title: "The two jobs"}
	t.add("", "first", "second", "second / first")
	t.add("command", strings.Join(a.Command, " "), strings.Join(b.Command, " "), "")
	t.add("chip", a.mix(), b.mix(), "")
	second := b.figures()
	for i, f := range a.figures() {
		ratio := ""
		if f.value > 0 {
			ratio = fmt.Sprintf("%.2f", second[i].value/f.value)
		}
		t.add(f.name, f.text, second[i].text, ratio)
	}
	return writeTables(w, []*table{t})
}

func (r *Report) mix() string {
	var parts []string
	for _, u := range r.Types {
		parts = append(parts, fmt.Sprintf("%d %s at %v (load %s)", u.Count, u.Type, u.Clock, percent(u.Load)))
	}
	return strings.Join(parts, ", ")
}
