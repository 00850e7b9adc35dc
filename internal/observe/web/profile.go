package web

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"time"

	"rookery/internal/replication/instance"
)

// profile answers `go tool pprof` for one instance. Given several addresses, that tool adds them up.
func (s *Server) profile(w http.ResponseWriter, r *http.Request) {
	id, err := strconv.Atoi(r.URL.Query().Get("instance"))
	if err != nil || s.chip.CheckInstances(id) != nil {
		refuseProfile(w, "say which instance, from instance=0 to instance="+strconv.Itoa(s.chip.Layout().Instances()-1))
		return
	}
	seconds, err := strconv.ParseUint(cmp.Or(r.URL.Query().Get("seconds"), "10"), 10, 16)
	if err != nil {
		refuseProfile(w, "seconds must be a whole number, up to 65535")
		return
	}
	duration := time.Duration(seconds) * time.Second
	ctx, cancel := context.WithTimeout(r.Context(), duration+listTimeout)
	defer cancel()
	data, err := instance.Profile(ctx, s.chip.Instances(), id, r.PathValue("name"), duration)
	if err != nil {
		refuseProfile(w, err.Error())
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	_, _ = w.Write(data) // it fails only if the caller has left
}

func refuseProfile(w http.ResponseWriter, why string) {
	w.Header().Set("X-Go-Pprof", "1") // or pprof does not show the words
	http.Error(w, why, http.StatusConflict)
}
