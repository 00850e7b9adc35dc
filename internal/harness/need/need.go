// Package need skips a test on a host that lacks what the test needs, and says what that is. Only tests import it.
package need

import (
	"os"
	"os/exec"
	"testing"
)

// completeVariable is set by test.sh once it has installed all of its packages. A test that still misses one then fails,
// so that the script's list cannot fall behind the tests.
const completeVariable = "ROOKERY_TEST_ALL_INSTALLED"

// Root skips the test unless it runs as root. The reason completes "needs root, ...".
func Root(t testing.TB, reason string) {
	t.Helper()
	if os.Geteuid() != 0 {
		t.Skip("needs root, " + reason)
	}
}

// Programs skips the test unless each program is on the PATH.
func Programs(t testing.TB, names ...string) {
	t.Helper()
	for _, name := range names {
		_, err := exec.LookPath(name)
		if err != nil {
			Missing(t, name)
		}
	}
}

// Missing skips the test, because a program or package is not installed.
func Missing(t testing.TB, name string) {
	t.Helper()
	if os.Getenv(completeVariable) != "" {
		t.Fatalf("needs %s: add its package to test.sh", name)
	}
	t.Skipf("needs %s, which is not installed", name)
}
