package check

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"rookery/internal/control/chip"
	"rookery/internal/harness/rig"
)

// Report is the verdict on a run, and how much it rests on.
type Report struct {
	Seed    uint64  `json:"seed"`
	Kernels int     `json:"kernels"`
	Seconds float64 `json:"seconds"`
	Clients int     `json:"clients"`
	Calls   int     `json:"calls"`
	// Objects were each checked by themselves.
	Objects int `json:"objects"`
	// Withdrawals are unmaps, mprotects and revokes, and Refusals the uses that they stopped.
	Withdrawals int `json:"withdrawals"`
	Refusals    int `json:"refusals"`
	// Moves are those that an agent asked for and got, and RefusedMoves those that it did not.
	Moves        int            `json:"moves"`
	RefusedMoves int            `json:"refused_moves"`
	Faults       map[string]int `json:"faults"`
	// FolderLooks are comparisons of a folder of the host with what jobs had done or seen there.
	FolderLooks int `json:"folder_looks"`
	// MinoritySeconds is how long into a cut the last state change on its minority side was sent.
	MinoritySeconds float64 `json:"minority_seconds"`
	// Stalls has, for each kind of fault, the longest that one held up a call of an agent that had to carry on.
	Stalls map[string]float64 `json:"stall_seconds"`
	// Stalled says which call that was.
	Stalled map[string]string `json:"stalled"`
	// Rounds counts the runs of each background workload, and Done the objects that they compiled or the calls that they made.
	Rounds     map[string]int `json:"rounds,omitempty"`
	Done       map[string]int `json:"done,omitempty"`
	Footprints []Footprint    `json:"footprints"`

	Violations []string `json:"violations"`
	// Evidence is the folder with the history, if there are violations.
	Evidence string `json:"evidence,omitempty"`
}

func (r *run) judge(ctx context.Context) (Report, error) {
	h := &r.history
	report := summarize(h)
	report.Seed, report.Kernels, report.Seconds = r.Seed, r.chip.Kernels(), r.now().Seconds()
	status := r.chip.Status(ctx)
	found := Verify(h, r.Patience)
	if len(found) == 0 {
		return report, nil
	}
	for _, v := range found {
		report.Violations = append(report.Violations, v.String())
	}
	var err error
	if report.Evidence = r.Evidence; r.Evidence == "" {
		if report.Evidence, err = os.MkdirTemp("", "rookery-evidence-"); err != nil {
			return report, err
		}
	}
	return report, r.leaveEvidence(report.Evidence, found, status)
}

func summarize(h *History) Report {
	report := Report{Clients: len(h.Agents), Calls: len(h.Calls), Faults: map[string]int{}, Stalls: map[string]float64{}, Stalled: map[string]string{}}
	objects, byAgent := map[Object]bool{}, h.byAgent()
	for _, c := range h.Calls {
		if c.Object.Kind != "" {
			objects[c.Object] = true
		}
		switch {
		case c.Op == Move && c.succeeded():
			report.Moves++
		case c.Op == Move && c.answered():
			report.RefusedMoves++
		case c.Op == Unmap || c.Op == Protect || c.Op == Revoke:
			report.Withdrawals++
		case c.Err != 0 && (c.Object.Kind == Mapping || c.Object.Kind == Capability):
			report.Refusals++
		}
	}
	report.Objects, report.Footprints = len(objects), h.Footprints
	report.FolderLooks = len(h.Looks)
	report.Rounds, report.Done = map[string]int{}, map[string]int{}
	for _, round := range h.Rounds {
		report.Rounds[round.Load]++
		report.Done[round.Load] += round.Done
	}
	for _, f := range h.Faults {
		report.Faults[f.Kind]++
		for id, a := range h.Agents {
			if slices.Contains(f.Spared, id) || f.Slowed != nil && !slices.Contains(f.Slowed, a.Via) {
				for _, c := range byAgent[id] {
					report.noteStall(f, a, c)
				}
			}
			if slices.Contains(f.Isolated, a.Via) {
				for _, c := range changesBetween(byAgent[id], f.Start, f.End) {
					report.MinoritySeconds = max(report.MinoritySeconds, (c.Start - f.Start).Seconds())
				}
			}
		}
	}
	return report
}

func (r *Report) noteStall(f Fault, a Agent, c *Call) {
	if stall := (min(c.End, f.End) - max(c.Start, f.Start)).Seconds(); stall > r.Stalls[f.Kind] {
		r.Stalls[f.Kind] = stall
		r.Stalled[f.Kind] = fmt.Sprintf("%s by %s, sent %.1f s into the fault", c.Op, a.Name, (c.Start - f.Start).Seconds())
	}
}

// leaveEvidence writes violations.txt, history.txt, status.json, what any hosts have said, and a copy of the chip's state folder.
func (r *run) leaveEvidence(dir string, found []Violation, status chip.Status) error {
	h := &r.history
	write := func(name string, fill func(io.Writer)) error {
		file, err := os.Create(filepath.Join(dir, name))
		if err != nil {
			return err
		}
		w := bufio.NewWriter(file)
		fill(w)
		return errors.Join(w.Flush(), file.Close())
	}
	err := errors.Join(
		os.MkdirAll(dir, 0o755),
		write("violations.txt", func(w io.Writer) { h.Explain(w, found) }),
		write("history.txt", func(w io.Writer) { h.list(w, h.Calls, h.Faults, nil) }),
		write("status.json", func(w io.Writer) { _ = json.NewEncoder(w).Encode(status) }), // Flush tells
	)
	if r.rack != nil {
		err = errors.Join(err, write("hosts.txt", r.rack.quote))
	}
	if r.Running != nil { // it is not ours to stop
		return err
	}
	return errors.Join(err, r.chip.Kill(r.chip.All()...), rig.CopyDisk(r.chip.State, filepath.Join(dir, "state")))
}

// Explain writes each violation with the calls that show it, among the faults of their time.
func (h *History) Explain(w io.Writer, found []Violation) {
	const before = 10 * time.Second
	for _, v := range found {
		fmt.Fprintf(w, "%v\n", v)
		faults := h.Faults
		if len(v.Evidence) > 0 {
			from, to := v.Evidence[0].Start-before, time.Duration(0)
			for _, c := range v.Evidence {
				to = max(to, c.End)
			}
			faults = slices.DeleteFunc(slices.Clone(faults), func(f Fault) bool { return f.End < from || f.Start > to })
		}
		h.list(w, v.Evidence, faults, v.Culprit)
		fmt.Fprintln(w)
	}
}

// list merges calls and faults by their starts, and marks the culprit.
func (h *History) list(w io.Writer, calls []*Call, faults []Fault, culprit *Call) {
	fmt.Fprintf(w, "   %10s %10s  %-22s %-17s %s\n", "sent", "answered", "agent", "object", "call")
	for len(calls) > 0 || len(faults) > 0 {
		if len(calls) == 0 || len(faults) > 0 && faults[0].Start < calls[0].Start {
			fmt.Fprintf(w, "   %v\n", faults[0])
			faults = faults[1:]
			continue
		}
		mark := "  "
		if calls[0] == culprit {
			mark = "=>"
		}
		fmt.Fprintln(w, mark, h.describe(calls[0]))
		calls = calls[1:]
	}
}

// quote writes the logs of all hosts and of their processes.
func (r *rack) quote(w io.Writer) {
	for _, pattern := range []string{"*.log", "*/state/processes/*.log"} {
		logs, _ := fs.Glob(os.DirFS(r.dir), pattern)
		for _, log := range logs {
			said, _ := os.ReadFile(filepath.Join(r.dir, log))
			fmt.Fprintf(w, "== %s\n%s", log, said)
		}
	}
}
