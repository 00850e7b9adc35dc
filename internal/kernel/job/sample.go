package job

import (
	"slices"

	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

// A sample names the files of at most mostMapped processes, and mostFiles for each, so that it stays small.
const (
	mostMapped = 4
	mostFiles  = 64
)

// A sampler makes a message.Sample.
type sampler struct {
	sample   message.Sample
	taken    bool
	round    node.Round
	unmapped []proc.PID // whose files are still to be asked for
	ask      node.Ask
	// tenant is who asks. Hosts give a file to whoever knows its hash, so a user is shown only the files of that user's processes.
	tenant uint64
	check  node.Ask
	owned  bool // unmapped[0]
}

// step may return ErrWait.
func (s *sampler) step(t *node.Task) error {
	if !s.taken {
		found, err := proc.TakeSample(t, &s.round)
		if err != nil {
			return err
		}
		s.taken = true
		s.sumUp(found)
	}
	for ; len(s.unmapped) > 0; s.unmapped = s.unmapped[1:] {
		if err := s.addFiles(t, s.unmapped[0]); err == node.ErrWait {
			return err
		}
		s.ask, s.check, s.owned = node.Ask{}, node.Ask{}, false
	}
	return nil
}

func (s *sampler) sumUp(found proc.Sample) {
	places := map[proc.Stall]int{}
	for _, stall := range found.Stalls {
		if !stall.Fault {
			stall.PID = 0
		} else if len(s.unmapped) < mostMapped && !slices.Contains(s.unmapped, stall.PID) {
			s.unmapped = append(s.unmapped, stall.PID)
		}
		if _, seen := places[stall]; !seen {
			places[stall] = len(s.sample.Waits)
			s.sample.Waits = append(s.sample.Waits, message.Wait{PID: int(stall.PID), Fault: stall.Fault, What: stall.What})
		}
		s.sample.Waits[places[stall]].Threads++
	}
	for _, a := range found.Arrivals {
		s.sample.Moves = append(s.sample.Moves, message.Move{TID: int(a.TID), From: int(a.From), To: int(a.To), Time: a.Time})
	}
}

// addFiles fails for a process that has gone, or is another user's.
func (s *sampler) addFiles(t *node.Task, pid proc.PID) error {
	if s.tenant != 0 && !s.owned {
		if err := s.check.Do(t, t.Node.ID, proc.CheckTenant{PID: pid, Tenant: s.tenant}); err != nil {
			return err
		}
		s.owned = true
	}
	mappings, err := proc.Maps(t, &s.ask, pid)
	if err != nil {
		return err
	}
	most := len(s.sample.Files) + mostFiles
	for _, m := range mappings {
		if m.Source != nil && m.Source.Path != "" && m.Offset == 0 && len(s.sample.Files) < most {
			s.sample.Files = append(s.sample.Files, message.MappedFile{
				PID: int(pid), Path: m.Source.Path, Content: m.Source.Content, Start: m.Start, Size: m.End - m.Start,
			})
		}
	}
	return nil
}
