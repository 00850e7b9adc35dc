package controller

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"syscall"
	"time"

	"rookery/internal/replication/members"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
	"rookery/internal/wait"
)

// judgeEvery is how often health is judged. Clients of other hosts wait until that says that a host ails.
const judgeEvery = HeartbeatEvery / 4

// examine keeps the host's vitals up to date, and its verdicts on them and on the other hosts' networks.
func (s *Controller) examine(ctx context.Context) {
	var health members.Health
	meter := s.processes.Measure(ctx, s.watches)
	first, _ := meter.Read()
	s.update(func() { s.own.Device, s.own.Vitals.Reserve = meter.Device(), first.Reserve })
	for was := ""; wait.Sleep(ctx, judgeEvery); {
		var others []members.Vitals
		for _, host := range s.others() {
			if p := s.peer(host); p.isHeard() && p.Vitals.Processor > 0 {
				others = append(others, p.Vitals)
			}
		}
		usual, complaints := s.judgeNetworks()
		own, failure := meter.Read()
		own.Network = usual
		s.update(func() { own.Full, own.Broken = diskTrouble(cmp.Or(failure, s.cannotKeep)) })
		health.Judge(time.Now(), own, others)
		s.update(func() {
			if health.Ailment != s.own.Ailment || !maps.Equal(complaints, s.own.Complaints) {
				s.announceSoon()
			}
			s.own.Vitals, s.own.Ailment, s.own.Complaints = own, health.Ailment, complaints
		})
		ailment := s.ailmentOf(s.here)
		if ailment == "" && was != "" {
			s.say("this host is well again, and takes its kernels back")
		} else if ailment != "" && was == "" {
			s.say("this host gives up its kernels: " + ailment)
		}
		was = ailment
	}
}

// NoteStock says whether the host is stocked, with which trees and in which store, and why that cannot take the jobs' files, if so.
func (s *Controller) NoteStock(stocked bool, trees image.Hash, store string, cannotKeep error) {
	s.update(func() { s.own.Stocked, s.own.Trees, s.own.Store, s.cannotKeep = stocked, trees, store, cannotKeep })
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
func (s *Controller) judgeNetworks() (usual time.Duration, complaints map[int]string) {
	others, now := s.others(), time.Now()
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
			s.alertUntil = now.Add(2 * HeartbeatEvery)
		}
	}
	return usual, complaints
}

// ailmentOf says why a member should run no kernels, if so: by its own word, or by that of the others that are heard.
func (s *Controller) ailmentOf(host int) string {
	hosts := s.layout().Members()
	heartbeats := make([]*Heartbeat, slices.Max(hosts)+1)
	for _, other := range hosts {
		if p := s.peer(other); p.isHeard() {
			heartbeats[other] = &p.Heartbeat
		}
	}
	return cmp.Or(s.peer(host).Ailment, ConsensusOn(host, heartbeats))
}

// ConsensusOn takes the heartbeats by host, with nil for those that have no say.
func ConsensusOn(host int, heartbeats []*Heartbeat) string {
	var complaints []string
	for other, p := range heartbeats {
		if p != nil && other != host {
			complaints = append(complaints, p.Complaints[host])
		}
	}
	return members.Consensus(complaints)
}

// Vitals are this host's latest.
func (s *Controller) Vitals() members.Vitals { return s.peer(s.here).Vitals }
