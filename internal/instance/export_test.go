package instance

import "crypto/tls"

// Abandon closes an attachment's sockets, as the death of its process would.
func Abandon(a *Attachment) { a.cancel() }

// Credulous shows a key, and accepts any.
func Credulous(key []byte) *tls.Config {
	config, _ := tlsConfig(key)
	config = config.Clone()
	config.VerifyConnection = nil
	return config
}
