package oci

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/google/go-containerregistry/pkg/v1/remote"

	"rookery/internal/storage/store"
)

// impostor has no certificate, and counts what it is asked in the clear.
type impostor struct{ asked atomic.Int32 }

func (i *impostor) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Scheme == "https" {
		return nil, errors.New("no certificate")
	}
	i.asked.Add(1)
	answer := httptest.NewRecorder()
	answer.WriteHeader(http.StatusNotFound)
	response := answer.Result()
	response.Request = r
	return response, nil
}

func TestPlainHTTPGoesOnlyToThisMachine(t *testing.T) {
	defer func(real http.RoundTripper) { remote.DefaultTransport = real }(remote.DefaultTransport)
	for _, c := range []struct {
		registry        string
		insecure, plain bool
	}{{"10.9.9.9:5000", false, false}, {"10.9.9.9:5000", true, true}, {"127.0.0.1:5000", false, true}, {"localhost:5000", false, true}} {
		server := new(impostor)
		remote.DefaultTransport = server
		_, err := Pull(t.Context(), must(store.Open(t.TempDir())), c.registry+"/team/builder", c.insecure)
		if plain := server.asked.Load() > 0; err == nil || plain != c.plain || !plain && !strings.Contains(err.Error(), "--insecure") {
			t.Errorf("%+v: plain HTTP was spoken: %v; the error is %v", c, plain, err)
		}
	}
}
