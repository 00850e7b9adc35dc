package test

import (
	"io"
	"net/http"
	"strings"
	"testing"
)

func TestWeb(t *testing.T) {
	t.Parallel()
	chip := up(t, 4)
	begin(t, on(t, chip, "exec", "sh", "-c", "echo ready; read x # <img src=x>")).await("ready")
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
	for _, path := range []string{"", "status", "metrics", "processes", "?token=wrong"} {
		ask("GET", path, "", 401, "token")
	}
	ask("POST", "fault/kill?instances=1", "", 401, "token")
	ask("POST", "fault/kill?instances=1&"+query, "http://elsewhere.example", 403, "other sites")
	ask("GET", "fault/kill?instances=1&"+query, "", 405, "")
	expect(t, "after refused requests", status(t, chip).Instances[1].State, "up")

	ask("GET", "?"+query, "", 200, "<title>Rookery")
	ask("GET", "processes?"+query, "", 200, `\u003cimg`)
	ask("POST", "fault/kill?instances=1&"+query, strings.TrimSuffix(site, "/"), 200, "")
	ask("GET", "metrics?"+query, "", 200, "rookery_instance_up{id=\"0\"} 1\nrookery_instance_up{id=\"1\"} 0\n")
	ask("POST", "fault/kill?instances=9&"+query, "", 409, "no instance 9")
}
