package replica

import (
	"fmt"
	"time"
)

// Every take-over says why it began. A stand-in puts its reason in its first window, so that is part of the kernel's history,
// and is still known when the kernel has gone home. Nothing but people depends on it.

// suspicion is what a backup has against its leader.
type suspicion struct {
	known    bool
	suspect  int // the instance that led, or -1
	evidence evidence
}

// evidence completes a sentence about the suspect.
type evidence string

const (
	unanswered   evidence = "did not answer"
	disconnected evidence = "closed a connection, or its host refused one"
	restarted    evidence = "had started again"
	ailing       evidence = "is on a host that ails"
	outrun       evidence = "gave way, for it had more to replay or less room"
	deposed      evidence = "was deposed by a seat that could not be elected"
	reseated     evidence = "had its seat moved to another host"
)

// accuse keeps the first evidence since the leader was last heard: an election that fails looks like silence.
func (g *group) accuse(e evidence) {
	if s := &g.watch.suspicion; !s.known {
		if *s = (suspicion{true, -1, e}); g.leaderID != 0 {
			s.suspect = g.seats[seatOf(g.leaderID)]
		}
	}
}

// reasonForTakeover is for a seat that has just come to lead.
func (g *group) reasonForTakeover() string {
	w, n := &g.watch, g.n
	if !w.suspicion.known {
		return fmt.Sprintf("instance %d had the greatest log when the group was recovered", n.cfg.ID)
	}
	suspect := "the last leader"
	if w.suspicion.suspect >= 0 {
		suspect = fmt.Sprint("instance ", w.suspicion.suspect)
	}
	reason := fmt.Sprintf("instance %d found that %s %s", n.cfg.ID, suspect, w.suspicion.evidence)
	if w.suspicion.evidence != unanswered {
		return reason
	}
	if reason += fmt.Sprintf(" %d probes", probeLimit); w.heard != 0 {
		reason += fmt.Sprintf("; it was last heard %v before", time.Duration(n.now-w.heard).Round(time.Millisecond))
	}
	return reason + fmt.Sprintf("; other delays were up to %v", time.Duration(n.lag.value(n.now)).Round(time.Millisecond))
}

// tellOfReplay ends the story of a take-over.
func (l *leader) tellOfReplay() {
	if l.tookOverAt != 0 && !l.windows.inherited && l.windows.begun(&l.progress) {
		l.g.logf("runs again, after %v of replay, which had a core for about %v",
			time.Duration(l.n.now-l.tookOverAt).Round(time.Millisecond), time.Duration(l.progress.worked).Round(time.Millisecond))
		l.tookOverAt = 0
	}
}
