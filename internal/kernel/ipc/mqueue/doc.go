// Package mqueue is POSIX message queues.
//
// A queue is homed where its name hashes to, and so is every open of it. Nothing is copied or granted: each call is one
// request to that home. A queue belongs to the chip, and outlives the job that made it.
package mqueue
