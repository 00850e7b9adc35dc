package folder

import (
	"os"
	"testing"

	"rookery/internal/kernel/fs/foldermsg"
)

// bequeath makes the ledger that of another journal, and has the next server inherit it.
func (g *gateway) bequeath(lastTerm uint64) {
	const forebear = 8
	for _, suffix := range []string{".log", ".term"} {
		g.check(os.Rename(ledgerStem(g.ledgers, 7)+suffix, ledgerStem(g.ledgers, forebear)+suffix))
	}
	top, err := os.Open(g.dir)
	g.check(err)
	defer top.Close()
	st, err := statAt(int(top.Fd()), "")
	g.check(err)
	config := Config{Ledgers: func() (string, error) { return g.ledgers, nil }}
	g.check(config.InheritLedger(foldermsg.Serving{Journal: 7, Term: g.term + 1, Sent: g.number}, Forebear{forebear, lastTerm, st.id}, top))
}

func TestACarriedAppendIsToldFromAnEqualOneOfTheHosts(t *testing.T) {
	const hostsOwn = "truncate -s 4 log; echo done >>log"
	unrecorded := func(g *gateway) { g.keepRecords(0) }
	for name, c := range map[string]struct {
		die         func(*gateway)
		lastTerm    uint64
		host, files string
	}{
		"never begun":               {unrecorded, 1, hostsOwn, "log:one log:done log:done"},
		"before the call":           {func(g *gateway) { g.dieInCall(notCalled) }, 1, hostsOwn, "log:one log:done log:done"},
		"after it":                  {func(g *gateway) { g.dieInCall(5) }, 1, ":", "log:one log:done"},
		"made with other ledgers":   {unrecorded, 2, ":", "log:one log:done"},
		"never begun, with no term": {unrecorded, 0, hostsOwn, "log:one log:done log:done"},
		// A known issue, expected to be wrong: with no term this cannot be told from the last case, so the line is there twice.
		"made by a server not known": {unrecorded, 0, ":", "log:one log:done log:done"},
	} {
		t.Run(name, func(t *testing.T) {
			g := serving(t, "echo one >log")
			change := writing(foldermsg.Append, g.target("log"), 4, "done\n")
			g.succeed(change)
			c.die(g)
			g.host(c.host)
			g.bequeath(c.lastTerm)
			if r := g.serve().change(change); r.Errno != 0 || r.Problem != "" {
				t.Errorf("the result is %+v", r)
			}
			g.wantFiles(c.files)
		})
	}
}
