package oci

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"path"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/google/go-containerregistry/pkg/v1/remote/transport"

	"rookery/internal/progress"
)

// What each request of a pull passes through.

// secure refuses plain HTTP to any other machine. The library would fall back to that at a private address, and a redirect
// or the address of a token may name it too. Each request passes here.
type secure struct{ http.RoundTripper }

func (s secure) RoundTrip(r *http.Request) (*http.Response, error) {
	host := r.URL.Hostname()
	if address, _ := netip.ParseAddr(host); r.URL.Scheme == "https" || host == "localhost" || address.IsLoopback() {
		return s.RoundTripper.RoundTrip(r)
	}
	if r.Body != nil {
		r.Body.Close()
	}
	return nil, fmt.Errorf("plain HTTP to %s would show your password to the network, and anyone there could supply the image: give --insecure to allow it", r.URL.Host)
}

// nearby is for --insecure. It lets a registry keep its blobs or its token service at a private or a loopback address. The library
// refuses those, so it is told a name that stands for the address. A cloud's service of metadata is refused all the same.
type nearby struct{ http.RoundTripper }

const standIn = ".address.invalid"

var realm = regexp.MustCompile(`(?i)(realm=")([^"]*)`)

func (n nearby) RoundTrip(r *http.Request) (*http.Response, error) {
	real := r
	if digits, stands := strings.CutSuffix(r.URL.Hostname(), standIn); stands {
		bytes, _ := hex.DecodeString(digits)
		if address, _ := netip.AddrFromSlice(bytes); isNearby(address) {
			real = r.Clone(r.Context())
			real.URL.Host, real.Host = strings.TrimSuffix(net.JoinHostPort(address.String(), r.URL.Port()), ":"), ""
		}
	}
	response, err := n.RoundTripper.RoundTrip(real)
	if err != nil {
		return nil, err
	}
	if to := response.Header.Get("Location"); to != "" {
		response.Header.Set("Location", disguise(to, r.URL.Host))
	}
	challenges := response.Header.Values("WWW-Authenticate")
	for i, challenge := range challenges {
		if at := realm.FindStringSubmatchIndex(challenge); at != nil {
			challenges[i] = challenge[:at[4]] + disguise(challenge[at[4]:at[5]], r.URL.Host) + challenge[at[5]:]
		}
	}
	return response, nil
}

func isNearby(address netip.Addr) bool {
	return (address.IsPrivate() || address.IsLoopback()) && !netip.MustParsePrefix("fd00:ec2::/32").Contains(address)
}

// disguise changes a link that leads from a host to a nearby one.
func disguise(link, from string) string {
	to, err := url.Parse(link)
	if err != nil || to.Host == from {
		return link
	}
	if address, _ := netip.ParseAddr(to.Hostname()); isNearby(address) && address.Zone() == "" {
		to.Host = strings.TrimSuffix(hex.EncodeToString(address.AsSlice())+standIn+":"+to.Port(), ":")
		return to.String()
	}
	return link
}

// patient waits for as long as a busy registry asks, up to mostPatience for the whole pull.
type patient struct {
	http.RoundTripper
	waited atomic.Int64
}

const mostPatience = 10 * time.Minute

func (p *patient) RoundTrip(r *http.Request) (*http.Response, error) {
	for {
		response, err := p.RoundTripper.RoundTrip(r)
		if err != nil {
			return nil, err
		}
		pause := retryAfter(response)
		if pause <= 0 || r.Method != http.MethodGet || time.Duration(p.waited.Add(int64(pause))) > mostPatience {
			response.Body = connection{response.Body}
			return response, nil
		}
		response.Body.Close()
		progress.Say("%s is busy, and asks for a pause of %v", r.URL.Host, pause.Round(time.Second))
		select {
		case <-time.After(pause):
		case <-r.Context().Done():
			return nil, r.Context().Err()
		}
	}
}

// retryAfter returns 0 unless the server is busy and has said for how long.
func retryAfter(r *http.Response) time.Duration {
	if r.StatusCode != http.StatusTooManyRequests && r.StatusCode != http.StatusServiceUnavailable {
		return 0
	}
	text := r.Header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(text, 10, 24); err == nil {
		return time.Duration(seconds) * time.Second
	} else if date, err := http.ParseTime(text); err == nil && time.Until(date) > 0 {
		return min(max(time.Until(date), time.Second), 2*mostPatience)
	}
	return 0
}

// A connection is the body of a response, whose errors are no fault of what it carries.
type connection struct{ io.ReadCloser }

var errConnection = errors.New("the connection has failed")

func (c connection) Read(b []byte) (int, error) {
	n, err := c.ReadCloser.Read(b)
	if err != nil && err != io.EOF {
		err = fmt.Errorf("%w: %w", errConnection, err)
	}
	return n, err
}

// blame returns one text if an error is the registry's or the network's, and otherwise another.
func blame(err error, ofTheWay, ofTheImage string) string {
	_, refused := errors.AsType[*transport.Error](err)
	if _, failed := errors.AsType[*url.Error](err); refused || failed || errors.Is(err, errConnection) {
		return ofTheWay
	}
	return ofTheImage
}

// boundedManifests stops the library from reading more of a manifest than an import would.
type boundedManifests struct{ http.RoundTripper }

func (b boundedManifests) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := b.RoundTripper.RoundTrip(r)
	if err == nil && path.Base(path.Dir(r.URL.Path)) == "manifests" {
		response.Body = http.MaxBytesReader(nil, response.Body, maxManifest)
	}
	return response, err
}
