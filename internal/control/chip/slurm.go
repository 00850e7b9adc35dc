package chip

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"rookery/internal/storage/hostfile"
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
	if err := hostfile.Write(filepath.Join(board, name), []byte(net.JoinHostPort(address, strconv.Itoa(port)))); err != nil {
		return "", err
	}
	for _, other := range names {
		var text []byte
		polls := 0
		err := until(ctx, func() bool {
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
		s.Description.Hosts = append(s.Description.Hosts, Host{other, string(text)})
	}
	return filepath.Join(shared, name), nil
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
