package insight

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
)

const caveat = "Times are from a model, not from a chip: one instruction a cycle on cores that have no model, " +
	"a round trip for each wait on another kernel if there is no fabric, and the chip file's costs for the kernels' work. " +
	"Cycles and waits for shared pages are estimated from samples. " +
	"For the modelled time, threads that are not pinned take idle cores, " +
	"and those that have run longest the fastest. Loads and waits are with threads where this run put them, which varies from run to run."

// theRest labels the sum of the rows that a table has no room for.
const theRest = "(the rest)"

// asPlaced ends the title of a table that differs from run to run.
const asPlaced = ", with threads where the run put them"

// A table is one part of a report, the same in text and in HTML. Its first row is its heading.
type table struct {
	title    string
	rows     [][]string
	onlyText bool // a page has a picture in its place
}

func (t *table) add(cells ...any) {
	var row []string
	for _, cell := range cells {
		row = append(row, Printable(fmt.Sprint(cell)))
	}
	t.rows = append(t.rows, row)
}

// addMore says how many rows were left out, if any were.
func (t *table) addMore(rows int) {
	if rows > 0 {
		t.add(fmt.Sprintf("(and %s more)", Grouped(rows)))
	}
}

// A figure is one line of a summary. It has no text if the report has nothing of the kind.
type figure struct {
	name  string
	value float64
	text  any
}

func (r *Report) failed() bool { return r.Status != nil && *r.Status != 0 }

func (r *Report) exitStatus() string {
	if r.Status == nil {
		return "not recorded"
	}
	return fmt.Sprint(*r.Status)
}

func (r *Report) modelledTime() string {
	text := seconds(r.ModelledSeconds).String()
	if len(r.Unsound) > 0 {
		text += " (unsound)"
	}
	if r.failed() {
		text += " (the job failed)"
	}
	return text
}

func (r *Report) doubts(whose string) *table {
	t := &table{title: "Why " + whose + " modelled time is unsound: it may depend on the host by more than a tenth"}
	t.add("taken the other way", "cause")
	for _, d := range r.Unsound {
		t.add(seconds(d.Seconds), d.Why)
	}
	return t
}

func (r *Report) figures() []figure {
	count := func(name string, n uint64) figure { return figure{name, float64(n), Grouped(n)} }
	c, used := r.Counters, 0
	for _, u := range r.Types {
		used += u.Used
	}
	time := func(name string, value float64) figure { return figure{name, value, seconds(value)} }
	return append([]figure{
		{"modelled time", r.ModelledSeconds, r.modelledTime()},
		time("  kernels' work, all threads", r.KernelSeconds), time("  waits for pages, all threads", r.PageSeconds),
		time("as this run placed threads", r.AsRunSeconds), time("latency of a message", r.LatencySeconds),
		count("cores", uint64(len(r.Cores))), count("cores used in this run", uint64(used)),
		count("instructions", c.Instructions), count("state changes", c.StateChanges),
		count("of them across kernels", c.CrossKernelChanges), count("migrations", c.Migrations),
		count("page transfers, whole chip", c.PageTransfers), count("messages, whole chip", c.Messages),
		time("time on the host", r.WallSeconds),
	}, r.Fabric.figures()...)
}

func (r *Report) tables() []*table {
	summary, types, cores := &table{title: "The job"}, &table{title: "Core types" + asPlaced}, &table{title: "Cores that were used" + asPlaced}
	programs, calls, pages := &table{title: "Programs"}, &table{title: "Waits, by kind of call" + asPlaced}, &table{title: "Pages that this run fetched most"}
	summary.add("command", strings.Join(r.Command, " "))
	summary.add("exit status", r.exitStatus())
	for _, f := range r.figures() {
		if f.text != nil {
			summary.add(f.name, f.text)
		}
	}
	types.add("type", "clock", "cores", "used", "instructions", "load")
	for _, u := range r.Types {
		types.add(u.Type, u.Clock, u.Count, u.Used, Grouped(u.Instructions), percent(u.Load))
	}
	programs.add("program", "time on cores")
	unlisted := 0.0
	for i, p := range r.Programs {
		if i < mostRows {
			programs.add(p.Name, seconds(p.Seconds))
		} else {
			unlisted += p.Seconds
		}
	}
	if unlisted > 0 {
		programs.add(theRest, seconds(unlisted))
	}
	calls.add("call", "made", "needed another kernel", "held threads up for")
	for _, c := range r.Calls[:min(len(r.Calls), mostRows)] {
		if c.Name == sharedPages {
			calls.add(c.Name, "", "", seconds(c.Seconds))
		} else {
			calls.add(c.Name, Grouped(c.Count), Grouped(c.Crossed), seconds(c.Seconds))
		}
	}
	calls.addMore(len(r.Calls) - mostRows)
	pages.add("program", "page", "symbol", "waits", "kernels")
	for _, p := range r.Pages {
		pages.add(p.Program, fmt.Sprintf("%#x", p.Address), listed(p.Symbol, p.Beside), Grouped(p.Waits), p.Kernels)
	}
	shared := &table{title: "Pages that threads would fight over, in the modelled time"}
	shared.add("program", "page", "symbol", "estimated waits, all threads")
	for _, p := range r.SharedPages {
		shared.add(p.Program, fmt.Sprintf("%#x", p.Address), listed(p.Symbol, p.Beside), seconds(p.Seconds))
	}
	cores.add("core", "type", "instructions", "load")
	for id, u := range r.Cores {
		if u.Used > 0 {
			cores.add(id, u.Type, Grouped(u.Instructions), percent(u.Load))
		}
	}
	var cycles []*table
	for i := range r.Cycles {
		cycles = append(cycles, r.Cycles[i].table(r))
	}
	return slices.Concat([]*table{summary, r.doubts("the"), shared}, r.CriticalPath.tables(), r.Fabric.tables(len(r.Cores)), cycles, []*table{
		types, programs, r.shares("Functions", "function", r.Functions),
		r.shares("Instructions, by class", "class", r.Classes), r.shares("Instructions, by extension", "extension", r.Extensions),
		calls, r.causes(), pages, cores,
	})
}

func (r *Report) shares(title, heading string, list []Share) *table {
	t := &table{title: title}
	t.add("share", "instructions", heading)
	overloaded, rest := overloads(list), r.Counters.Instructions
	add := func(instructions uint64, label string) {
		t.add(percent(float64(instructions)/float64(r.Counters.Instructions)), Grouped(instructions), label)
		rest -= min(rest, instructions)
	}
	for _, s := range list[:min(len(list), mostRows)] {
		add(s.Instructions, s.label(overloaded[s.Name]))
	}
	if rest > 0 {
		add(rest, theRest)
	}
	return t
}

func (r *Report) causes() *table {
	t := &table{title: "Messages of the whole chip, by cause"}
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
