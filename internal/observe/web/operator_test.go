package web

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"rookery/internal/control/chip"
	"rookery/internal/harness/need"
	"rookery/internal/kernel/job/message"
)

// statusOf has so many kernels and two keepers, of which the second is down. If they are not up, nothing is.
func statusOf(kernels int, up bool) snapshot {
	s := statusOfOneKernel(up)
	kernel, instance := s.Kernels[0], chip.InstanceStatus{State: map[bool]string{true: "up", false: chip.Down}[up]}
	s.Kernels, s.Instances = nil, nil
	for id := range kernels {
		kernel.ID, instance.ID = id, id
		s.Kernels, s.Instances = append(s.Kernels, kernel), append(s.Instances, instance)
		s.Blocked = append(s.Blocked, chip.Blocked{Text: "waits for a leader"})
	}
	s.Keepers = []chip.InstanceStatus{{ID: kernels, State: instance.State}, {ID: kernels + 1, State: chip.Down}}
	s.Faults.Cuts, s.Faults.Delay = [][]int{{7, 6}, {kernels}}, 5*time.Millisecond
	return s
}

// testdata/operator.js uses the page, and has the chip replaced under it.
func TestAnOperatorOfThePage(t *testing.T) {
	need.Programs(t, "chromium")
	operator, err := os.ReadFile("testdata/operator.js")
	if err != nil {
		t.Fatal(err)
	}
	var mu sync.Mutex
	var faults []string
	status, crashed := statusOf(8, true), 139
	processes := []message.Process{{Kernel: 3, Others: []int{200, 2}}, {Kernel: 4}, {Kernel: 9, Family: message.Family{Serial: 1}}}
	page, err := browse(t, httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		switch r.URL.Path {
		case "/":
			page := httptest.NewRecorder() // to leave behind the policy that forbids other scripts
			new(Server).page(page, r)
			fmt.Fprintf(w, "%s<script>%s</script>", page.Body, operator)
		case "/replace":
			status = statusOf(256, r.URL.RawQuery == "up")
		case "/status":
			reply(w, status, nil)
		case "/jobs":
			reply(w, jobRows([]message.Job{{Name: strings.Repeat("long", 20), State: message.Finished, Status: &crashed}}), nil)
		case "/processes":
			reply(w, map[string]any{"cores": coresByFamily(processes), "sample": newSample(message.Processes{}, nil)}, nil)
		case "/favicon.ico":
		default:
			faults = append(faults, r.URL.String())
			reply(w, nil, errors.New("refused"))
		}
	})))
	if _, verdict, _ := strings.Cut(page, `<output class="">`); err != nil || !strings.HasPrefix(verdict, "all is well") {
		t.Errorf("the operator says (%v) %.1000s", err, verdict)
	}
	if want := []string{"/fault/wipe?instances=257", "/fault/restart?instances=257"}; !slices.Equal(faults, want) {
		t.Errorf("the page has asked for %v, and not %v", faults, want)
	}
}
