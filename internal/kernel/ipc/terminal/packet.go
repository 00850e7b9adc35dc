package terminal

import (
	"rookery/internal/abi"
)

// In packet mode, each read of the master gives either a zero and then output, or one byte that tells what has happened to the slave's queues and flow.
type packetMode struct {
	on     bool
	untold byte
}

// tellMaster adds news, which outdates some other.
func (tty *terminal) tellMaster(news, outdated byte) {
	if p := &tty.packets; p.on {
		p.untold = p.untold&^outdated | news
		tty.activity.Arrived()
	}
}

// tellOfFlowKeys goes before a change of the modes. It tells if ^S and ^Q begin or cease to stop and start the output.
func (tty *terminal) tellOfFlowKeys(next abi.Termios) {
	usual := func(m abi.Termios) bool {
		return m.Input&abi.IXON != 0 && m.Keys[abi.VSTOP] == control('S') && m.Keys[abi.VSTART] == control('Q')
	}
	if was, is := usual(tty.modes), usual(next); is && !was {
		tty.tellMaster(abi.TIOCPKT_DOSTOP, abi.TIOCPKT_NOSTOP)
	} else if was && !is {
		tty.tellMaster(abi.TIOCPKT_NOSTOP, abi.TIOCPKT_DOSTOP)
	}
}
