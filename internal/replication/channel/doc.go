// Package channel delivers messages once and in order, between ends that may move to another instance or be replayed.
// It numbers, queues and acknowledges them (channel.go), and notices a replay that makes other ones (digest.go).
// It does no I/O: an End takes and gives batches, which package replica carries.
package channel
