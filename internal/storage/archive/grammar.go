package archive

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"rookery/internal/abi"
	"rookery/internal/kernel/job/message"
)

// Tops are the directories that hold a chip's own files.
var Tops = []string{"/dev/shm", "/root", "/tmp", "/var/tmp"}

// VolumesDir has each named volume's files below its name. FeatureVolumes is required by an archive that has any.
const (
	VolumesDir     = "/volumes/"
	FeatureVolumes = "named-volumes"
)

// FeatureViews is required by an archive that may have a View or a Progress.
const FeatureViews = "job-views"

// IsTop reports whether a clean path is one of the Tops, or that of a volume.
func IsTop(name string) bool {
	dir, _ := path.Split(name)
	return dir == VolumesDir || slices.Contains(Tops, name)
}

// maxJobID leaves room to count on from any id.
const maxJobID = 1 << 62

// Type is the S_IFMT part of the entry's mode.
func (e *Entry) Type() uint32 { return e.GetMode() & abi.S_IFMT }

// Type is the S_IFMT part of the version's mode, or 0 if there is no version.
func (v *Version) Type() uint32 { return v.GetMode() & abi.S_IFMT }

// A section is where an archive has got to, in the order that archive.proto gives.
type section int

const (
	atStart section = iota
	inChipFiles
	atJob
	inView
	inOutput
	inFolder
	inJournal
	inWholes
	betweenJobs
	atEnd
)

// grammar checks the order and the form of records, so that those who take them need not.
type grammar struct {
	at section
	// Data may cover the bytes of the last entry from dataFrom up to dataTo.
	dataFrom, dataTo int64
	job, lastJob     uint64
	volumes          map[string]bool
}

func (g *grammar) accept(record proto.Message) error {
	if data, isData := record.(*Data); isData {
		size := int64(len(data.Bytes))
		if size == 0 || data.Offset < g.dataFrom || data.Offset > g.dataTo-size {
			return errors.New("some data is outside its file")
		}
		g.dataFrom = data.Offset + size
		return nil
	}
	g.dataFrom, g.dataTo = 0, 0
	switch record.(type) {
	case *View, *Entry:
	default:
		if g.at == atJob || g.at == inView { // both the view and the output may be missing
			g.at = inOutput
		}
	}
	switch r := record.(type) {
	case *Header:
		if r.LastJobId > maxJobID || !isHashOrEmpty(r.ImageHash) {
			return errors.New("the header is not valid")
		}
		g.lastJob, g.volumes = r.LastJobId, map[string]bool{}
		for _, v := range r.Volumes {
			if message.CheckVolumeName(v.Name) != nil || g.volumes[v.Name] || v.Quota < 0 {
				return fmt.Errorf("the volume %q is not valid", v.Name)
			}
			g.volumes[v.Name] = true
		}
		return g.move(inChipFiles, atStart)
	case *Entry:
		return g.acceptEntry(r)
	case *Job:
		if r.Id <= g.job || r.Id > g.lastJob {
			return fmt.Errorf("job %d is out of order", r.Id)
		}
		g.job = r.Id
		return g.move(atJob, inChipFiles, betweenJobs)
	case *View:
		if !isHashOrEmpty(r.ImageHash) || slices.ContainsFunc(r.Volumes, func(m *VolumeMount) bool { return !g.volumes[m.Name] || !path.IsAbs(string(m.GuestPath)) }) {
			return errors.New("a job's view is not valid")
		}
		return g.move(inView, atJob)
	case *OutputEdit:
		if _, known := OutputEdit_Kind_name[int32(r.Kind)]; !known {
			return errors.New("an edit of an output is of no known kind")
		}
		return g.move(inOutput, inOutput)
	case *Output, *OutputFile:
		return g.move(inOutput, inOutput)
	case *Folder:
		if !isHashOrEmpty(r.ImageHash) || len(r.SaveImage) == 0 && !path.IsAbs(string(r.HostPath)) {
			return errors.New("a job's folder has no place")
		}
		if r.Journal != nil && len(r.SaveImage) == 0 {
			return g.move(inJournal, inOutput, inFolder, inJournal, inWholes)
		}
		return g.move(inFolder, inOutput, inFolder, inJournal, inWholes)
	case *Change:
		if _, known := Change_Op_name[int32(r.Op)]; !known || !isInFolder(r.File) || !isInFolder(r.To) {
			return errors.New("a change is of no known kind, or leaves its folder")
		}
		return g.move(inJournal, inJournal)
	case *Whole:
		if !filepath.IsLocal(string(r.Path)) || r.Size < 0 {
			return fmt.Errorf("%q leaves its folder, or has no valid size", r.Path)
		}
		g.dataTo = r.Size
		return g.move(inWholes, inJournal, inWholes)
	case *Use:
		if !filepath.IsLocal(string(r.Path)) {
			return fmt.Errorf("%q leaves its folder", r.Path)
		}
		return g.move(inFolder, inFolder)
	case *Outcome:
		return g.move(betweenJobs, inOutput, inFolder, inJournal, inWholes)
	case *End:
		return g.move(atEnd, inChipFiles, betweenJobs)
	}
	return errors.New("a record is of no known kind")
}

func (g *grammar) acceptEntry(e *Entry) error {
	if !g.isValidPath(string(e.Path), e.Type() == abi.S_IFDIR) || len(e.Link) > 0 && !g.isValidPath(string(e.Link), false) {
		return fmt.Errorf("%q is no valid path there, or is a link to none", e.Path)
	}
	if e.Size < 0 || e.Type() == 0 && g.at == inChipFiles {
		return fmt.Errorf("%q has no valid size and type", e.Path)
	}
	if e.Type() == abi.S_IFREG && len(e.Link) == 0 {
		g.dataTo = e.Size
	}
	return g.move(g.at, inChipFiles, inView, inFolder)
}

// isValidPath accepts any bytes in a name, as Linux does, but no way out of the tree.
func (g *grammar) isValidPath(name string, mayBeTop bool) bool {
	switch {
	case name == "":
		return mayBeTop && g.at != inChipFiles
	case name == "." || path.Clean(name) != name || strings.Contains(name, "\x00"):
		return false
	case g.at != inChipFiles:
		return filepath.IsLocal(name)
	}
	if rest, inVolume := strings.CutPrefix(name, VolumesDir); inVolume {
		volume, _, isBelow := strings.Cut(rest, "/")
		return g.volumes[volume] && (isBelow || mayBeTop)
	}
	return slices.ContainsFunc(Tops, func(top string) bool { return name == top && mayBeTop || strings.HasPrefix(name, top+"/") })
}

func (g *grammar) move(to section, from ...section) error {
	if !slices.Contains(from, g.at) {
		return errors.New("a record is out of place")
	}
	g.at = to
	return nil
}

func isInFolder(t *Target) bool { return len(t.GetPath()) == 0 || filepath.IsLocal(string(t.Path)) }

func isHashOrEmpty(hash []byte) bool { return len(hash) == 0 || len(hash) == sha256.Size }
