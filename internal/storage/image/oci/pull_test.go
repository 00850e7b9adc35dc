package oci

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/go-containerregistry/pkg/compression"
	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/registry"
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

// A network answers for every host, with one registry that is behind a function. No socket is opened.
type network struct {
	registry http.Handler
	// before reports whether it has answered.
	before func(http.ResponseWriter, *http.Request) bool
}

func (n *network) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, served := httptest.NewRecorder(), r.Clone(r.Context())
	if served.Body == nil {
		served.Body = http.NoBody
	}
	if n.before == nil || !n.before(answer, served) {
		n.registry.ServeHTTP(answer, served)
	}
	response := answer.Result()
	response.Request = r
	return response, nil
}

func TestPullsFromAwkwardRegistries(t *testing.T) {
	defer func(real http.RoundTripper) { remote.DefaultTransport = real }(remote.DefaultTransport)
	const reference = "registry.test/team/builder:1"
	home := t.TempDir()
	for _, variable := range []string{"HOME", "XDG_RUNTIME_DIR", "XDG_CONFIG_HOME", "DOCKER_CONFIG"} {
		t.Setenv(variable, home)
	}
	must(0, os.Mkdir(home+"/containers", 0o755))
	must(0, os.WriteFile(home+"/config.json", []byte("{}"), 0o600))
	must(0, os.WriteFile(home+"/containers/auth.json", []byte(`{"auths": {"registry.test": {"auth": "YTpi"}}}`), 0o600)) // a:b

	img, net := build("riscv64", compression.GZip, "file=text"), &network{registry: registry.New(registry.Logger(log.New(io.Discard, "", 0)))}
	remote.DefaultTransport = net
	must(0, remote.Write(must(name.ParseReference(reference)), img, remote.WithTransport(net)))
	isLayer := func(r *http.Request) bool {
		return strings.HasSuffix(r.URL.Path, must(must(img.Layers())[0].Digest()).String())
	}
	storeAt := func(host string) func(http.ResponseWriter, *http.Request) bool {
		return func(w http.ResponseWriter, r *http.Request) bool {
			if !isLayer(r) || r.URL.Host == host {
				return false
			}
			http.Redirect(w, r, "https://"+host+r.URL.Path, http.StatusTemporaryRedirect)
			return true
		}
	}
	listedBeside := func(entry string) func(http.ResponseWriter, *http.Request) bool {
		return func(w http.ResponseWriter, r *http.Request) bool {
			if !strings.HasSuffix(r.URL.Path, "manifests/1") {
				return false
			}
			kind := must(img.MediaType())
			fmt.Fprintf(w, `{"manifests": [{"mediaType": %q, %s}, {"mediaType": %[1]q, "digest": %[3]q}]}`, kind, entry, must(img.Digest()))
			return true
		}
	}
	var busySince time.Time
	for what, c := range map[string]struct {
		before   func(http.ResponseWriter, *http.Request) bool
		insecure bool
		refusal  string
	}{
		"a login of Podman's": {before: func(w http.ResponseWriter, r *http.Request) bool {
			if _, password, _ := r.BasicAuth(); password == "b" {
				return false
			}
			w.Header().Set("WWW-Authenticate", "Basic")
			w.WriteHeader(http.StatusUnauthorized)
			return true
		}},
		"a pause": {before: func(w http.ResponseWriter, r *http.Request) bool {
			if !isLayer(r) {
				return false
			} else if busySince = cmp.Or(busySince, time.Now()); time.Since(busySince) >= time.Minute {
				return false
			}
			w.Header().Set("Retry-After", "60")
			w.WriteHeader(http.StatusTooManyRequests)
			return true
		}},
		"too long a pause": {refusal: "cannot be fetched", before: func(w http.ResponseWriter, r *http.Request) bool {
			if isLayer(r) {
				w.Header().Set("Retry-After", "3600")
				w.WriteHeader(http.StatusTooManyRequests)
			}
			return isLayer(r)
		}},
		"private storage":            {before: storeAt("10.9.9.9:9000"), insecure: true},
		"private storage, by IPv6":   {before: storeAt("[fd12::9]"), insecure: true},
		"private storage, unallowed": {before: storeAt("10.9.9.9:9000"), refusal: "give --insecure"},
		"storage on the link":        {before: storeAt("[fe80::9]"), insecure: true, refusal: "cannot be fetched"},
		"a private token service": {insecure: true, before: func(w http.ResponseWriter, r *http.Request) bool {
			if r.URL.Host == "10.9.9.9" {
				fmt.Fprint(w, `{"token": "t"}`)
			} else if r.Header.Get("Authorization") == "Bearer t" {
				return false
			} else {
				w.Header().Set("WWW-Authenticate", `Bearer realm="https://10.9.9.9/token",service="s"`)
				w.WriteHeader(http.StatusUnauthorized)
			}
			return true
		}},
		"an unknown digest": {before: listedBeside(`"digest": "blake3:00", "platform": {"architecture": "amd64"}`)},
		"an absent variant": {before: listedBeside(`"digest": "sha256:` + strings.Repeat("0", 64) + `", "platform": {"architecture": "riscv64"}`)},
	} {
		synctest.Test(t, func(t *testing.T) {
			net.before = c.before
			_, err := Pull(t.Context(), must(store.Open(t.TempDir())), reference, c.insecure)
			if (err == nil) != (c.refusal == "") || !strings.Contains(fmt.Sprint(err), c.refusal) {
				t.Errorf("%s: %v", what, err)
			}
		})
	}
}
