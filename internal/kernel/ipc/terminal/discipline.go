package terminal

import (
	"bytes"
	"unicode/utf8"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
)

// maxLine is the longest line that can be typed, less its end.
const maxLine = 4095

func (tty *terminal) local(flags uint32) bool    { return tty.modes.Local&flags == flags }
func (tty *terminal) incoming(flags uint32) bool { return tty.modes.Input&flags == flags }

// is reports whether a key has this role. Zero stands for none.
func (tty *terminal) is(key byte, role int) bool { return key != 0 && tty.modes.Keys[role] == key }

func (tty *terminal) signalOf(key byte) abi.Signal {
	switch {
	case !tty.local(abi.ISIG) || tty.literal:
	case tty.is(key, abi.VINTR):
		return abi.SIGINT
	case tty.is(key, abi.VQUIT):
		return abi.SIGQUIT
	case tty.is(key, abi.VSUSP):
		return abi.SIGTSTP
	}
	return 0
}

// press takes in one key, and returns the signal that the foreground is to get, if any.
func (tty *terminal) press(n *node.Node, key byte) abi.Signal {
	if tty.incoming(abi.ISTRIP) {
		key &= 0x7f
	}
	signal := tty.signalOf(key)
	switch {
	case tty.literal:
		tty.literal = false
		tty.add(n, key)
	case tty.incoming(abi.IXON) && (tty.is(key, abi.VSTOP) || tty.is(key, abi.VSTART)):
		tty.setStopped(!tty.is(key, abi.VSTART))
	case signal != 0:
		if !tty.local(abi.NOFLSH) {
			tty.flushInput(n)
		}
		tty.setStopped(false)
		tty.echo(n, key)
	case key == '\r' && tty.incoming(abi.IGNCR):
	case key == '\r' && tty.incoming(abi.ICRNL):
		tty.take(n, '\n')
	case key == '\n' && tty.incoming(abi.INLCR):
		tty.take(n, '\r')
	default:
		tty.take(n, key)
	}
	return signal
}

func (tty *terminal) setStopped(stopped bool) {
	tty.stopped = stopped
	tty.activity.Departed()
}

// take deals with a key that is input, or edits it.
func (tty *terminal) take(n *node.Node, key byte) {
	if tty.stopped && tty.incoming(abi.IXON|abi.IXANY) {
		tty.setStopped(false)
	}
	switch extended := tty.local(abi.IEXTEN); {
	case !tty.local(abi.ICANON):
		tty.input.Put(n, []byte{key})
		tty.echo(n, key)
	case tty.is(key, abi.VERASE):
		tty.eraseTo(n, tty.lastCharacter())
	case tty.is(key, abi.VKILL):
		tty.eraseTo(n, 0)
	case extended && tty.is(key, abi.VWERASE):
		tty.eraseTo(n, bytes.LastIndexAny(bytes.TrimRight(tty.editing, " \t"), " \t")+1)
	case extended && tty.is(key, abi.VLNEXT):
		tty.literal = true
	case extended && tty.is(key, abi.VREPRINT):
		tty.echo(n, key, '\n')
		tty.echo(n, tty.editing...)
	case tty.is(key, abi.VEOF):
		tty.endLine(n)
	case key == '\n' || tty.is(key, abi.VEOL) || extended && tty.is(key, abi.VEOL2):
		tty.editing = append(tty.editing, key)
		tty.echo(n, key)
		tty.endLine(n)
	default:
		tty.add(n, key)
	}
}

func (tty *terminal) add(n *node.Node, key byte) {
	if len(tty.editing) < maxLine {
		tty.editing = append(tty.editing, key)
		tty.echo(n, key)
	}
}

func (tty *terminal) endLine(n *node.Node) {
	tty.input.Put(n, tty.editing)
	tty.lines, tty.editing = append(tty.lines, len(tty.editing)), nil
}

// lastCharacter is where the last character of the line starts.
func (tty *terminal) lastCharacter() int {
	if !tty.incoming(abi.IUTF8) {
		return max(len(tty.editing)-1, 0)
	}
	_, size := utf8.DecodeLastRune(tty.editing)
	return len(tty.editing) - size
}

// eraseTo shortens the line, on the screen too. A tab is taken to be one column wide.
func (tty *terminal) eraseTo(n *node.Node, length int) {
	for len(tty.editing) > length {
		last := tty.lastCharacter()
		if tty.local(abi.ECHO|abi.ECHOE) && tty.output.Len() < 2*queueSize {
			tty.show(n, bytes.Repeat([]byte("\b \b"), len(tty.spell(tty.editing[last]))))
		}
		tty.editing = tty.editing[:last]
	}
}

// spell is how a key is echoed.
func (tty *terminal) spell(key byte) []byte {
	if tty.local(abi.ECHOCTL) && (key < ' ' && key != '\t' && key != '\n' || key == control('?')) {
		return []byte{'^', control(key)}
	}
	return []byte{key}
}

// echo shows keys, unless nobody has been reading the screen.
func (tty *terminal) echo(n *node.Node, keys ...byte) {
	for _, key := range keys {
		if (tty.local(abi.ECHO) || key == '\n' && tty.local(abi.ICANON|abi.ECHONL)) && tty.output.Len() < 2*queueSize {
			tty.show(n, tty.spell(key))
		}
	}
}

// show adds to the output.
func (tty *terminal) show(n *node.Node, data []byte) {
	modes := tty.modes.Output
	if modes&abi.OPOST == 0 {
		tty.output.Put(n, data)
		return
	}
	shown := make([]byte, 0, len(data))
	for _, b := range data {
		switch {
		case b == '\n' && modes&abi.ONLCR != 0:
			shown = append(shown, '\r')
		case b == '\r' && modes&abi.OCRNL != 0:
			b = '\n'
		}
		shown = append(shown, b)
	}
	tty.output.Put(n, shown)
}

func (tty *terminal) flushInput(n *node.Node) {
	tty.input.Clear(n)
	tty.lines, tty.editing = nil, nil
	tty.activity.Departed()
}

// setModes keeps what has been typed across a change to or from canonical mode.
func (tty *terminal) setModes(n *node.Node, modes abi.Termios) {
	if (tty.modes.Local^modes.Local)&abi.ICANON != 0 {
		tty.input.Put(n, tty.editing)
		tty.lines, tty.editing, tty.literal = nil, nil, false
		if modes.Local&abi.ICANON != 0 && tty.input.Len() > 0 {
			tty.lines = []int{tty.input.Len()}
		}
	}
	if tty.incoming(abi.IXON) && modes.Input&abi.IXON == 0 {
		tty.stopped = false
	}
	tty.modes = modes
	tty.activity.Changed()
}
