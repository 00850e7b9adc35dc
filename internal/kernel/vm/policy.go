package vm

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// No access depends on a NUMA policy, so it changes with no recall, and only a home knows it. That of shared memory belongs to the
// file's pages, as on tmpfs, so that every mapping of them has it. Any other belongs to the mapping.

func init() { codec.Register(bindPages{}, findPolicy{}, foundPolicy{}) }

// A Policy is what mbind or set_mempolicy has chosen. It is never changed, and nil is the default.
type Policy struct {
	Mode  uint16 // with its flags
	Nodes uint64
}

func (p *Policy) equals(other *Policy) bool {
	return p == other || p != nil && other != nil && *p == *other
}

func (m *Mapping) sharesPolicy() bool {
	return m.Shared && m.Source != nil && m.Source.Object != ObjectID{}
}

func (a *arena) bind(to *Mapping) {
	first, last := a.isolate(to.Start, to.End)
	for _, m := range a.mappings[first:last] {
		m.Policy = to.Policy
	}
	for i := last; i >= first; i-- {
		a.join(i)
	}
}

// bindShared gives the policy to the pages that the shared mappings of its range show.
func (a *arena) bindShared(t *node.Task, round *node.Round, to *Mapping) error {
	if round.Len() == 0 {
		for _, m := range a.within(to.Start, to.End) {
			if m.sharesPolicy() {
				shown := m.part(max(m.Start, to.Start), min(m.End, to.End))
				round.Ask(t, m.Source.Object.home, bindPages{m.Source.Object, binding{shown.sourcePages(), to.Policy}})
			}
		}
	}
	err := round.Wait()
	for i := 0; err == nil && i < round.Len(); i++ {
		_, err = round.Answer(i)
	}
	return err
}

// A binding is the policy of some pages of a file. No two of one file overlap.
type binding struct {
	Pages  span
	Policy *Policy
}

// bindPages is served at a file's home.
type bindPages struct {
	Object ObjectID
	To     binding
}

func (r bindPages) Serve(t *node.Task) (any, error) {
	m := Of(t.Node)
	if err := m.AwaitMemory(t, 2*mappingCost); err == node.ErrWait {
		return nil, err
	} else if err != nil {
		return nil, abi.ENOMEM
	}
	o := m.files.Get(r.Object)
	if o == nil { // the mapping has been revoked
		return nil, nil
	}
	var bindings Bindings
	for _, b := range m.bindings[r.Object] {
		if b.Pages.First < r.To.Pages.First {
			bindings = append(bindings, binding{span{b.Pages.First, min(b.Pages.End, r.To.Pages.First)}, b.Policy})
		}
		if b.Pages.End > r.To.Pages.End {
			bindings = append(bindings, binding{span{max(b.Pages.First, r.To.Pages.End), b.Pages.End}, b.Policy})
		}
	}
	if r.To.Policy != nil {
		bindings = append(bindings, r.To)
	}
	if len(bindings) > MostMappings {
		return nil, abi.ENOMEM
	}
	o.SetBindings(bindings)
	return nil, nil
}

// Bindings are the policies of a file's pages. They are never changed.
type Bindings []binding

// Bindings returns those of a file, at its home.
func (o *Object) Bindings() Bindings { return o.memory.bindings[o.id] }

// SetBindings replaces them.
func (o *Object) SetBindings(bindings Bindings) {
	m, file := o.memory, o.id
	m.records += uint64(len(bindings)-len(m.bindings[file])) * mappingCost
	if delete(m.bindings, file); len(bindings) > 0 {
		m.bindings[file] = bindings
	}
}

// A PolicySearch finds the policy of an address.
type PolicySearch struct{ ofMapping, ofFile node.Ask }

// Step returns it, ErrWait or EFAULT.
func (p *PolicySearch) Step(t *node.Task, s *Space, addr uint64) (*Policy, error) {
	if addr >= Top {
		return nil, ErrUnmapped
	}
	a, err := s.reach(t, addr, false)
	if err != nil {
		return nil, err
	}
	found, err := node.Do[foundPolicy](t, &p.ofMapping, a.home(), findPolicy{pageKey{a.pages.id, addr >> pageShift}})
	if file := found.Instead.Object; err == nil && file != (ObjectID{}) {
		found, err = node.Do[foundPolicy](t, &p.ofFile, file.home, findPolicy{found.Instead})
	}
	return found.Policy, err
}

// findPolicy is served at the home of an arena or of a file.
type findPolicy struct{ Page pageKey }

type foundPolicy struct {
	Policy *Policy
	// Instead, if it is set, is the page of a file whose policy counts.
	Instead pageKey
}

func (r findPolicy) Serve(t *node.Task) (any, error) {
	memory, addr := Of(t.Node), r.Page.Index<<pageShift
	if r.Page.Object.isFile() {
		for _, b := range memory.bindings[r.Page.Object] {
			if b.Pages.has(r.Page.Index) {
				return foundPolicy{Policy: b.Policy}, nil
			}
		}
		return foundPolicy{}, nil
	}
	a := memory.arena(r.Page.Object)
	if a == nil {
		return nil, ErrUnmapped
	}
	if err := a.pages.line.Pass(t); err != nil {
		return nil, err
	}
	if err := a.callIn(t, spanOf(addr, addr+1)); err != nil {
		return nil, err
	}
	switch m := a.find(addr); {
	case m == nil:
		return nil, ErrUnmapped
	case m.sharesPolicy():
		return foundPolicy{Instead: m.sourcePage(addr)}, nil
	default:
		return foundPolicy{Policy: m.Policy}, nil
	}
}
