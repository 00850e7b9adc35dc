package oci

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"strings"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/remote/transport"

	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

// Pull makes an image of one in a registry, with the credentials that Docker or Podman would use. Plain HTTP is
// spoken only to this machine, and the registry may name no other private address, unless insecure is set.
func Pull(ctx context.Context, s store.Store, reference string, insecure bool) (h image.Hash, err error) {
	var options []name.Option
	var way http.RoundTripper = secure{remote.DefaultTransport}
	if insecure {
		options, way = append(options, name.Insecure), nearby{remote.DefaultTransport}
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
	} else if err != nil && !insecure && strings.Contains(err.Error(), "link-local") { // the library's error has no type
		err = fmt.Errorf("%w; if the registry's storage or token service is on your private network, give --insecure", err)
	}
	if err = cmp.Or(context.Cause(ctx), err); err != nil {
		return h, fmt.Errorf("pulling %s: %w", reference, err)
	}
	return h, nil
}

func locate(ctx context.Context, ref name.Reference, way http.RoundTripper) (*container, error) {
	puller, err := remote.NewPuller(remote.WithTransport(boundedManifests{&patient{RoundTripper: way}}), remote.WithAuthFromKeychain(logins()))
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
		manifest: func(digest v1.Hash) (io.ReadCloser, error) {
			found, err := manifest(ref.Context().Digest(digest.String()))
			if refusal, is := errors.AsType[*transport.Error](err); is && refusal.StatusCode == http.StatusNotFound {
				err = fmt.Errorf("%w: %w", fs.ErrNotExist, err) // a mirror may hold only some of an index
			}
			return found, err
		},
		blob: func(digest v1.Hash) (io.ReadCloser, error) {
			layer, err := puller.Layer(ctx, ref.Context().Digest(digest.String()))
			if err != nil {
				return nil, err
			}
			return layer.Compressed()
		},
	}.chooseFrom(top)
}
