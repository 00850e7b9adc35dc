package terminal

import (
	"bytes"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
)

// maxLine is the longest line that can be typed, less its end.
const maxLine = 4095

const tabWidth = 8

// mostHeld is how much of the latest echo is kept while output is stopped.
const mostHeld = 4096

func (tty *terminal) local(flags uint32) bool    { return tty.modes.Local&flags == flags }
func (tty *terminal) incoming(flags uint32) bool { return tty.modes.Input&flags == flags }
func (tty *terminal) outgoing(flags uint32) bool { return tty.modes.Output&flags == flags }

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
	if tty.incoming(abi.IUCLC) && tty.local(abi.IEXTEN) && unicode.IsUpper(rune(key)) { // Linux takes the bytes for Latin-1
		key += 'a' - 'A'
	}
	if tty.stopped && tty.incoming(abi.IXON|abi.IXANY) {
		tty.setStopped(n, false) // unless this is the key that stops it
	}
	signal := tty.signalOf(key)
	switch {
	case tty.literal:
		tty.literal = false
		tty.add(n, key)
	case tty.incoming(abi.IXON) && (tty.is(key, abi.VSTOP) || tty.is(key, abi.VSTART)):
		tty.setStopped(n, !tty.is(key, abi.VSTART))
	case signal != 0:
		if !tty.local(abi.NOFLSH) {
			tty.flushInput(n)
			tty.dropHeld()
			tty.tellMaster(abi.TIOCPKT_FLUSHWRITE, 0)
		}
		tty.setStopped(n, false)
		tty.echo(n, key)
	case key == '\r' && tty.incoming(abi.IGNCR):
	case key == '\r' && tty.incoming(abi.ICRNL) && !tty.local(abi.ICANON):
		tty.input.Put(n, []byte{'\n'})
		tty.echoAsIs(n, "\n") // only a line feed that was typed as such is spelled out
	case key == '\r' && tty.incoming(abi.ICRNL):
		tty.take(n, '\n')
	case key == '\n' && tty.incoming(abi.INLCR):
		tty.take(n, '\r')
	default:
		tty.take(n, key)
	}
	return signal
}

func (tty *terminal) setStopped(n *node.Node, stopped bool) {
	if stopped = stopped || tty.suspended; !stopped && tty.stopped {
		tty.tellMaster(abi.TIOCPKT_START, abi.TIOCPKT_STOP)
	} else if stopped && !tty.stopped {
		tty.tellMaster(abi.TIOCPKT_STOP, abi.TIOCPKT_START)
		tty.stopColumn, tty.stopLineColumn = tty.column, tty.lineColumn
	}
	if tty.stopped = stopped; !stopped && len(tty.held) > 0 {
		tty.output.Put(n, tty.held)
		tty.held = nil
		tty.activity.Arrived()
	}
	tty.activity.Departed()
}

// dropHeld forgets the echo that the screen has not had, and so puts the cursor back.
func (tty *terminal) dropHeld() {
	if tty.stopped {
		tty.held, tty.column, tty.lineColumn = nil, tty.stopColumn, tty.stopLineColumn
	}
}

// take deals with a key that is input, or edits it.
func (tty *terminal) take(n *node.Node, key byte) {
	switch extended := tty.local(abi.IEXTEN); {
	case !tty.local(abi.ICANON):
		tty.input.Put(n, tty.marked(key))
		tty.echo(n, key)
	case tty.is(key, abi.VERASE):
		tty.erase(n)
	case tty.is(key, abi.VKILL):
		tty.kill(n)
	case extended && tty.is(key, abi.VWERASE):
		tty.eraseTo(n, tty.lastWord())
	case extended && tty.is(key, abi.VLNEXT):
		tty.literal = true
		if tty.finishErasing(n); tty.local(abi.ECHOCTL) {
			tty.echoAsIs(n, "^\b")
		}
	case tty.local(abi.IEXTEN|abi.ECHO) && tty.is(key, abi.VREPRINT):
		tty.finishErasing(n)
		tty.echo(n, key)
		tty.echoAsIs(n, "\n")
		tty.echo(n, tty.editing...)
	case key == '\n':
		tty.editing = append(tty.editing, key)
		if tty.echoAsIs(n, "\n"); !tty.local(abi.ECHO) && tty.local(abi.ECHONL) && tty.watched() {
			tty.show(n, []byte{key})
		}
		tty.endLine(n)
	case tty.is(key, abi.VEOF):
		tty.endLine(n)
		tty.lines[len(tty.lines)-1].byEOF = true
	case tty.is(key, abi.VEOL) || extended && tty.is(key, abi.VEOL2):
		tty.editing = append(tty.editing, tty.marked(key)...)
		tty.echo(n, key)
		tty.endLine(n)
	default:
		tty.add(n, key)
	}
}

// marked is a key as it is read. With PARMRK one byte announces an error, and so is doubled.
func (tty *terminal) marked(key byte) []byte {
	if key == 0xff && tty.incoming(abi.PARMRK) {
		return []byte{key, key}
	}
	return []byte{key}
}

func (tty *terminal) add(n *node.Node, key byte) {
	if len(tty.editing) >= maxLine {
		return
	}
	if tty.finishErasing(n); len(tty.editing) == 0 && tty.local(abi.ECHO) {
		tty.lineColumn = tty.column
	}
	tty.editing = append(tty.editing, tty.marked(key)...)
	tty.echo(n, key)
}

// A line is what one read takes in canonical mode. An empty one is the end of the file.
type line struct {
	length int
	// byEOF says that VEOF has ended it. Linux keeps that key as a zero byte, which only canonical mode hides.
	byEOF bool
}

func (tty *terminal) endLine(n *node.Node) {
	tty.input.Put(n, tty.editing)
	tty.lines, tty.editing = append(tty.lines, line{length: len(tty.editing)}), nil
}

// continues reports whether a byte is a later one of its character.
func (tty *terminal) continues(b byte) bool { return tty.incoming(abi.IUTF8) && !utf8.RuneStart(b) }

// characterBefore is where the character starts that ends at a place in the line. It is that place if there is no whole one.
func (tty *terminal) characterBefore(end int) int {
	for start := end - 1; start >= 0; start-- {
		if !tty.continues(tty.editing[start]) {
			return start
		}
	}
	return end
}

// lastWord is where the last run of letters, digits and underscores starts.
func (tty *terminal) lastWord() int {
	for end, inWord := len(tty.editing), false; ; {
		start := tty.characterBefore(end)
		if start == end {
			return end
		}
		first := rune(tty.editing[start])
		wordy := first == '_' || unicode.IsDigit(first) || unicode.IsUpper(first) || unicode.IsLower(first)
		if inWord && !wordy {
			return end
		}
		end, inWord = start, wordy
	}
}

func (tty *terminal) erase(n *node.Node) {
	switch last := tty.characterBefore(len(tty.editing)); {
	case tty.local(abi.ECHOE) || tty.local(abi.ECHOPRT):
		tty.eraseTo(n, last)
	case last < len(tty.editing):
		tty.editing = tty.editing[:last]
		tty.echo(n, tty.modes.Keys[abi.VERASE])
	}
}

func (tty *terminal) kill(n *node.Node) {
	switch {
	case tty.local(abi.ECHO | abi.ECHOE | abi.ECHOK | abi.ECHOKE):
		tty.eraseTo(n, 0)
	case len(tty.editing) > 0:
		tty.editing = nil
		tty.finishErasing(n)
		if tty.echo(n, tty.modes.Keys[abi.VKILL]); tty.local(abi.ECHOK) {
			tty.echoAsIs(n, "\n")
		}
	}
}

// eraseTo shortens the line, on the screen too.
func (tty *terminal) eraseTo(n *node.Node, length int) {
	for len(tty.editing) > length {
		last := tty.characterBefore(len(tty.editing))
		erased := tty.editing[last:]
		if len(erased) == 0 {
			return
		}
		switch tty.editing = tty.editing[:last]; {
		case tty.local(abi.ECHO | abi.ECHOPRT):
			if !tty.erasing {
				tty.erasing = true
				tty.echoAsIs(n, `\`)
			}
			tty.echo(n, erased...)
			tty.column = max(0, tty.column-len(erased[1:])) // Linux takes back a column that it has never counted
		case erased[0] == '\t':
			back := tabWidth - tty.pastTabStop()
			tty.echoMoving(n, strings.Repeat("\b", back), -back)
		default:
			tty.echoAsIs(n, strings.Repeat("\b \b", tty.width(erased[0])))
		}
		if len(tty.editing) == 0 {
			tty.finishErasing(n)
		}
	}
}

func (tty *terminal) finishErasing(n *node.Node) {
	if tty.erasing && tty.local(abi.ECHO) {
		tty.erasing = false
		tty.echoAsIs(n, "/")
	}
}

// pastTabStop is how far the end of the line is from the tab stop before it.
func (tty *terminal) pastTabStop() (columns int) {
	tab := bytes.LastIndexByte(tty.editing, '\t')
	if tab < 0 {
		columns = tty.lineColumn
	}
	for _, key := range tty.editing[tab+1:] {
		columns += tty.width(key)
	}
	return columns % tabWidth
}

func isControl(b byte) bool { return b < ' ' || b == control('?') }

// width is how many columns the echo of a key has taken, unless that is a tab.
func (tty *terminal) width(key byte) int {
	switch {
	case isControl(key) && tty.local(abi.ECHOCTL):
		return len("^C")
	case isControl(key) || tty.continues(key):
		return 0
	}
	return 1
}

// echo shows keys.
func (tty *terminal) echo(n *node.Node, keys ...byte) {
	for _, key := range keys {
		switch {
		case tty.local(abi.ECHOCTL) && isControl(key) && key != '\t':
			tty.echoMoving(n, string([]byte{'^', control(key)}), len("^C"))
		case key == 0xff:
			tty.echoMoving(n, "\xff", 1)
		default:
			tty.echoAsIs(n, string([]byte{key}))
		}
	}
}

// echoMoving is for the few echoes by which Linux moves the cursor even without OPOST.
func (tty *terminal) echoMoving(n *node.Node, text string, columns int) {
	if tty.local(abi.ECHO) && tty.watched() {
		tty.put(n, []byte(text))
		tty.column = max(0, tty.column+columns)
	}
}

func (tty *terminal) echoAsIs(n *node.Node, text string) {
	if tty.local(abi.ECHO) && tty.watched() {
		tty.show(n, []byte(text))
	}
}

// watched is false if nobody has been reading the screen. Echoes are then dropped.
func (tty *terminal) watched() bool { return tty.output.Len() < 2*queueSize }

// show adds to the output.
func (tty *terminal) show(n *node.Node, data []byte) {
	if !tty.outgoing(abi.OPOST) {
		tty.put(n, data)
		return
	}
	shown := make([]byte, 0, len(data))
	for _, b := range data {
		shown = tty.appendShown(shown, b)
	}
	tty.put(n, shown)
}

// put adds bytes that are ready for the screen. Only an echo comes while output is stopped.
func (tty *terminal) put(n *node.Node, shown []byte) {
	if !tty.stopped {
		tty.output.Put(n, shown)
		return
	}
	tty.held = append(tty.held, shown...)
	tty.held = tty.held[max(0, len(tty.held)-mostHeld):]
}

// appendShown appends what the screen gets for a byte, and moves the cursor.
func (tty *terminal) appendShown(shown []byte, b byte) []byte {
	switch {
	case b == '\n':
		if tty.outgoing(abi.ONLCR) {
			shown = append(shown, '\r')
		}
		if tty.outgoing(abi.ONLCR) || tty.outgoing(abi.ONLRET) {
			tty.column = 0
		}
		tty.lineColumn = tty.column
	case b == '\r' && tty.outgoing(abi.ONOCR) && tty.column == 0:
		return shown
	case b == '\r':
		if tty.outgoing(abi.OCRNL) {
			b = '\n'
		}
		if b == '\r' || tty.outgoing(abi.ONLRET) {
			tty.column, tty.lineColumn = 0, 0
		}
	case b == '\t':
		spaces := tabWidth - tty.column%tabWidth
		if tty.column += spaces; tty.outgoing(abi.XTABS) {
			return append(shown, strings.Repeat(" ", spaces)...)
		}
	case b == '\b':
		tty.column = max(tty.column-1, 0)
	case !isControl(b) && !tty.continues(b):
		if tty.column++; tty.outgoing(abi.OLCUC) && unicode.IsLower(rune(b)) && (b < utf8.RuneSelf || b >= 'ß') {
			b -= 'a' - 'A'
		}
	}
	return append(shown, b)
}

func (tty *terminal) flushInput(n *node.Node) {
	tty.input.Clear(n)
	tty.lines, tty.editing, tty.erasing = nil, nil, false
	tty.tellMaster(abi.TIOCPKT_FLUSHREAD, 0)
	tty.activity.Departed()
}

// setModes keeps what has been typed across a change to or from canonical mode.
func (tty *terminal) setModes(n *node.Node, modes abi.Termios) {
	if (tty.modes.Local^modes.Local)&abi.ICANON != 0 {
		var typed []byte
		for _, l := range tty.lines {
			if typed = append(typed, tty.input.Take(n, l.length)...); l.byEOF {
				typed = append(typed, 0)
			}
		}
		typed = slices.Concat(typed, tty.input.Take(n, tty.input.Len()), tty.editing)
		tty.lines, tty.editing, tty.literal, tty.erasing = nil, nil, false, false
		if modes.Local&abi.ICANON != 0 && len(typed) > 0 {
			var byEOF bool
			typed, byEOF = bytes.CutSuffix(typed, []byte{0})
			tty.lines = []line{{len(typed), byEOF}}
		}
		tty.input.Put(n, typed)
	}
	if tty.incoming(abi.IXON) && modes.Input&abi.IXON == 0 {
		tty.setStopped(n, false)
	}
	tty.tellOfFlowKeys(modes)
	modes.Control = modes.Control&^abi.PARENB | abi.CS8 | abi.CREAD // there is no line that could be otherwise
	tty.modes = modes
	tty.activity.Changed()
}
