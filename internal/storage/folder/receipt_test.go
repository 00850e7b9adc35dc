package folder

import (
	"encoding/binary"
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs/foldermsg"
)

// notCalled stands for a deputy that has written no receipt.
const notCalled = calling + 1

// dieInCall leaves the ledger as a server does that dies in its first change, whose receipt has a result.
func (g *gateway) dieInCall(result int64) {
	g.keepRecordsIn(inMemory(g.T), 1)
	term := fmt.Sprintf("%s/%016x.term", g.ledgers, 7)
	text, err := os.ReadFile(term)
	g.check(err)
	if text = binary.NativeEndian.AppendUint64(text[:resultAt], uint64(result)); result == notCalled {
		text = text[:receiptAt]
	}
	g.check(os.WriteFile(term, text, 0o600))
}

// unmarkedChanges leave no sign in the folder of who has made them, if the ledger is on another mount.
var unmarkedChanges = map[string]func(*gateway) *foldermsg.Change{
	"a was removed": func(g *gateway) *foldermsg.Change { return g.removing("a") },
	"d was removed": func(g *gateway) *foldermsg.Change { return g.removing("d") },
	"a was moved":   func(g *gateway) *foldermsg.Change { return g.naming(foldermsg.Rename, "a", "b") },
	"d was moved":   func(g *gateway) *foldermsg.Change { return g.naming(foldermsg.Exchange, "d", "a") },
	"b was made":    func(g *gateway) *foldermsg.Change { return g.naming(foldermsg.Link, "a", "b") },
	"s was made":    func(g *gateway) *foldermsg.Change { return g.creating("s", unix.S_IFLNK|0o777) },
	"t was made":    func(g *gateway) *foldermsg.Change { return g.creating("t", unix.S_IFDIR|0o1777) },
}

// madeUnmarked returns a change that has been made, as it is to be sent again.
func madeUnmarked(t *testing.T, name string) (*gateway, *foldermsg.Change) {
	g := newGateway(t, "echo 1 >a; mkdir d")
	g.ledgers = inMemory(t)
	c := staked(unmarkedChanges[name](g.serve()), foldermsg.Contested)
	c.Awaited = true
	again := *c
	g.succeed(c)
	again.Number = c.Number
	return g, &again
}

func TestAReceiptTellsWhoHasMadeAChangeThatIsThere(t *testing.T) {
	for name := range unmarkedChanges {
		for result, want := range map[int64]abi.Errno{0: 0, calling: 0, notCalled: abi.ESTALE, -int64(unix.ENOENT): abi.ESTALE} {
			t.Run(fmt.Sprint(name, result), func(t *testing.T) {
				g, c := madeUnmarked(t, name)
				before := g.host("stat -c '%n %a %i' *")
				g.dieInCall(result)
				r := g.serve().change(c)
				if r.Errno != want || r.Note != "" || (r.Problem != "") != (result == calling) || r.Problem != "" && !strings.Contains(r.Problem, name) {
					t.Errorf("the result is %+v", r)
				}
				expect(t, "the folder", g.host("stat -c '%n %a %i' *"), before)
			})
		}
	}
}

func TestAChangeThatTheHostHasUndoneSinceIsNotMadeAgain(t *testing.T) {
	for name, undo := range map[string]string{
		"d was removed": "mkdir d", "a was moved": "mv b a", "d was moved": "mv a x; mv d a; mv x d", "b was made": "rm b", "s was made": "rm s", "t was made": "rmdir t",
	} {
		t.Run(name, func(t *testing.T) {
			g, c := madeUnmarked(t, name)
			g.keepRecordsIn(inMemory(t), 1)
			g.host(undo)
			g.serve().succeed(c)
			expect(t, "the folder", g.host("ls -p"), "a\nd/\n")
		})
	}
}

func TestAnAppendIsToldFromAnEqualOneOfTheHosts(t *testing.T) {
	for name, c := range map[string]struct {
		result               int64
		host, files, problem string
	}{
		"before the call":     {notCalled, "truncate -s 4 log; echo done >>log", "log:one log:done log:done", ""},
		"after it":            {5, "touch log", "log:one log:done", ""},
		"after a short write": {2, "truncate -s 6 log", "log:one log:done", ""},
		"and the log is used": {5, "rm log", "", ""},
		"with its deputy":     {calling, "touch log", "log:one log:done", "/log was appended to just as"},
	} {
		t.Run(name, func(t *testing.T) {
			g := serving(t, "echo one >log")
			change := writing(foldermsg.Append, g.target("log"), 4, "done\n")
			g.succeed(change)
			g.dieInCall(c.result)
			g.host(c.host)
			if r := g.serve().change(change); r.Note != "" || (r.Problem == "") != (c.problem == "") || !strings.Contains(r.Problem, c.problem) {
				t.Errorf("the result is %+v", r)
			}
			g.wantFiles(c.files)
		})
	}
}
