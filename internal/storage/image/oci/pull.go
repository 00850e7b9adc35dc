package oci

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"path"

	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/remote/transport"

	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

// Pull makes an image of one in a registry, with the credentials that Docker or Podman would use. Plain HTTP is
// spoken only to this machine, unless insecure is set.
func Pull(ctx context.Context, s store.Store, reference string, insecure bool) (h image.Hash, err error) {
	var options []name.Option
	var way http.RoundTripper = secure{remote.DefaultTransport}
	if insecure {
		options, way = append(options, name.Insecure), remote.DefaultTransport
	}
	ref, err := name.ParseReference(reference, options...)
	if err != nil {
		return h, fmt.Errorf("%w; write it as for `docker pull`, such as registry.example/team/image:tag", err)
	}
	c, err := locate(ctx, ref, way)
	if err == nil {
		h, err = c.keep(ctx, s)
	}
	if refusal, is := errors.AsType[*transport.Error](err); is && (refusal.StatusCode == http.StatusUnauthorized || refusal.StatusCode == http.StatusForbidden) {
		err = fmt.Errorf("%w; check the name, or run `docker login %s`", err, ref.Context().RegistryStr())
	}
	if err = cmp.Or(context.Cause(ctx), err); err != nil {
		return h, fmt.Errorf("pulling %s: %w", reference, err)
	}
	return h, nil
}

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

func locate(ctx context.Context, ref name.Reference, way http.RoundTripper) (*container, error) {
	puller, err := remote.NewPuller(remote.WithTransport(boundedManifests{way}), remote.WithAuthFromKeychain(authn.DefaultKeychain))
	if err != nil {
		return nil, err
	}
	manifest := func(ref name.Reference) (io.ReadCloser, error) {
		found, err := puller.Get(ctx, ref)
		if _, is := errors.AsType[*http.MaxBytesError](err); is {
			err = fmt.Errorf("reading an index or manifest: %w", hostfile.TooLargeError{Limit: maxManifest})
		}
		if err != nil {
			return nil, err
		}
		return io.NopCloser(bytes.NewReader(found.Manifest)), nil
	}
	top, err := readJSON(manifest(ref))
	if err != nil {
		return nil, err
	}
	return source{
		manifest: func(digest v1.Hash) (io.ReadCloser, error) { return manifest(ref.Context().Digest(digest.String())) },
		blob: func(digest v1.Hash) (io.ReadCloser, error) {
			layer, err := puller.Layer(ctx, ref.Context().Digest(digest.String()))
			if err != nil {
				return nil, err
			}
			return layer.Compressed()
		},
	}.chooseFrom(top)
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
