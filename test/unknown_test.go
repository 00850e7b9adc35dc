package test

import (
	"encoding/json"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
)

func TestAChipThatIsDownHasNoCountOfJobs(t *testing.T) {
	t.Parallel()
	chip := upWith(t, rookery(t), "--kernels", "3")
	submit(t, chip, "sleep", "1000")
	waitUntil(t, "status counts the job", func() bool { return strings.Contains(run(t, on(t, chip, "status")), "jobs: 1 running") })
	run(t, on(t, chip, "down"))

	if text := run(t, on(t, chip, "status")); !strings.Contains(text, "jobs: not known") || !regexp.MustCompile(`\n- +- +- +- +\d`).MatchString(text) {
		t.Errorf("status says\n%s", text)
	}
	var s struct {
		Jobs, Queued json.RawMessage
		Usage        []map[string]any
	}
	must(0, json.Unmarshal([]byte(run(t, on(t, chip, "status", "--json"))), &s))(t)
	if u := s.Usage[0]; string(s.Jobs) != "null" || string(s.Queued) != "null" || u["memory_used_bytes"] != nil || u["disk_bytes"] == nil {
		t.Errorf("status has the jobs %s, the queue %s and the usage %v", s.Jobs, s.Queued, u)
	}

	server := begin(t, on(t, chip, "web"))
	server.await("\n")
	address := strings.TrimSpace(server.stdout.String())
	request := must(http.NewRequestWithContext(within(t, 1), "GET", strings.Replace(address, "?", "metrics?", 1), nil))(t)
	response := must(http.DefaultClient.Do(request))(t)
	defer response.Body.Close()
	metrics := string(must(io.ReadAll(response.Body))(t))
	if regexp.MustCompile(`rookery_(jobs|queued_jobs|memory_\w+)\{`).MatchString(metrics) || !strings.Contains(metrics, "rookery_disk_bytes{") {
		t.Errorf("the metrics are\n%s", metrics)
	}
}
