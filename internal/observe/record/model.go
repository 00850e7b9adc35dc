package record

import (
	"io"

	"rookery/internal/control/chip/config"
	"rookery/internal/kernel/debug"
	"rookery/internal/observe/insight"
	"rookery/internal/storage/image"
)

// Model returns the report that the job would have had on a chip. It writes a timeline too, unless that is nil.
func (r *Record) Model(d config.Description, timeline io.Writer) (*insight.Report, error) {
	move, err := r.transferTo(d)
	if err != nil {
		return nil, err
	}
	files, symbolBytes := map[image.Hash]excerpt{}, 0
	model, names := insight.NewModel(d, r.program, timeline), insight.NewProfile(func(h image.Hash) debug.Reader { return files[h].readAt })
	for packed, err := range r.packedFrames() {
		var f *frame
		if err == nil {
			f, err = r.unpack(packed)
		}
		if err != nil {
			return nil, err
		}
		for _, file := range f.Files {
			if files[file.Content], symbolBytes = file.Excerpt, symbolBytes+file.Excerpt.size(); symbolBytes > mostSymbolBytes {
				return nil, damaged("it has more symbols than any record")
			}
		}
		for _, b := range f.Batches {
			b.Counts = nil
			if err := move.apply(b.Events); err != nil {
				return nil, err
			}
			names.Add(b)
			model.AddSamples(b.Samples, names)
			model.Add(b.Events)
		}
	}
	if err := model.Finish(); err != nil {
		return nil, err
	}
	report := model.Report(func(path string) debug.Reader {
		if x, kept := r.programs[path]; kept {
			return x.readAt
		}
		return nil
	})
	report.TakeRun(&r.Run)
	model.DescribeCycles(&report)
	return &report, nil
}
