package test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"rookery/internal/harness/need"
)

func TestWeb(t *testing.T) {
	t.Parallel()
	chip := up(t, 4)
	begin(t, on(t, chip, "exec", "sh", "-c", "sh -c 'sleep 0.1; echo ready; read x'; : # <img src=x>")).await("ready")
	server := begin(t, on(t, chip, "web"))
	server.await("\n")
	site, query, _ := strings.Cut(strings.TrimSpace(server.stdout.String()), "?")
	ask := func(method, path, origin string, status int, words string) {
		t.Helper()
		request := must(http.NewRequestWithContext(within(t, 1), method, site+path, nil))(t)
		request.Header.Set("Origin", origin)
		response := must(http.DefaultClient.Do(request))(t)
		defer response.Body.Close()
		if body := string(must(io.ReadAll(response.Body))(t)); response.StatusCode != status || !strings.Contains(body, words) {
			t.Errorf("%s %s: %s: %.300s", method, path, response.Status, body)
		}
	}
	for _, path := range []string{"", "status", "metrics", "jobs", "processes", "debug/pprof/goroutine?instance=0", "?token=wrong"} {
		ask("GET", path, "", 401, "token")
	}
	ask("POST", "fault/kill?instances=1", "", 401, "token")
	ask("POST", "fault/kill?instances=1&"+query, "http://elsewhere.example", 403, "other sites")
	ask("GET", "fault/kill?instances=1&"+query, "", 405, "")
	expect(t, "after refused requests", status(t, chip).Instances[1].State, "up")

	ask("GET", "?"+query, "", 200, "<title>Rookery")
	ask("GET", "processes?"+query, "", 200, `\u003cimg`)
	ask("GET", "processes?"+query, "", 200, `"wait4":1`)
	ask("GET", "jobs?"+query, "", 200, `"state":"running"`)
	ask("GET", "metrics?"+query, "", 200, "rookery_jobs{state=\"unfinished\"} 1\n")
	ask("GET", "metrics?"+query, "", 200, "rookery_memory_full{host=\"\"} 0\n")
	const gzip = "\x1f\x8b"
	ask("GET", "debug/pprof/profile?instance=2&seconds=1&"+query, "", 200, gzip)
	ask("GET", "debug/pprof/goroutine?instance=2&"+query, "", 200, gzip)
	ask("GET", "debug/pprof/heap?instance=2&"+query, "", 409, "GODEBUG")
	ask("GET", "debug/pprof/profile?instance=4&"+query, "", 409, "instance=3")
	ask("POST", "fault/kill?instances=1&"+query, strings.TrimSuffix(site, "/"), 200, "")
	ask("GET", "metrics?"+query, "", 200, "rookery_instance_up{id=\"0\"} 1\nrookery_instance_up{id=\"1\"} 0\n")
	ask("POST", "fault/kill?instances=9&"+query, "", 409, "no instance 9")
}

// The page as a browser builds it, while threads fight over a page and one keeps moving.
func TestPageInChromium(t *testing.T) {
	t.Parallel()
	need.Programs(t, "chromium")
	chip, dir := up(t, 4), t.TempDir()
	onHost(t, ".", crossCompiler+" -O2 -pthread testdata/known.c -o '"+dir+"/<img src=x>'")
	begin(t, on(t, chip, "exec", dir+"/<img src=x>", "fight"))
	server := begin(t, on(t, chip, "web"))
	server.await("\n")
	shown := regexp.MustCompile(`(?s)4 running.*<path d=.*>\(page fault\).*>hot_counter · page \w+ of &lt;img src=x&gt;.*>[03] → [03]`)
	if page := awaitPage(t, server.stdout.String(), 1500, shown); regexp.MustCompile(`<td[^>]*>[^<]*<img`).MatchString(withoutTooltips(page)) {
		t.Errorf("the page is\n%s", page)
	}
}

// withoutTooltips takes out attributes, in which a browser may write a user's < and > as they are.
func withoutTooltips(page string) string {
	return regexp.MustCompile(` title="[^"]*"`).ReplaceAllString(page, "")
}

// awaitPage opens an address for so many milliseconds of the page's time, until it shows something.
func awaitPage(t *testing.T, address string, milliseconds int, shown *regexp.Regexp) (page string) {
	t.Helper()
	dir := t.TempDir()
	if !eventually(func() bool {
		page = run(t, exec.CommandContext(within(t, 1), "chromium", "--headless", "--no-sandbox", "--disable-background-networking",
			"--user-data-dir="+dir, fmt.Sprint("--virtual-time-budget=", milliseconds), "--dump-dom", strings.TrimSpace(address)))
		page = regexp.MustCompile(`(?s)<style.*</style>|<script.*</script>`).ReplaceAllString(page, "")
		return shown.MatchString(page)
	}) {
		t.Errorf("the page is\n%s", page)
	}
	return page
}

func TestPageOf256KernelsInChromium(t *testing.T) {
	t.Parallel()
	need.Programs(t, "chromium")
	chip := up(t, 256)
	begin(t, on(t, chip, "exec", "taskset", "-c", "200", "sh", "-c", "echo ready; read x")).await("ready")
	run(t, on(t, chip, "fault", "delay", "1ms"))
	server := begin(t, on(t, chip, "web"))
	server.await("\n")
	awaitPage(t, server.stdout.String(), 5000, regexp.MustCompile(`(?s)256 running.*delayed by 1 ms.*>255</button>.*keeper 256: up.*[ >]200</td><td[^>]*>taskset`))
	run(t, on(t, chip, "down"))
	awaitPage(t, server.stdout.String(), 1500, regexp.MustCompile(`(?s)The chip is down.*<ul id="blocked"[^>]*></ul>`))
}

func TestThePageEndsWhenItsChipIsReplaced(t *testing.T) {
	t.Parallel()
	chip := upWith(t, rookery(t), "--kernels", "4")
	server := begin(t, chip.Binary.Command(within(t, 5), "web", "--state", chip.State))
	server.await("\n")
	run(t, on(t, chip, "down"))
	must(0, os.RemoveAll(chip.State))(t)
	run(t, on(t, chip, "up", "--kernels", "3", "--durability", "crash"))
	server.ends(125, "another is there now")
}
