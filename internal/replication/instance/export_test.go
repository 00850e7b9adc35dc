package instance

import (
	"crypto/tls"
	"time"
)

// Abandon closes an attachment's sockets, as the death of its process would.
func Abandon(a *Attachment) { a.cancel() }

// Credulous shows a key, and accepts any.
func Credulous(key []byte) *tls.Config {
	config, _ := TLSConfig(key)
	config = config.Clone()
	config.VerifyConnection = nil
	return config
}

// MonotonicAhead is how far a host's monotonic time is ahead of this machine's clock.
func MonotonicAhead(c Chip) time.Duration {
	ahead, _ := c.steady()
	return time.Until(time.Unix(0, ahead+uptime()))
}

const NextWayAfter = nextWayAfter

const MostInLobby, CallTime = mostInLobby, callTime
