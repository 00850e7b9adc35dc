package backup

import (
	"testing"

	"rookery/internal/storage/archive"
)

func TestEveryKindOfEditInAnArchiveHasAMeaning(t *testing.T) {
	if len(editKinds) != len(archive.OutputEdit_Kind_name) {
		t.Errorf("%d of %d kinds have one", len(editKinds), len(archive.OutputEdit_Kind_name))
	}
}
