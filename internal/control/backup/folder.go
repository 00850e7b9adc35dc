package backup

import (
	"errors"

	"rookery/internal/storage/archive"
)

func (c *collector) openFolder(*archive.Folder) (destination, error) {
	return nil, errors.New("this build cannot yet put an imported job's files in its folder")
}
