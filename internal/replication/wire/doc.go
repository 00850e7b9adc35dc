// Package wire has what the frames and the files of replication are made of: fields as bytes (coder.go), records with
// checksums (record.go), and the entries of a log with their positions (position.go).
package wire
