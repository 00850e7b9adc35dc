package instance

import (
	"os"
	"time"
)

// RehearseVariable, in the environment, has a duration such as 100ms. A busy kernel is then saved that often, and each checkpoint
// is loaded and its log replayed, so a kernel that would diverge at some take-over halts at once. It is for tests, since all work is
// done twice, and the instance answers nobody meanwhile. See journal/rehearsals.md.
const RehearseVariable = "ROOKERY_REHEARSE"

func rehearsal() time.Duration {
	every, _ := time.ParseDuration(os.Getenv(RehearseVariable)) // 0 if it is not set
	return every
}
