package procfs

import (
	"fmt"
	"math"
	"math/bits"
	"strconv"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/ipc"
	"rookery/internal/kernel/ipc/mqueue"
	"rookery/internal/kernel/namespace"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/sysctl"
)

// The files of /proc/sys that root may write. Package sysctl has their values, for each job.

// A writer takes all of a file's new text, in steps.
type writer func(t *node.Task, q *fs.Query, text string) error

type setting struct {
	path  string
	read  reader
	write writer
}

var settings = []setting{
	{"sys/kernel/core_pattern", readCorePattern, writeCorePattern},
	nameSetting("sys/kernel/domainname", sysctl.Domainname),
	nameSetting("sys/kernel/hostname", sysctl.Hostname),
	numberSetting("sys/kernel/msgmax", sysctl.MsgMax, 0, mqueue.LargestMessage),
	numberSetting("sys/kernel/msgmnb", sysctl.MsgMnb, 0, math.MaxInt32),
	numberSetting("sys/kernel/msgmni", sysctl.MsgMni, 0, abi.IPCMNI),
	numberSetting("sys/kernel/shmmax", sysctl.ShmMax, 0, math.MaxUint64),
	numberSetting("sys/kernel/shmmni", sysctl.ShmMni, 0, abi.IPCMNI),
	numberSetting("sys/fs/mqueue/msg_max", sysctl.MqueueMsgMax, 1, mqueue.MostMessages),
	numberSetting("sys/fs/mqueue/msgsize_max", sysctl.MqueueMsgsizeMax, 128, mqueue.LargestMessage),
	numberSetting("sys/fs/pipe-max-size", sysctl.PipeMaxSize, 0, ipc.MaxPipeSize),
	nextID("sys/kernel/msg_next_id", sysctl.MsgNextID),
	nextID("sys/kernel/sem_next_id", sysctl.SemNextID),
	nextID("sys/kernel/shm_next_id", sysctl.ShmNextID),
	{"sys/kernel/sem", readSem, writeSem},
}

func settingFiles() (files []fixedFile) {
	for _, s := range settings {
		files = append(files, fixedFile{s.path, s.read})
	}
	return files
}

// writerOf returns nil for a file that cannot be written.
func writerOf(path string) writer {
	for _, s := range settings {
		if s.path == path {
			return s.write
		}
	}
	return nil
}

func valuesOf(t *node.Task, q *fs.Query) *sysctl.Values { return sysctl.Of(t.Node, q.Job.Name()) }

// firstLine cuts what is written to a setting that is a string.
func firstLine(text string, longest int) string {
	return text[:min(strings.IndexAny(text+"\n", "\n\x00"), longest)]
}

func readCorePattern(t *node.Task, q *fs.Query, _ int) (string, error) {
	return valuesOf(t, q).Texts[sysctl.CorePattern] + "\n", nil
}

func writeCorePattern(t *node.Task, q *fs.Query, text string) error {
	const longest = 127
	if strings.HasPrefix(text, "|") { // no program is started for a core
		return abi.EINVAL
	}
	return sysctl.CorePattern.Set(t, &q.Asks[0], q.Job.Name(), firstLine(text, longest))
}

// nameSetting is one of the reader's UTS namespace.
func nameSetting(path string, which sysctl.Text) setting {
	return setting{
		path,
		func(t *node.Task, q *fs.Query, _ int) (string, error) {
			names, err := namespace.NamesOf(t, q.Job.Name(), q.Credentials)
			return names[which] + "\n", err
		},
		func(t *node.Task, q *fs.Query, text string) error {
			return namespace.SetName(t, &q.Asks[0], q.Job.Name(), q.Credentials, which, firstLine(text, abi.HOST_NAME_MAX))
		},
	}
}

func numberSetting(path string, which sysctl.Number, least, most uint64) setting {
	return setting{
		path,
		func(t *node.Task, q *fs.Query, _ int) (string, error) {
			return fmt.Sprintln(valuesOf(t, q).Numbers[which]), nil
		},
		func(t *node.Task, q *fs.Query, text string) error {
			value, err := strconv.ParseUint(strings.TrimSpace(text), 0, 64)
			if err != nil || value < least || value > most {
				return abi.EINVAL
			} else if which == sysctl.PipeMaxSize {
				value = 1 << bits.Len64(max(value, abi.PIPE_BUF)-1)
			}
			return which.Set(t, &q.Asks[0], q.Job.Name(), value)
		},
	}
}

func nextID(path string, which sysctl.Number) setting {
	s := numberSetting(path, which, 0, math.MaxInt32)
	s.read = func(t *node.Task, q *fs.Query, _ int) (string, error) {
		return fmt.Sprintln(int64(valuesOf(t, q).Numbers[which])), nil
	}
	return s
}

// Of the four limits on semaphores, only the last can be changed.
var fixedSem = fmt.Sprintf("%d\t%d\t%d\t", abi.SEMMSL, abi.SEMMNS, abi.SEMOPM)

func readSem(t *node.Task, q *fs.Query, _ int) (string, error) {
	return fixedSem + fmt.Sprintln(valuesOf(t, q).Numbers[sysctl.SemMni]), nil
}

func writeSem(t *node.Task, q *fs.Query, text string) error {
	sets, same := strings.CutPrefix(strings.Join(strings.Fields(text), "\t"), fixedSem)
	if !same {
		return abi.EINVAL
	}
	return numberSetting("", sysctl.SemMni, 0, abi.IPCMNI).write(t, q, sets)
}
