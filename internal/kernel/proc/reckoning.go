package proc

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

func init() { codec.Register(askClaims{}, claims{}) }

// A reckoning counts what a job holds on some kernels, each page once (vm/weigh.go). Shared memory is counted by its home, since its
// pages may be where the job has no process. Of a file, only what those kernels have counts.
type reckoning struct {
	kernels, homes node.Round
	// objects has what each of the homes has been asked about.
	objects [][]vm.ObjectID
}

// claims are one kernel's part of a reckoning.
type claims struct {
	// Parts lack their shares of what they use.
	Parts   []Portion
	Uses    [][]vm.Use
	Files   []heldFile
	Freeing bool
}

// A heldFile says how many bytes of it a kernel has alone, and how many others may have too.
type heldFile struct {
	File         vm.ObjectID
	Sole, Copies uint64
}

// askClaims answers with claims. With Thrifty, the job first gives up the frames that it was given ahead in vain.
type askClaims struct {
	Job     node.Name
	Thrifty bool
}

func (r askClaims) Serve(t *node.Task) (any, error) {
	var c claims
	var holders []*Process
	var spaces []*vm.Space
	holders, c.Freeing = Of(t.Node).holders(r.Job)
	for _, p := range holders {
		if spaces = append(spaces, p.Space); r.Thrifty {
			p.Space.DropSpares()
		}
	}
	m, listed := vm.Of(t.Node), map[vm.ObjectID]bool{}
	for i, bytes := range vm.Originals(spaces) {
		c.Parts, c.Uses = append(c.Parts, holders[i].portion(bytes)), append(c.Uses, spaces[i].Uses())
		for _, use := range c.Uses[i] {
			if !use.Memory && !listed[use.Object] {
				copies := m.Copies(use.Object)
				listed[use.Object], c.Files = true, append(c.Files, heldFile{use.Object, m.Held(use.Object) - copies, copies})
			}
		}
	}
	return c, nil
}

func (r *reckoning) begun() bool { return r.kernels.Len() > 0 }

// step returns ErrWait, or else the job's holdings and how much of those is shared memory.
func (r *reckoning) step(t *node.Task, kernels node.Set, ask askClaims) (h Holdings, memory uint64, _ error) {
	if err := r.kernels.AskAll(t, kernels, ask); err != nil {
		return h, 0, err
	}
	if r.objects == nil {
		r.askHomes(t, r.claims().Uses)
	}
	if err := r.homes.Wait(); err != nil {
		return h, 0, err
	}
	all, sizes, copies := r.claims(), map[vm.ObjectID]uint64{}, map[vm.ObjectID]uint64{}
	for _, f := range all.Files {
		sizes[f.File], copies[f.File] = sizes[f.File]+f.Sole, max(copies[f.File], f.Copies)
	}
	for i, objects := range r.objects {
		answer, _ := r.homes.Answer(i)
		for j, bytes := range answer.([]uint64) {
			sizes[objects[j]], memory = bytes, memory+bytes
		}
	}
	h.Freeing = all.Freeing
	for i, share := range vm.Divide(all.Uses, func(id vm.ObjectID) uint64 { return sizes[id] + copies[id] }) {
		part := all.Parts[i]
		part.Bytes += share
		h.add(Holding{Job: ask.Job, Bytes: part.Bytes, Parts: []Portion{part}})
	}
	return h, memory, nil
}

func (r *reckoning) claims() (all claims) {
	for i := range r.kernels.Len() {
		answer, _ := r.kernels.Answer(i)
		c := answer.(claims)
		all = claims{append(all.Parts, c.Parts...), append(all.Uses, c.Uses...), append(all.Files, c.Files...), all.Freeing || c.Freeing}
	}
	return all
}

func (r *reckoning) askHomes(t *node.Task, users [][]vm.Use) {
	byHome, listed := make([][]vm.ObjectID, t.Node.Kernels()), map[vm.ObjectID]bool{}
	for _, uses := range users {
		for _, use := range uses {
			if id := use.Object; use.Memory && !listed[id] {
				listed[id], byHome[id.Home()] = true, append(byHome[id.Home()], id)
			}
		}
	}
	for home, objects := range byHome {
		if len(objects) > 0 {
			r.objects = append(r.objects, objects)
			r.homes.Ask(t, node.ID(home), vm.SizeObjects{Objects: objects})
		}
	}
}
