package oci

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/netip"

	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/remote/transport"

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

func locate(ctx context.Context, ref name.Reference, way http.RoundTripper) (c container, _ error) {
	found, err := remote.Get(ref, remote.WithContext(ctx), remote.WithTransport(way), remote.WithAuthFromKeychain(authn.DefaultKeychain), remote.WithPlatform(platform))
	if err != nil {
		return c, err
	}
	if found.MediaType.IsIndex() {
		if err := checkPlatforms(found); err != nil {
			return c, err
		}
	}
	img, err := found.Image()
	if err != nil {
		return c, err
	}
	if c.config, err = img.ConfigFile(); err != nil {
		return c, err
	}
	layers, err := img.Layers()
	for _, layer := range layers {
		c.layers = append(c.layers, layer.Compressed)
	}
	return c, err
}

// checkPlatforms says what an index has, if that is not what is wanted.
func checkPlatforms(found *remote.Descriptor) error {
	index, err := v1.ParseIndexManifest(bytes.NewReader(found.Manifest))
	if err != nil {
		return err
	}
	var others []string
	for _, d := range index.Manifests {
		if d.Platform == nil || d.Platform.Satisfies(platform) {
			return nil
		}
		others = append(others, d.Platform.String())
	}
	return wrongPlatform(others...)
}
