package snapshot

import (
	"testing"

	"rookery/internal/replication/wire"
	"rookery/internal/replication/wire/wiretest"
)

func FuzzManifest(f *testing.F) {
	wiretest.Fuzz(f, func() []wire.Coded { return []wire.Coded{&manifest{1, []byte("root"), []extent{{1, 2, 3}}}} })
}
