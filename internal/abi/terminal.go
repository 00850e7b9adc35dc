package abi

// Termios is the kernel's struct termios.
type Termios struct {
	Input, Output, Control, Local uint32
	Discipline                    uint8
	Keys                          [19]uint8
}

// Termio is struct termio, an older and narrower Termios.
type Termio struct {
	Input, Output, Control, Local uint16
	Discipline                    uint8
	Keys                          [8]uint8
	_                             uint8
}

// Narrow returns what of t fits in a Termio.
func (t Termios) Narrow() Termio {
	return Termio{
		Input: uint16(t.Input), Output: uint16(t.Output), Control: uint16(t.Control), Local: uint16(t.Local),
		Discipline: t.Discipline, Keys: [8]uint8(t.Keys[:]),
	}
}

// With returns t with all that a Termio has replaced.
func (t Termios) With(narrow Termio) Termios {
	merge := func(wide uint32, low uint16) uint32 { return wide&^0xffff | uint32(low) }
	t.Input, t.Output = merge(t.Input, narrow.Input), merge(t.Output, narrow.Output)
	t.Control, t.Local, t.Discipline = merge(t.Control, narrow.Control), merge(t.Local, narrow.Local), narrow.Discipline
	copy(t.Keys[:], narrow.Keys[:])
	return t
}

// Winsize is struct winsize.
type Winsize struct{ Rows, Columns, Width, Height uint16 }

// Indices of Termios.Keys.
const (
	VINTR = iota
	VQUIT
	VERASE
	VKILL
	VEOF
	VTIME
	VMIN
	VSWTC
	VSTART
	VSTOP
	VSUSP
	VEOL
	VREPRINT
	VDISCARD
	VWERASE
	VLNEXT
	VEOL2
)

// Flags of Termios.Input.
const (
	PARMRK = 0x8
	ISTRIP = 0x20
	INLCR  = 0x40
	IGNCR  = 0x80
	ICRNL  = 0x100
	IUCLC  = 0x200
	IXON   = 0x400
	IXANY  = 0x800
	IUTF8  = 0x4000
)

// Flags of Termios.Output.
const (
	OPOST  = 0x1
	OLCUC  = 0x2
	ONLCR  = 0x4
	OCRNL  = 0x8
	ONOCR  = 0x10
	ONLRET = 0x20
	XTABS  = 0x1800
)

// Flags of Termios.Control.
const (
	B38400 = 0xf
	CS8    = 0x30
	CREAD  = 0x80
	PARENB = 0x100
	CLOCAL = 0x800
)

// Flags of Termios.Local.
const (
	ISIG    = 0x1
	ICANON  = 0x2
	ECHO    = 0x8
	ECHOE   = 0x10
	ECHOK   = 0x20
	ECHONL  = 0x40
	NOFLSH  = 0x80
	TOSTOP  = 0x100
	ECHOCTL = 0x200
	ECHOPRT = 0x400
	ECHOKE  = 0x800
	IEXTEN  = 0x8000
)

// A terminal's ioctls. Those that end in 2 add the two speeds to a Termios.
const (
	TCGETS       = 0x5401
	TCSETS       = 0x5402
	TCSETSW      = 0x5403
	TCSETSF      = 0x5404
	TCGETA       = 0x5405
	TCSETA       = 0x5406
	TCSETAW      = 0x5407
	TCSETAF      = 0x5408
	TCSBRK       = 0x5409
	TCXONC       = 0x540a
	TCFLSH       = 0x540b
	TIOCSCTTY    = 0x540e
	TIOCGPGRP    = 0x540f
	TIOCSPGRP    = 0x5410
	TIOCOUTQ     = 0x5411
	TIOCGWINSZ   = 0x5413
	TIOCSWINSZ   = 0x5414
	TIOCEXCL     = 0x540c
	TIOCNXCL     = 0x540d
	TIOCGSOFTCAR = 0x5419
	TIOCSSOFTCAR = 0x541a
	TIOCPKT      = 0x5420
	TIOCSETD     = 0x5423
	TIOCGETD     = 0x5424
	TIOCSBRK     = 0x5427
	TIOCCBRK     = 0x5428
	TIOCGPKT     = 0x80045438
	TIOCGPTLCK   = 0x80045439
	TIOCGEXCL    = 0x80045440
	TIOCNOTTY    = 0x5422
	TCSBRKP      = 0x5425
	TIOCGSID     = 0x5429
	TIOCGPTPEER  = 0x5441
	TCGETS2      = 0x802c542a
	TCSETS2      = 0x402c542b
	TCSETSW2     = 0x402c542c
	TCSETSF2     = 0x402c542d
	TIOCGPTN     = 0x80045430
	TIOCSPTLCK   = 0x40045431
)

// Arguments of TCFLSH.
const (
	TCIFLUSH = iota
	TCOFLUSH
	TCIOFLUSH
)

// Arguments of TCXONC.
const (
	TCOOFF = iota
	TCOON
	TCIOFF
	TCION
)

// What a master in packet mode is told.
const (
	TIOCPKT_FLUSHREAD = 1 << iota
	TIOCPKT_FLUSHWRITE
	TIOCPKT_STOP
	TIOCPKT_START
	TIOCPKT_NOSTOP
	TIOCPKT_DOSTOP
)
