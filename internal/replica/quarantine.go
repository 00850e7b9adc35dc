package replica

// Grace and slack keep a slow chip alive, and whoever is paused at the wrong moments gets them too. So
// they count for nothing where a client could tell.
//
// Invariant: a client's input is proposed only when a majority has answered a roll call that began less
// than a lease before the input arrived. However late that answer is, it will do. So what is sent more than
// a lease into a cut waits for healing, on any host, and all else gets through on any network.

// quarantine holds the inputs of clients that no roll call covers yet, in order of arrival.
type quarantine []arrival

type arrival struct {
	input
	at int64
}

// arrive queues an input for a window.
func (l *leader) arrive(in input) {
	if in.from.IsClient() && (len(l.quarantine) > 0 || !l.n.majority.covers(l.n.now)) {
		l.quarantine = append(l.quarantine, arrival{in, l.n.now})
	} else {
		l.inbox = append(l.inbox, in)
	}
}

func (l *leader) stepQuarantine() {
	for ; len(l.quarantine) > 0; l.quarantine = l.quarantine[1:] {
		first := &l.quarantine[0]
		if !l.n.majority.covers(first.at) {
			l.n.majority.witnesses.ask()
			return
		}
		l.inbox, *first = append(l.inbox, first.input), arrival{}
	}
}
