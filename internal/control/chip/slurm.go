package chip

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"rookery/internal/control/chip/config"
	"rookery/internal/control/chip/statedir"
	"rookery/internal/storage/hostfile"
	"rookery/internal/wait"
)

// UnderSlurm reports whether this process is a task of an srun.
func UnderSlurm() bool {
	return os.Getenv("SLURMD_NODENAME") != "" && os.Getenv("SLURM_STEP_NODELIST") != ""
}

// FromSlurm makes the nodes of this srun the hosts, and listens on any free port. The tasks tell each
// other their ports through the folder shared, which all must see. It returns this node's state folder.
func (s *Share) FromSlurm(ctx context.Context, shared string) (state string, err error) {
	list, err := scontrol(ctx, "show", "hostnames", os.Getenv("SLURM_STEP_NODELIST"))
	if err != nil {
		return "", err
	}
	names, name := strings.Fields(list), os.Getenv("SLURMD_NODENAME")
	if s.Here = slices.Index(names, name); s.Here < 0 || os.Getenv("SLURM_STEP_NUM_TASKS") != strconv.Itoa(len(names)) {
		return "", fmt.Errorf("each of the nodes %v must run one task: give srun --ntasks-per-node=1", names)
	}
	address, err := nodeAddress(ctx, name)
	if err != nil {
		return "", err
	}
	if s.Listener, err = Listen(net.JoinHostPort(address, "0")); err != nil {
		return "", err
	}
	port := s.Listener.Addr().(*net.TCPAddr).Port

	// The step is in the name, so that the ports of an earlier one are never taken for these.
	step := os.Getenv("SLURM_JOB_ID") + "." + os.Getenv("SLURM_STEP_ID") + "." + os.Getenv("SLURM_RESTART_COUNT")
	board := filepath.Join(shared, "addresses", step)
	if err := hostfile.MakePrivate(board); err != nil {
		return "", err
	}
	// A node's folder may be on its own disk, so only it can tell whether the step fits. The others must not wait for it if not.
	state = filepath.Join(shared, name)
	posting, misfit := net.JoinHostPort(address, strconv.Itoa(port)), s.checkStep(state, names)
	if misfit != nil {
		posting = refusalPrefix + misfit.Error()
	}
	if err := errors.Join(misfit, hostfile.Write(filepath.Join(board, name), []byte(posting))); err != nil {
		return "", err
	}
	for _, other := range names {
		var text []byte
		polls := 0
		err := wait.Until(ctx, func() bool {
			if polls++; polls == 50 {
				s.Say(fmt.Sprintf("waiting for node %s to write in %s, which every node must be able to see", other, board))
			}
			_, _ = os.ReadDir(board) // or NFS goes on remembering that the file is not there
			text, _ = os.ReadFile(filepath.Join(board, other))
			return len(text) > 0
		})
		if err != nil {
			return "", err
		}
		if why, refused := strings.CutPrefix(string(text), refusalPrefix); refused {
			return "", fmt.Errorf("node %s cannot start: %s", other, why)
		}
		s.Description.Hosts = append(s.Description.Hosts, config.Host{Name: other, Address: string(text)})
	}
	return state, nil
}

// refusalPrefix begins what a node posts in the place of its address, if it cannot take part in the step.
const refusalPrefix = "refused: "

// checkStep fails if this node's folder holds a chip that a step on these nodes, with this image, cannot resume.
// Nobody attends a batch job: it would wait for `hosts add` until its time limit, or build with the wrong image.
func (s *Share) checkStep(state string, nodes []string) error {
	c, err := Open(state)
	if err != nil || len(c.Hosts) == 0 {
		return nil // Serve makes a chip, or says what is wrong with the folder
	}
	var members []string
	for _, host := range c.Layout().Members() {
		members = append(members, c.HostName(host))
	}
	isStranger := func(node string) bool { return statedir.PlaceOf(c.AllHosts(), node) < 0 }
	isAbsent := func(member string) bool { return !slices.Contains(nodes, member) }
	if slices.ContainsFunc(nodes, isStranger) || slices.ContainsFunc(members, isAbsent) {
		return fmt.Errorf("%s holds a chip of other nodes than %s: resume it with --nodelist=%s, or give another folder for a new chip",
			state, strings.Join(nodes, ","), strings.Join(members, ","))
	}
	if s.Image == "" || c.HostName(c.Here) != members[0] { // as when the chip was founded, only the first host's image counts
		return nil
	}
	if err := c.Files().CheckImage(s.Image); err != nil {
		return fmt.Errorf("%w: give another folder for a chip with the image %s", err, s.Image)
	}
	return nil
}

func nodeAddress(ctx context.Context, name string) (string, error) {
	text, err := scontrol(ctx, "show", "node", name)
	for field := range strings.FieldsSeq(text) {
		if address, ok := strings.CutPrefix(field, "NodeAddr="); ok {
			return address, nil
		}
	}
	return "", cmp.Or(err, fmt.Errorf("scontrol gives no NodeAddr for node %s", name))
}

func scontrol(ctx context.Context, args ...string) (string, error) {
	out, err := exec.CommandContext(ctx, "scontrol", args...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("scontrol %s: %w: %s", strings.Join(args, " "), err, out)
	}
	return string(out), nil
}
