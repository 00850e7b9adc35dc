package procfs

import (
	"fmt"
	"slices"
	"strings"

	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

// What /proc shows depends on who looks. A mount names processes by the numbers of one PID namespace, and has only those that are in
// that. Whatever translates a pid may return ErrWait.

// readerOf is the process that asks, or nil unless that is on this kernel, as one with a seed always is.
func readerOf(t *node.Task, q *fs.Query) *proc.Process { return proc.Of(t.Node).Process(q.PID) }

// unrepeatable marks files in a folder whose texts no seed fixes.
func unrepeatable(folder string, files ...fixedFile) (marked []fixedFile) {
	for _, f := range files {
		marked = append(marked, fixedFile{f.path, func(t *node.Task, q *fs.Query, cpu int) (string, error) {
			readerOf(t, q).NoteReading(folder + f.path)
			return f.read(t, q, cpu)
		}})
	}
	return marked
}

// show replaces pids by their numbers, or by 0.
func show(t *node.Task, q *fs.Query, pids ...*proc.PID) error {
	return q.Translator.Show(t, q.PIDs, pids...)
}

// eachShown visits those of some pids that have numbers.
func eachShown(t *node.Task, q *fs.Query, pids []proc.PID, visit func(pid, number proc.PID)) error {
	numbers, err := q.Translator.ShowList(t, q.PIDs, pids)
	for i, number := range numbers {
		if number != 0 {
			visit(pids[i], number)
		}
	}
	return err
}

// numbersIn gives, for each pid, its numbers in the mount's namespace and in those beneath that, down to a thread's own. Each has a tab before it.
func numbersIn(t *node.Task, q *fs.Query, of *cred.Credentials, pids ...proc.PID) ([]string, error) {
	lineage := slices.Insert(of.PIDs().Lineage(), 0, 0)
	if at := slices.Index(lineage, q.PIDs); at >= 0 {
		lineage = lineage[at:]
	} else {
		lineage = []cred.NamespaceID{q.PIDs}
	}
	texts := make([]string, len(pids))
	for _, id := range lineage {
		var places []*proc.PID
		for _, pid := range pids {
			places = append(places, &pid)
		}
		if err := q.Translator.Show(t, id, places...); err != nil {
			return nil, err
		}
		for i, number := range places {
			texts[i] += fmt.Sprintf("\t%d", *number)
		}
	}
	return texts, nil
}

// outermost is the first of the numbers in one of those texts.
func outermost(numbers string) string { return strings.Fields(numbers)[0] }
