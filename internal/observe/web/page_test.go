package web

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"rookery/internal/control/chip"
	"rookery/internal/harness/need"
	"rookery/internal/kernel/job/message"
	"rookery/internal/machine"
)

// The page is shown a job and its process. Once it has drawn them and asks again, its chip or its server may be gone.
func TestThePageForgetsWhatIsNoLongerKnown(t *testing.T) {
	need.Programs(t, "chromium")
	for fate, want := range map[string]string{"nothing": "1 running or queued", "chip": "Not known, since not every kernel", "server": "No answer"} {
		var surveys atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/processes" {
				surveys.Add(1)
			}
			gone := fate != "nothing" && surveys.Load() > 1
			switch path := r.URL.Path; {
			case path == "/":
				new(Server).page(w, r)
			case gone && (fate == "server" || path != "/status"):
				reply(w, nil, errors.New("it is gone"))
			case path == "/status":
				reply(w, statusOfOneKernel(!gone), nil)
			case path == "/jobs":
				reply(w, []message.Job{{State: "running", Args: []string{"the-job"}}}, nil)
			default:
				reply(w, map[string]any{"total": 1, "list": []message.Process{{State: "R", Args: []string{"the-process"}}}, "sample": newSample(message.Processes{}, nil)}, nil)
			}
		}))
		page, err := browse(t, server)
		wrong := err != nil || !strings.Contains(page, want)
		for _, old := range []string{"the-job", "the-process", "running or queued", "MiB"} {
			wrong = wrong || strings.Contains(page, old) != (fate == "nothing")
		}
		if wrong {
			t.Errorf("with %s gone, the page is (%v)\n%s", fate, err, page)
		}
	}
}

// browse returns what the server's page has after a minute of its own time, and closes the server.
func browse(t *testing.T, server *httptest.Server) (string, error) {
	defer server.Close()
	dom, err := exec.CommandContext(t.Context(), "chromium", "--headless", "--no-sandbox", "--disable-background-networking", "--window-size=1280,800",
		"--user-data-dir="+t.TempDir(), "--virtual-time-budget=60000", "--dump-dom", server.URL).Output()
	return regexp.MustCompile(`(?s)<style.*</style>|<script.*</script>`).ReplaceAllString(string(dom), ""), err
}

func statusOfOneKernel(answers bool) snapshot {
	s := chip.Status{
		Kernels: []chip.KernelStatus{{State: chip.Leaderless, Instance: -1}}, Instances: []chip.InstanceStatus{{State: chip.Down}}, Usage: []chip.HostUsage{{}},
		Keepers: []chip.InstanceStatus{}, Blocked: []chip.Blocked{}, BrokenLinks: []chip.BrokenLink{}, Warnings: []string{},
	}
	if s.Kernels[0].CoreType = "plain"; answers {
		s.Kernels[0].State, s.Jobs, s.Queued, s.Usage[0].Memory = "running", &chip.JobCounts{Unfinished: 1}, new(machine.Queued), 1<<20
	}
	return snapshot{s, time.Now()}
}
