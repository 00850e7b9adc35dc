package folder

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/abi"
	"rookery/internal/harness/need"
	"rookery/internal/kernel/fs/foldermsg"
)

// isBoundByModes reports whether a test is to go on. As root it runs the test again without root's right to pass modes, and with
// any further capabilities gone.
func isBoundByModes(t *testing.T, without ...string) bool {
	if !self().privileged {
		return true
	}
	need.Root(t, "to give up its privilege")
	need.Programs(t, "setpriv")
	bounds := "--bounding-set=-" + strings.Join(append(without, "dac_override"), ",-")
	again := exec.Command("setpriv", bounds, "--inh-caps=-all", os.Args[0], "-test.run=^"+t.Name()+"$")
	if again.Env = append(os.Environ(), "UNPRIVILEGED=1"); os.Getenv("UNPRIVILEGED") != "" {
		t.Skip("it cannot give up its privilege")
	} else if said, err := again.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	return false
}

func withoutNamespaces(t *testing.T) {
	had := hasNamespaces
	hasNamespaces = func() bool { return false }
	t.Cleanup(func() { hasNamespaces = had })
}

func servingReadOnly(t *testing.T) *gateway {
	g := serving(t, "mkdir filled shut; echo 1 >filled/a; echo 2 >shut/b; chmod 444 filled/a; chmod 555 filled shut")
	t.Cleanup(func() { g.host("chmod -R u+w .") })
	return g
}

func filling(g *gateway, path string) *foldermsg.Change {
	c := g.creating(path, unix.S_IFDIR|0o755)
	c.Awaited, c.Stake, c.File.Fills = true, foldermsg.Contested, true
	return c
}

func TestOnlyWhatIsFilledIsOverridden(t *testing.T) {
	if !isBoundByModes(t) {
		return
	} else if exec.Command("unshare", "--map-current-user", "true").Run() != nil {
		t.Skip("the host allows no user namespace")
	}
	g := servingReadOnly(t)
	expect(t, "a new name", g.change(filling(g, "filled/d")).Errno, 0)
	for _, op := range []foldermsg.Op{foldermsg.Rename, foldermsg.Link} {
		c := &foldermsg.Change{Op: op, Awaited: true, File: g.target("shut/b"), To: foldermsg.Target{Path: "filled/b", Fills: true}}
		expect(t, "a name from a directory that is not filled", g.change(c).Errno, map[foldermsg.Op]abi.Errno{foldermsg.Rename: abi.EACCES}[op])
	}
	a, err := systems{}.open(unix.AT_FDCWD, g.dir+"/filled/a")
	g.check(err)
	defer a.close()
	w, err := reopenAsOwner(a, unix.O_WRONLY)
	g.check(err)
	w.Close()
	now, err := statAt(a.fd, "")
	g.check(err)
	expect(t, "the version of a read-only file that was opened for writing", now.version, a.version)
	expect(t, "the tree", g.host("stat -c '%n %a' filled shut; ls filled shut | xargs"), "filled 555\nshut 555\nfilled: a b d shut: b\n")
}

// Root without CAP_SETFCAP may not map its own id.
func TestWithNoUserNamespaceOnlyWhatIsFilledIsWidened(t *testing.T) {
	if !isBoundByModes(t, "setfcap") {
		return
	} else if hasNamespaces() {
		t.Skip("the host allows user namespaces")
	}
	g := servingReadOnly(t)
	before := g.host("stat -c '%a %z' shut")
	g.succeed(filling(g, "filled/d"))
	g.refuse(&foldermsg.Change{Op: foldermsg.Rename, File: g.target("shut/b"), To: foldermsg.Target{Path: "filled/b", Fills: true}}, unix.EACCES)
	expect(t, "the directory that is not filled", g.host("stat -c '%a %z' shut"), before)
	g.succeed(writing(foldermsg.Append, g.target("filled/a"), 2, "job\n"))
	expect(t, "the rest", g.host("stat -c %a filled filled/a; ls filled; cat filled/a"), "555\n444\na\nd\n1\njob\n")
}

func TestAnothersReadOnlyDirectoryIsRefusedWithItsCause(t *testing.T) {
	if os.Getuid() != 0 {
		t.Skip("only root can give a file away")
	} else if !isBoundByModes(t, "setfcap") {
		return
	}
	g := servingReadOnly(t)
	before := g.host("chown 1234 filled; stat -c '%a %z' filled")
	t.Cleanup(func() { g.host("chown 0 filled") })
	result := g.change(filling(g, "filled/d"))
	expect(t, "the error", result.Errno, abi.EACCES)
	expect(t, "the note names the cause", strings.Contains(result.Note, "its directory is read-only"), true)
	expect(t, "the directory", g.host("stat -c '%a %z' filled"), before)
}
