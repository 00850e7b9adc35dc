package chip

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"rookery/internal/control/chip/config"
	"rookery/internal/replication/instance"
	"rookery/internal/replication/members"
	"rookery/internal/replication/replica"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
	"rookery/internal/wait"
)

const (
	heartbeatEvery = 500 * time.Millisecond
	// diskEvery is how often the disk is tried, and judgeEvery health judged. Clients of other hosts wait until that says it ails.
	diskEvery, judgeEvery = heartbeatEvery / 2, heartbeatEvery / 4
	// The store may be on another disk, which is tried every storeEvery. That may well be a slower one, so it counts only from
	// diskHangs on: a kernel that wants a file stands still with it.
	storeEvery, diskHangs = time.Second, 5 * time.Second
	// secondLook is the gap between heartbeats after a slow answer. It is for all hosts while a complaint is brewing, since theirs are too.
	secondLook = heartbeatEvery / 5
	// heartbeatPatience is how long a host has to answer before its connection is made anew.
	heartbeatPatience = 3 * time.Second
	// quiet is the silence after which a host is not counted on, though it is far from lost.
	quiet = 2 * time.Second
)

// A heartbeat is what a controller says of its host.
type heartbeat struct {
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
	Shortages []shortage `json:",omitempty"`
}

// A hearing counts the heartbeats that have come from one process.
type hearing struct {
	Process    string
	Heartbeats int
}

// peer is what a controller knows of another host.
type peer struct {
	heartbeat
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

func (p peer) silence() time.Duration { return time.Duration(p.missed) * heartbeatEvery }

func (p peer) isHeard() bool { return p.silence() <= quiet }

func (s *controller) peer(host int) (p peer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if known := s.peers[host]; known != nil {
		p = *known
	}
	if host == s.chip.Here {
		p.heartbeat = s.own
	}
	return p
}

func (s *controller) update(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
}

// heartbeat is for one who knows so many decrees, and wants to know how some hosts are heard.
func (s *controller) heartbeat(known int, of ...int) heartbeat {
	p, r := s.peer(s.chip.Here).heartbeat, s.chip.Membership()
	p.Process, p.Known, p.Hears, p.Memo = s.process, r.Len(), map[int]hearing{}, replica.MemoName(s.chip.owner.Memo.Load())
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

// fullHeartbeat tells how all hosts are heard. Whoever asks may soon ask again, to see which of them still are.
func (s *controller) fullHeartbeat(known int) heartbeat {
	var hosts []int
	s.update(func() {
		hosts = slices.Collect(maps.Keys(s.peers))
		s.watchAll()
	})
	return s.heartbeat(known, hosts...)
}

// answerHeartbeats answers each number with a heartbeat.
func (s *controller) answerHeartbeats(conn net.Conn, caller int) {
	in, out := json.NewDecoder(conn), json.NewEncoder(conn)
	for known := s.chip.Membership().Len(); out.Encode(s.heartbeat(known, caller)) == nil && in.Decode(&known) == nil; {
		s.update(func() {
			if p := s.peers[caller]; p != nil {
				p.asked++
			}
		})
	}
}

// feelAll beats the time, and has every host felt from when it gets a place.
func (s *controller) feelAll(ctx context.Context) {
	for number, ok := 0, true; ok; number, ok = number+1, wait.Sleep(ctx, heartbeatEvery) {
		r := s.chip.Membership()
		s.update(func() {
			for host := len(s.peers); host < r.Hosts(); host++ {
				if s.peers[host] = (&peer{turn: make(chan struct{}, 1)}); host != s.chip.Here {
					go s.feel(ctx, host, s.peers[host])
				}
			}
			s.beat(r, number)
		})
	}
}

// feel also calls a host that has been removed, though seldom: if this one is far behind, that may be the only one it knows of.
func (s *controller) feel(ctx context.Context, host int, p *peer) {
	const seldom = 10 * time.Second
	for ctx.Err() == nil {
		address := s.chip.AddressOf(host)
		err := s.chip.peers().call(ctx, host, rpc{Verb: keepFeeling, From: s.chip.Here}, func(conn net.Conn) error {
			s.update(func() { p.estranged = false })
			in, out := json.NewDecoder(conn), json.NewEncoder(conn)
			_ = conn.SetDeadline(time.Now().Add(heartbeatPatience)) // it fails only if the read will
			for soon, ok := false, in.Decode(new(heartbeat)) == nil; ok && s.chip.AddressOf(host) == address; ok = s.awaitTurn(ctx, p, soon) {
				var told heartbeat
				asked := time.Now()
				s.update(func() { p.reach.Ask(asked) })
				_ = conn.SetDeadline(asked.Add(heartbeatPatience))
				if out.Encode(s.chip.Membership().Len()) != nil || in.Decode(&told) != nil || !told.History.Agrees(s.chip.Membership().History()) {
					break
				}
				s.update(func() {
					if told.Ailment != p.Ailment || !maps.Equal(told.Complaints, p.Complaints) {
						s.announceSoon()
					}
					if p.heartbeat, p.missed, p.resting = told, 0, true; told.Uneasy {
						s.watchAll()
					}
					if told.Process != p.heard.Process {
						p.heard = hearing{Process: told.Process}
					}
					p.heard.Heartbeats++
					if mine := told.Hears[s.chip.Here]; mine.Process != p.rival.Process {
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
		for waited := time.Duration(0); wait.Sleep(ctx, heartbeatEvery) && waited < seldom && !s.chip.Membership().Concerns(host); {
			waited += heartbeatEvery
		}
	}
}

// isReplaced reports whether most of the other members go on hearing another process in this host's place. That cannot be an
// earlier one in this folder, which has ended. The two would take each other's seats without end.
func (s *controller) isReplaced() bool {
	const heartbeats = 3 // more than can have been on their way
	others, count := s.chip.Others(s.chip.Here), 0
	for _, host := range others {
		p := s.peer(host)
		if now := p.Hears[s.chip.Here]; p.isHeard() && now.Process != s.process && now.Heartbeats >= p.rival.Heartbeats+heartbeats {
			count++
		}
	}
	return 2*count > len(others)
}

// examine keeps the host's vitals up to date, and its verdicts on them and on the other hosts' networks.
func (s *controller) examine(ctx context.Context) {
	var disk, store, processor probe
	var health members.Health
	var pacer members.Pacer
	var room, unqueued, pace atomic.Int64
	room.Store(instance.Room(s.chip.Instances()))
	reserve := instance.Reserve(s.chip.Instances())
	device := instance.Device(s.chip.Instances())
	s.update(func() { s.own.Device, s.own.Vitals.Reserve = device, reserve })
	go disk.repeat(ctx, diskEvery, func() error {
		room.Store(instance.Room(s.chip.Instances()))
		return instance.ProbeDisk(s.chip.Instances())
	})
	go store.repeat(ctx, storeEvery, s.chip.Store.Probe) // its failures are for keepStocked to find
	var busy atomic.Bool
	go s.chip.watchLoad(ctx, &busy)
	processor.mayRest = func() bool { return !busy.Load() && processor.reading() < 2*time.Duration(pace.Load()) && !s.watches() }
	go processor.repeat(ctx, heartbeatEvery, func() error {
		took := timeOutsideRunQueue(compute)
		unqueued.Store(int64(took))
		pace.Store(int64(pacer.Add(took)))
		return nil
	})
	for was := ""; wait.Sleep(ctx, judgeEvery); {
		var others []members.Vitals
		for _, host := range s.chip.Others(s.chip.Here) {
			if p := s.peer(host); p.isHeard() && p.Vitals.Processor > 0 {
				others = append(others, p.Vitals)
			}
		}
		usual, complaints := s.judgeNetworks()
		own := members.Vitals{Disk: disk.reading(), Processor: processor.reading(), Unqueued: time.Duration(unqueued.Load()),
			Network: usual, Room: room.Load(), Reserve: reserve, Cores: runtime.GOMAXPROCS(0), Pace: time.Duration(pace.Load())}
		if busy.Load() {
			own.Backlog = max(0, own.Processor-own.Unqueued)
		}
		if took := store.reading(); took >= diskHangs {
			own.Disk = max(own.Disk, took)
		}
		s.update(func() { own.Full, own.Broken = diskTrouble(cmp.Or(disk.lastError(), s.cannotKeep)) })
		health.Judge(time.Now(), own, others)
		s.update(func() {
			if health.Ailment != s.own.Ailment || !maps.Equal(complaints, s.own.Complaints) {
				s.announceSoon()
			}
			s.own.Vitals, s.own.Ailment, s.own.Complaints = own, health.Ailment, complaints
		})
		ailment := s.ailmentOf(s.chip.Here)
		if ailment == "" && was != "" {
			s.say("this host is well again, and takes its kernels back")
		} else if ailment != "" && was == "" {
			s.say("this host gives up its kernels: " + ailment)
		}
		was = ailment
	}
}

// diskTrouble reads the error of a write. A lack of descriptors or memory says nothing of the disk.
func diskTrouble(err error) (full bool, broken string) {
	if err == nil || hostfile.IsFull(err) || errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM) {
		return hostfile.IsFull(err), ""
	}
	broken, _, _ = strings.Cut(err.Error(), "\n")
	return false, broken
}

// judgeNetworks returns the median round trip to the other members, and the complaints of those to which it is far longer.
func (s *controller) judgeNetworks() (usual time.Duration, complaints map[int]string) {
	others, now := s.chip.Others(s.chip.Here), time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	others = slices.DeleteFunc(others, func(host int) bool { return s.peers[host] == nil || s.peers[host].reach.Trip(now) == 0 })
	var trips []time.Duration
	for _, host := range others {
		trips = append(trips, s.peers[host].reach.Trip(now))
	}
	usual, complaints = members.Median(trips), map[int]string{}
	for _, host := range others {
		reach := &s.peers[host].reach
		if complaint := reach.Judge(now, max(usual, s.peers[host].Vitals.Backlog)); complaint != "" {
			complaints[host] = complaint
		} else if reach.IsSuspect() {
			s.alertUntil = now.Add(2 * heartbeatEvery)
		}
	}
	return usual, complaints
}

// ailmentOf says why a member should run no kernels, if so: by its own word, or by that of the others that are heard.
func (s *controller) ailmentOf(host int) string {
	hosts := s.chip.Layout().Members()
	heartbeats := make([]*heartbeat, slices.Max(hosts)+1)
	for _, other := range hosts {
		if p := s.peer(other); p.isHeard() {
			heartbeats[other] = &p.heartbeat
		}
	}
	return cmp.Or(s.peer(host).Ailment, consensusOn(host, heartbeats))
}

// consensusOn takes the heartbeats by host, with nil for those that have no say.
func consensusOn(host int, heartbeats []*heartbeat) string {
	var complaints []string
	for other, p := range heartbeats {
		if p != nil && other != host {
			complaints = append(complaints, p.Complaints[host])
		}
	}
	return members.Consensus(complaints)
}
