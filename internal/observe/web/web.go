// Package web serves the live page of a chip, its metrics and its profiles. Whoever can use the page can break the
// chip, so every request needs a token, and none may come from another site.
package web

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"rookery/internal/control/chip"
	"rookery/internal/control/client"
	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/store"
)

//go:embed page.html page.css page.js
var files embed.FS

const (
	// statusLasts is how long one status serves all who ask, since getting one wakes every instance.
	statusLasts   = 500 * time.Millisecond
	listTimeout   = 30 * time.Second
	mostProcesses = 200
	mostJobs      = 50
)

// Server is an http.Handler for one chip.
type Server struct {
	// Token goes in the query, as token, or in the Authorization header, as a bearer token.
	Token string

	chip *chip.Chip
	disk *store.Disk
	mux  *http.ServeMux

	mu     sync.Mutex
	latest snapshot
}

// snapshot is a status with its time, from which the page works out rates.
type snapshot struct {
	chip.Status
	Time time.Time `json:"time"`
}

// New makes a server with a fresh token.
func New(c *chip.Chip) *Server {
	s := &Server{Token: rand.Text(), chip: c, disk: c.Store.Disk(), mux: http.NewServeMux()}
	s.mux.HandleFunc("GET /{$}", s.page)
	s.mux.HandleFunc("GET /status", func(w http.ResponseWriter, _ *http.Request) { reply(w, s.status(), nil) })
	s.mux.HandleFunc("GET /metrics", func(w http.ResponseWriter, _ *http.Request) { writeMetrics(w, s.status().Status) })
	s.mux.HandleFunc("GET /jobs", s.jobs)
	s.mux.HandleFunc("GET /processes", s.processes)
	s.mux.HandleFunc("GET /debug/pprof/{name}", s.profile)
	s.mux.HandleFunc("POST /fault/{kind}", s.fault)
	return s
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	token := cmp.Or(r.URL.Query().Get("token"), strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "))
	switch origin := r.Header.Get("Origin"); {
	case subtle.ConstantTimeCompare([]byte(token), []byte(s.Token)) != 1:
		http.Error(w, "this needs the token: open the address that `rookery web` printed", http.StatusUnauthorized)
	case origin != "" && origin != "http://"+r.Host:
		http.Error(w, "other sites may not use this page", http.StatusForbidden)
	default:
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("Referrer-Policy", "no-referrer")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		s.mux.ServeHTTP(w, r)
	}
}

func (s *Server) page(w http.ResponseWriter, _ *http.Request) {
	read := func(name string) string {
		text, _ := files.ReadFile(name)
		return string(text)
	}
	nonce := rand.Text()
	w.Header().Set("Content-Security-Policy",
		"default-src 'none'; connect-src 'self'; frame-ancestors 'none'; style-src 'nonce-"+nonce+"'; script-src 'nonce-"+nonce+"'")
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	_, _ = strings.NewReplacer("{{nonce}}", nonce, "{{style}}", read("page.css"), "{{script}}", read("page.js")).
		WriteString(w, read("page.html")) // it fails only if the browser has left
}

func (s *Server) status() snapshot {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.latest.Time) > statusLasts {
		s.latest.Status = s.chip.Status(context.Background())
		s.latest.Time = time.Now()
	}
	return s.latest
}

// processes answers with those that run, and then those that have run longest, and with a sample of waits and moves.
func (s *Server) processes(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), listTimeout)
	defer cancel()
	seen, err := client.Survey(ctx, s.chip, message.List{Sample: true})
	list := seen.List
	slices.SortStableFunc(list, func(a, b message.Process) int {
		return cmp.Or(strings.Compare(a.State, b.State), cmp.Compare(b.CPU, a.CPU))
	})
	reply(w, map[string]any{"total": len(list), "list": list[:min(len(list), mostProcesses)], "cores": coresByFamily(list), "sample": newSample(seen, s.disk)}, err)
}

// jobs answers with those that run, then those that are queued, and then the rest.
func (s *Server) jobs(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), listTimeout)
	defer cancel()
	list, err := client.ListJobs(ctx, s.chip, message.ListJobs{Partial: true})
	if errors.Is(err, client.ErrPartial) { // the page names the kernels that are blocked
		err = nil
	}
	slices.SortStableFunc(list, func(a, b message.Job) int {
		return cmp.Or(strings.Compare(b.State, a.State), cmp.Compare(a.Place, b.Place))
	})
	reply(w, jobRows(list[:min(len(list), mostJobs)]), err)
}

type jobRow struct {
	message.Job
	// Family is its key in coresByFamily.
	Family string `json:"family"`
}

func jobRows(list []message.Job) (rows []jobRow) {
	for _, job := range list {
		rows = append(rows, jobRow{job, fmt.Sprint(job.Family)})
	}
	return rows
}

// coresByFamily has, for each job, the kernels that its living processes have used.
func coresByFamily(list []message.Process) map[string][]int {
	cores := map[string][]int{}
	for _, p := range list {
		family := fmt.Sprint(p.Family)
		cores[family] = append(append(cores[family], p.Kernel), p.Others...)
	}
	for family, ids := range cores {
		slices.Sort(ids)
		cores[family] = slices.Compact(ids)
	}
	return cores
}

func (s *Server) fault(w http.ResponseWriter, r *http.Request) {
	if r.PathValue("kind") == "heal" {
		reply(w, true, s.chip.Heal())
		return
	}
	apply := map[string]func(...int) error{
		"kill": s.chip.Kill, "wipe": s.chip.Wipe, "restart": s.chip.Restart,
		"pause": s.chip.Pause, "resume": s.chip.Resume, "cut": s.chip.Cut,
	}[r.PathValue("kind")]
	if apply == nil {
		http.NotFound(w, r)
		return
	}
	ids, err := s.chip.ParseInstances(r.URL.Query().Get("instances"))
	if err == nil {
		err = apply(ids...)
	}
	reply(w, true, err)
}

func reply(w http.ResponseWriter, v any, err error) {
	if err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(v) // it fails only if the browser has left
}
