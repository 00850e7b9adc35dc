package controller

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net"
	"slices"
	"time"

	"rookery/internal/control/chip/config"
	"rookery/internal/replication/members"
	"rookery/internal/replication/replica"
	"rookery/internal/storage/image"
	"rookery/internal/wait"
)

const (
	// HeartbeatEvery is the length of a beat.
	HeartbeatEvery = 500 * time.Millisecond
	// secondLook is the gap between heartbeats after a slow answer. It is for all hosts while a complaint is brewing, since theirs are too.
	secondLook = HeartbeatEvery / 5
	// heartbeatPatience is how long a host has to answer before its connection is made anew.
	heartbeatPatience = 3 * time.Second
	// quiet is the silence after which a host is not counted on, though it is far from lost.
	quiet = 2 * time.Second
)

// A Heartbeat is what a controller says of its host.
type Heartbeat struct {
	// Process names its `rookery host`, and Hears has those that answer it for the other hosts.
	Process string
	Hears   map[int]hearing `json:",omitempty"`
	// Asked counts, by host, the heartbeats that it has been asked for.
	Asked map[int]int `json:",omitempty"`
	// Known counts the decrees that it knows. It lists them for one who asks with fewer.
	Known   int
	Decrees []members.Decree `json:",omitempty"`
	History members.History  `json:",omitempty"`
	Vitals  members.Vitals
	Ailment string `json:",omitempty"`
	// Complaints has, by host, those that it finds slow to answer.
	Complaints map[int]string `json:",omitempty"`
	// Stocked says that it has the image and the jobs' files, and can start instances.
	Stocked bool
	// Trees is the sum of the trees that it had noted when it last looked, and Store the identity of its store.
	Trees image.Hash
	Store string
	// Uneasy says that it finds something amiss: see rota.go.
	Uneasy bool `json:",omitempty"`
	// Marked says that its decrees are known to go on from the present disks: see history.go.
	Marked bool
	// Memory is what it has for the chip.
	Memory config.Bytes
	// Memo is the name of its supervisor's memos.
	Memo replica.MemoName
	// Device names the disk of its state folder, which other hosts may share.
	Device    string
	Shortages []Shortage `json:",omitempty"`
}

// A hearing counts the heartbeats that have come from one process.
type hearing struct {
	Process    string
	Heartbeats int
}

// peer is what a controller knows of another host.
type peer struct {
	Heartbeat
	// Time is counted in this controller's own beats, so that after a pause of its own it does not miss everybody.
	missed, steady int
	behind         int // how long it has known fewer decrees
	reach          members.Reach
	heard          hearing
	asked          int // how many heartbeats it has asked for
	// rival is the first that it told of another process in this host's place.
	rival hearing
	// estranged says that it refused the last call, for decrees that have parted ways.
	estranged bool
	// resting says that it has answered, and is not asked again until turn has a token.
	resting bool
	turn    chan struct{}
}

func (p peer) silence() time.Duration { return time.Duration(p.missed) * HeartbeatEvery }

func (p peer) isHeard() bool { return p.silence() <= quiet }

func (s *Controller) peer(host int) (p peer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if known := s.peers[host]; known != nil {
		p = *known
	}
	if host == s.here {
		p.Heartbeat = s.own
	}
	return p
}

// Heard returns the last heartbeat of a host, which may be this one, and whether that is recent enough to count on.
func (s *Controller) Heard(host int) (last Heartbeat, recent bool) {
	p := s.peer(host)
	return p.Heartbeat, p.isHeard()
}

// HeardMembers lists those whose heartbeats are recent.
func (s *Controller) HeardMembers(layout replica.Layout) []int {
	return slices.DeleteFunc(layout.Members(), func(host int) bool { return !s.peer(host).isHeard() })
}

// others lists the members but for this host.
func (s *Controller) others() []int {
	return slices.DeleteFunc(s.layout().Members(), func(host int) bool { return host == s.here })
}

func (s *Controller) update(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
}

// heartbeat is for one who knows so many decrees, and wants to know how some hosts are heard.
func (s *Controller) heartbeat(known int, of ...int) Heartbeat {
	p, r := s.peer(s.here).Heartbeat, s.disk.Membership()
	p.Process, p.Known, p.Hears, p.Memo = s.process, r.Len(), map[int]hearing{}, s.processes.Memo()
	p.History, p.Asked = r.History(), map[int]int{}
	s.update(func() {
		for _, host := range of {
			if other := s.peers[host]; other != nil {
				p.Hears[host], p.Asked[host] = other.heard, other.asked
			}
		}
	})
	if known < p.Known {
		p.Decrees = r.Decrees()
	}
	return p
}

// FullHeartbeat tells how all hosts are heard. Whoever asks may soon ask again, to see which of them still are.
func (s *Controller) FullHeartbeat(known int) Heartbeat {
	var hosts []int
	s.update(func() {
		hosts = slices.Collect(maps.Keys(s.peers))
		s.watchAll()
	})
	return s.heartbeat(known, hosts...)
}

// AnswerHeartbeats answers each number with a heartbeat.
func (s *Controller) AnswerHeartbeats(conn net.Conn, caller int) {
	in, out := json.NewDecoder(conn), json.NewEncoder(conn)
	for known := s.disk.Membership().Len(); out.Encode(s.heartbeat(known, caller)) == nil && in.Decode(&known) == nil; {
		s.update(func() {
			if p := s.peers[caller]; p != nil {
				p.asked++
			}
		})
	}
}

// feelAll beats the time, and has every host felt from when it gets a place.
func (s *Controller) feelAll(ctx context.Context) {
	for number, ok := 0, true; ok; number, ok = number+1, wait.Sleep(ctx, HeartbeatEvery) {
		r := s.disk.Membership()
		s.update(func() {
			for host := len(s.peers); host < r.Hosts(); host++ {
				if s.peers[host] = (&peer{turn: make(chan struct{}, 1)}); host != s.here {
					go s.feel(ctx, host, s.peers[host])
				}
			}
			s.beat(r, number)
		})
	}
}

// feel also calls a host that has been removed, though seldom: if this one is far behind, that may be the only one it knows of.
func (s *Controller) feel(ctx context.Context, host int, p *peer) {
	const seldom = 10 * time.Second
	for ctx.Err() == nil {
		address := s.net.AddressOf(host)
		err := s.net.Feel(ctx, host, func(conn net.Conn) error {
			s.update(func() { p.estranged = false })
			in, out := json.NewDecoder(conn), json.NewEncoder(conn)
			_ = conn.SetDeadline(time.Now().Add(heartbeatPatience)) // it fails only if the read will
			for soon, ok := false, in.Decode(new(Heartbeat)) == nil; ok && s.net.AddressOf(host) == address; ok = s.awaitTurn(ctx, p, soon) {
				var told Heartbeat
				asked := time.Now()
				s.update(func() { p.reach.Ask(asked) })
				_ = conn.SetDeadline(asked.Add(heartbeatPatience))
				if out.Encode(s.disk.Membership().Len()) != nil || in.Decode(&told) != nil || !told.History.Agrees(s.disk.Membership().History()) {
					break
				}
				s.update(func() {
					if told.Ailment != p.Ailment || !maps.Equal(told.Complaints, p.Complaints) {
						s.announceSoon()
					}
					if p.Heartbeat, p.missed, p.resting = told, 0, true; told.Uneasy {
						s.watchAll()
					}
					if told.Process != p.heard.Process {
						p.heard = hearing{Process: told.Process}
					}
					p.heard.Heartbeats++
					if mine := told.Hears[s.here]; mine.Process != p.rival.Process {
						p.rival = mine
					}
					soon = p.reach.Answered(time.Since(asked)) || time.Now().Before(s.alertUntil)
				})
				if told.Decrees != nil {
					go s.acceptor.Learn(told.Decrees) // if that fails, the next heartbeat has them too
				}
			}
			return nil
		})
		estranged := errors.Is(err, members.ErrOtherHistory)
		if estranged && !s.peer(host).estranged {
			s.say(err.Error())
		}
		s.update(func() { p.estranged = estranged })
		for waited := time.Duration(0); wait.Sleep(ctx, HeartbeatEvery) && waited < seldom && !s.disk.Membership().Concerns(host); {
			waited += HeartbeatEvery
		}
	}
}

// IsReplaced reports whether most of the other members go on hearing another process in this host's place. That cannot be an
// earlier one in this folder, which has ended. The two would take each other's seats without end.
func (s *Controller) IsReplaced() bool {
	const heartbeats = 3 // more than can have been on their way
	others, count := s.others(), 0
	for _, host := range others {
		p := s.peer(host)
		if now := p.Hears[s.here]; p.isHeard() && now.Process != s.process && now.Heartbeats >= p.rival.Heartbeats+heartbeats {
			count++
		}
	}
	return 2*count > len(others)
}
