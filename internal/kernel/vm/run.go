package vm

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/failpoint"
	"rookery/internal/kernel/node"
)

// The pages that a fault asks for beyond its own go in one request, and those that the home can grant at once come in
// one answer. It is no new protocol: each is granted as a guess would have been that found nobody in its way.

func init() { codec.Register((*runFetch)(nil), acquireRun{}, runGrant{}) }

// acquireRun is a guess at some pages of which the asker, another kernel, has no copy.
type acquireRun struct {
	Object ObjectID
	Pages  []uint64
	Write  bool
}

func (r acquireRun) Serve(t *node.Task) (any, error) {
	o := Of(t.Node).object(r.Object)
	if o == nil {
		return runGrant{}, nil
	}
	return o.grantRun(t, r.Pages, r.Write), nil
}

// runGrant is a pageGrant for each of its Pages. The Disputed ones would have had to be recalled first.
type runGrant struct {
	Object    ObjectID
	Mode      mode
	Protected bool
	Pages     []runPage
	Disputed  []uint64
}

type runPage struct {
	Index, OwnerEpoch uint64
	Data              []byte
	Forked            bool
}

func (o *Object) grantRun(t *node.Task, pages []uint64, write bool) runGrant {
	run := runGrant{Object: o.id, Mode: modeFor(write)}
	// Where the home has had to take a page back, it is at work, and would soon want its other pages too.
	inUse := o.space != nil && slices.ContainsFunc(pages, func(index uint64) bool {
		p := o.pages.get(index)
		return p.is(pageLost) && o.modeOf(p) == owned
	})
	for _, index := range pages {
		p := o.pages.get(index)
		switch line := p.line; {
		case inUse && (p.frame != nil || line != nil):
		case o.beyondEnd(index) || o.fenced(index) || o.space != nil && o.arena().lends(span{index, index + 1}):
		case line != nil && line.exclusive() && line.Holders().Has(t.From): // it is on its way there
		case !o.quiet(index) || write && line != nil && (line.state == lineOffered || len(line.Holders()) > 0 && !failpoint.On(failpoint.GrantSharedRun)):
			run.Disputed = append(run.Disputed, index)
		default:
			grant := o.grantAtOnce(t, index, write)
			run.Pages, run.Protected = append(run.Pages, runPage{index, grant.OwnerEpoch, grant.Data, grant.Forked}), grant.Protected
		}
	}
	return run
}

func (g runGrant) Install(n *node.Node) {
	for _, p := range g.Pages {
		pageGrant{Page: pageKey{g.Object, p.Index}, Mode: g.Mode, OwnerEpoch: p.OwnerEpoch, Data: p.Data, Forked: p.Forked, Protected: g.Protected}.Install(n)
	}
}

// runFetch asks for a run, and then for its disputed pages one by one.
type runFetch struct {
	run acquireRun
	ask node.Ask
}

func (f *runFetch) Serve(t *node.Task) (any, error) {
	id, m := f.run.Object, Of(t.Node)
	grant, err := node.Do[runGrant](t, &f.ask, id.home, f.run)
	var rest batch
	for _, index := range grant.Disputed {
		if key := (pageKey{id, index}); !m.has(key, grant.Mode) {
			rest.add(id.home, m.request(key, f.run.Write, true))
		}
	}
	rest.start(t.Node)
	return nil, err
}
