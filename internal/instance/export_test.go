package instance

// Abandon closes an attachment's sockets, as the death of its process would.
func Abandon(a *Attachment) { a.cancel() }
