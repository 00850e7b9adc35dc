package test

import (
	"os"
	"os/exec"
	"testing"
)

// inMountNamespace runs a script in a new folder, where it may mount things. There `job SCRIPT` runs a job in the folder "a job".
func inMountNamespace(t *testing.T, script string) string {
	needMounts(t)
	return inNamespaces(t, "-Urm", script)
}

// inNamespaces is inMountNamespace for any options of unshare.
func inNamespaces(t *testing.T, options, script string) string {
	debian(t)
	job := rookery(t).Command(within(t, 1), "run", "--kernels", "3", "--image", imageName, "--dir", "a job", "--", "sh", "-ec")
	const prelude = `mkdir "a job"; job() { "${command[@]}" "$1"; }; command=("$@"); `
	cmd := exec.CommandContext(within(t, 1), "unshare", append([]string{options, "bash", "-eo", "pipefail", "-c", prelude + script, "bash"}, job.Args...)...)
	cmd.Dir, cmd.Env = t.TempDir(), append(os.Environ(), job.Env...)
	return run(t, cmd)
}

func TestARunningJobSeesMountsComeAndGo(t *testing.T) {
	t.Parallel()
	expect(t, "what the job saw", inMountNamespace(t, `d="a job/sub/d"; mkdir -p "$d"; echo old >"$d/old"; echo under >"a job/f"; echo over >over; mkfifo said
		step() { read -r line <&3; echo "$line" >>seen; eval "$1"; echo; }
		{ step 'mount -t tmpfs none "$d"; echo new >"$d/new"'; step 'mount --bind over "a job/f"'; step 'umount -l "$d" "a job/f"'; step :; } 3<said |
			job 'for i in 1 2 3 4; do echo $(cat sub/d/* f); read go; done' >said
		cat seen`), "old under\nnew under\nnew over\nold under\n")
}

func TestADirectoryWithTwoPathsIsOneToAJob(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]string{"on the folder's disk": ":", "on another": "mount -t tmpfs none a"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expect(t, "the output", inMountNamespace(t, `(cd "a job"; mkdir a b; `+first+`; mount --bind a b)
				job 'two() { test ! -e $2/x; echo $i >$1/x; read got <$2/x; test $got = $i; mkdir $2/d; test -d $1/d; mv $1/x $1/d/y
					test ! -e $2/x; test -e $1/d/y; rm $1/d/y; test ! -e $2/d/y; rmdir $2/d; test ! -e $1/d; }
					for i in $(seq 20); do two a b; two b a; done; ls a b'`), "a:\n\nb:\n")
		})
	}
}
