package chip

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"rookery/internal/control/controller"

	"rookery/internal/control/chip/statedir"
	"rookery/internal/release"
	"rookery/internal/replication/hostnet"
	"rookery/internal/storage/hostfile"
	"rookery/internal/wait"
)

// HostProcess answers the RPCs of other hosts.
type rpcServer struct {
	chip       atomic.Pointer[Chip]                  // is replaced when the chip is founded
	controller atomic.Pointer[controller.Controller] // is set then, on a chip that can change its hosts
	// sought is the identity of the chip that the host has found, while it is not yet enrolled in that.
	sought  atomic.Pointer[string]
	process string
	// succession is the last that the folder had recorded when this server began.
	succession Succession
	passes     passes
	presence   presence
	busy       sync.RWMutex // read-locked by an RPC that must be answered before the host ends
}

// Chip implements hostnet.RPCServer.
func (o *rpcServer) Chip() hostnet.Chip { return o.chip.Load().Instances() }

func (o *rpcServer) greeting() greeting {
	c := o.chip.Load()
	booted := c.Booted
	if c.Founders == nil {
		booted = c.Instances().Clock().UnixNano()
	}
	return greeting{
		Process: o.process, Here: c.Here, Description: c.Description, Founders: c.Founders, ImageName: c.ImageName, Image: c.Image,
		Decrees: c.Membership().Decrees(), HostMemory: c.HostMemory, Booted: booted, Filed: c.Filed, Moves: c.Instances().Moves, Mixed: c.MayBeMixed(),
		JobBase: c.JobBase, Succession: o.succession, Unfilled: c.IsUnfilled(), Weights: c.Weights, Cores: c.HostCores, FounderCores: c.FounderCores,
		Archive: c.archive, Filler: c.filler, Down: c.processes().IsDown(), Record: c.readRecord(),
		HasTurn: statedir.TurnLock.IsHeld(c.State), GivesUp: statedir.GiveUpLock.IsHeld(c.State), Drained: statedir.DrainerLock.IsHeld(c.State),
	}
}

// isFor reports whether the host is in a chip, or is waiting to be taken into it.
func (o *rpcServer) isFor(identity string) bool {
	if c := o.chip.Load(); c.Founders != nil {
		return identity == c.Instances().Identity
	}
	sought := o.sought.Load()
	return sought != nil && identity == *sought
}

// Answer implements hostnet.RPCServer.
func (o *rpcServer) Answer(ctx context.Context, conn net.Conn) { o.answer(ctx, conn, nil) }

// answer is given no pass for the administrator.
func (o *rpcServer) answer(ctx context.Context, conn net.Conn, user *hostnet.Pass) {
	var e rpc
	var answer outcome
	decoder := json.NewDecoder(conn)
	err := decoder.Decode(&e)
	if err == nil {
		err = e.check()
	}
	if err == nil && user != nil && e.Verb != greet && e.Verb != enter {
		if doubt := user.Confirm(); doubt != nil && e.Verb == send { // which has no outcome
			return
		} else if doubt != nil {
			err = unreachableError{doubt}
		}
	}
	if e.Verb == down || e.Verb == giveUp {
		o.busy.RLock()
		defer o.busy.RUnlock()
	}
	switch c, s := o.chip.Load(), o.controller.Load(); {
	case err != nil:
	case user != nil && !slices.Contains(forUsers, e.Verb):
		err = hostnet.ErrNotAdministrator
	case e.Verb == greet:
		answer.Greeting = o.greeting()
	case e.Verb == send:
		if err := c.Files().sendFiles(conn, e.Hashes, e.OnlySound); err != nil {
			log.Printf("sending files to %s: %v", conn.RemoteAddr(), err)
		}
		return
	case e.Verb == receive:
		stop := showLife(conn, s)
		err = c.Files().receiveFiles(io.MultiReader(decoder.Buffered(), impatient{conn}), e.Hashes)
		stop()
		if err != nil { // to hang up on what is unread would reset the connection, and lose the answer
			defer io.Copy(io.Discard, impatient{conn})
		}
	case e.Verb == disks:
		if err := c.packDisks(conn, e.Prefix); err != nil {
			log.Printf("sending disks to %s: %v", conn.RemoteAddr(), err)
		}
		return
	case c.owner == nil && e.Verb == down && o.isFor(e.Identity):
		err = c.Exclusively(c.processes().MarkDown) // it has no instances yet, and will start none
	case c.owner == nil: // the caller waits for it, as for one that is yet to listen
		err = unreachableError{errors.New("it has not joined the chip yet")}
	case e.Identity != c.Instances().Identity:
		err = errors.New("it belongs to another chip")
	case e.Verb == enter || e.Verb == drain:
		if err = c.serveLock(ctx, conn, e.Verb, s); err == nil {
			return
		}
	case e.Verb == census:
		c.takePartAsHost(ctx, conn)
		return
	case e.Verb == feel:
		if answer.Version = release.Version(); s != nil {
			answer.Heartbeat = s.FullHeartbeat(e.Known)
		}
	case e.Verb == keepFeeling && s != nil:
		s.AnswerHeartbeats(conn, e.From)
		return
	case e.Verb == decide && e.Known > c.Membership().Len():
		err = errors.New("it has yet to learn of some decrees")
	case e.Verb == decide && s != nil:
		answer.Answer = s.Answer(e.Request)
	default:
		stop := showLife(conn, s)
		answer, err = c.carryOut(ctx, e)
		stop()
	}
	if err != nil {
		answer.Error, answer.Unreachable = err.Error(), isUnreachable(err) || ctx.Err() != nil // a host that is stopping is as good as gone
		answer.Full = hostfile.IsFull(err)
	}
	_ = json.NewEncoder(conn).Encode(answer) // the caller notices
}

// showLife writes a blank now and then until it is stopped, by which the caller tells a long RPC from a host that is frozen.
// A host whose disk hangs is no better, and writes none.
func showLife(w io.Writer, s *controller.Controller) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var showing sync.WaitGroup
	showing.Go(func() {
		for wait.Sleep(ctx, time.Second) {
			if s == nil || s.Vitals().Disk < cutLimit/2 {
				_, _ = io.WriteString(w, " ") // the answer will fail too
			}
		}
	})
	return func() {
		cancel()
		showing.Wait()
	}
}

// Listen opens a host's port. An address that is written as a number is listened on alone. A name may
// mean something else to the host itself than to the others, and a number may be a router's; then it
// listens on every address.
func Listen(address string) (net.Listener, error) {
	host, port, _ := net.SplitHostPort(address)
	if net.ParseIP(host) != nil || host == "localhost" {
		if l, err := net.Listen("tcp", address); !errors.Is(err, syscall.EADDRNOTAVAIL) {
			return l, err
		}
	}
	return net.Listen("tcp", ":"+port)
}
