package test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"rookery/internal/harness/need"
)

func TestAWriteOnOverlayfsGoesToTheNameThatWasOpened(t *testing.T) {
	t.Parallel()
	const calls = `ls -l >/dev/null; echo one >a1; echo two >b1; echo new >>b2; chmod 600 b3; truncate -s 1 b4; mv b5 c5; echo new >c5; ln b6 c6; echo new >c6; ` +
		`echo x >d; ln d e; echo y >e; grep . *; stat -c "%n %a" *`
	expect(t, "the differences from Linux", inMountNamespace(t, `mkdir l linux; mount -t tmpfs none l; mkdir l/{lower,upper,work,upper2,work2}
		for i in $(seq 6); do echo old >l/lower/a$i; ln l/lower/{a,b}$i; done
		mount -t overlay none "a job" -o userxattr,lowerdir=l/lower,upperdir=l/upper,workdir=l/work
		mount -t overlay none linux -o userxattr,lowerdir=l/lower,upperdir=l/upper2,workdir=l/work2
		job '`+calls+`' >said; (cd linux; sh -ec '`+calls+`') | diff - said; diff -r linux "a job"`), "")
}

// A file that is copied up gets a new ctime. It keeps its number if it has one name, or if the overlay has an index.
func TestACopyUpOnOverlayfsIsNoEditOfTheHosts(t *testing.T) {
	t.Parallel()
	need.Root(t, "for an overlay with an index")
	needMounts(t)
	const needsTwo = `mv $x $z; rm $y`
	stories := []string{
		`echo new >$x`, `echo new >>$x`, `printf N 1<>$x`, `truncate -s 1 $x`, `chmod 600 $x; echo new >$y`, `touch $x; printf N 1<>$y`,
		`mv $x $z; echo new >$z`, `ln $x $z; echo new >$z`, `rm $x; echo new >$y`, `echo new >$z; mv $z $x; echo more >$y`,
		`cat $y; echo new >$x; echo more >>$y`, `exec 3<$y; echo new >>$x; cat <&3`, `: >>$x; rm $y`, needsTwo,
		`exec 3>>$x; echo new >$y`, `exec 3>>$x 4>>$y; truncate -s 1 $x`, `echo new >>$x; printf N 1<>$y; echo last >$x`,
	}
	var calls, lower strings.Builder
	for i, story := range stories {
		fmt.Fprintf(&lower, `for n in a c s; do echo old >${n}%[1]d; done; ln a%[1]d b%[1]d; ln c%[1]d in/d%[1]d; `, i)
		for _, names := range [][2]string{{"a", "b"}, {"in/d", "c"}, {"s", "s"}} {
			if names[0] != names[1] || story != needsTwo {
				fmt.Fprintf(&calls, "x=%[1]s%[3]d y=%[2]s%[3]d z=%[1]s%[3]dz; %[4]s\n", names[0], names[1], i, story)
			}
		}
	}
	calls.WriteString(`grep -r . | LC_ALL=C sort; find -type f -printf "%p %m %n %s\n" | LC_ALL=C sort`)
	for _, kind := range [][2]string{{"on", "644"}, {"on", "755"}, {"off", "644"}, {"off", "755"}} { // the host is asked whether a program runs
		index, mode := kind[0], kind[1]
		t.Run("index="+index+",mode="+mode, func(t *testing.T) {
			t.Parallel()
			expect(t, "the differences from Linux", inNamespaces(t, "-m", `mkdir l linux; mount -t tmpfs none l; mkdir -p l/{lower/in,upper,work,upper2,work2}
				(cd l/lower; `+lower.String()+`chmod `+mode+` [acs]*)
				mount -t overlay none "a job" -o index=`+index+`,lowerdir=l/lower,upperdir=l/upper,workdir=l/work
				mount -t overlay none linux -o index=`+index+`,lowerdir=l/lower,upperdir=l/upper2,workdir=l/work2
				calls='`+calls.String()+`'
				job "$calls" >said; (cd linux; sh -ec "$calls") | diff - said; diff -r linux "a job"`), "")
		})
	}
}

// chipThatStays is for a script of inMountNamespace, which can then use rk.
const chipThatStays = `rk() { "${command[0]}" $1 --state chip "${@:2}"; }; trap 'exec 3>&-; rk down &>/dev/null' EXIT; rk up --kernels 3 --image ` + imageName + ` >/dev/null`

func TestAFileOnOverlayfsStaysOneIfAnotherFolderHasItOpen(t *testing.T) {
	t.Parallel()
	const each = `for i in $(seq 48); do `
	expect(t, "what the writer, the reader and the host got", inMountNamespace(t, `mkdir l; mount -t tmpfs none l; mkdir -p l/{lower/in,upper,work}; mkfifo go ready
		`+each+`echo old >l/lower/in/a$i; ln l/lower/in/{a,b}$i; done
		mount -t overlay none "a job" -o userxattr,lowerdir=l/lower,upperdir=l/upper,workdir=l/work
		`+chipThatStays+`
		rk exec --dir "a job" bash -ec '`+each+`exec {fd}<in/b$i; fds+=" $fd"; done; echo; read; for fd in $fds; do mapfile -tu $fd; echo ${MAPFILE[*]}; done' <go >ready &
		exec 3>go 4<ready; read <&4
		rk exec --dir "a job/in" sh -ec '`+each+`case $((i % 3)) in 1) ln b$i c$i;; 2) mv b$i c$i; mv c$i b$i;; esac
			exec 3>>b$i 4<b$i; echo 1 >&3; sync b$i; echo 2 >>b$i; echo 3 >&3; echo $(cat <&4); done' </dev/null
		echo >&3; cat <&4; wait $!; `+each+`echo $(cat "a job/in/b$i"); done`), strings.Repeat("old 1 2 3\n", 3*48))
}

func TestAReaderOnOverlayfsGetsNothingThatAnotherFolderWritesToAnotherName(t *testing.T) {
	t.Parallel()
	expect(t, "what the writer and the reader got", inMountNamespace(t, `mkdir l; mount -t tmpfs none l; mkdir -p l/{lower/in,upper,work}; mkfifo go ready
		for i in 1 2 3; do echo old >l/lower/a$i; ln l/lower/{a,in/b}$i; done
		mount -t overlay none "a job" -o userxattr,lowerdir=l/lower,upperdir=l/upper,workdir=l/work
		`+chipThatStays+`
		rk exec --dir "a job" sh -ec 'exec 4<a1 5<a2 6<a3; echo; read x; echo $(cat <&4) $(cat <&5) $(cat <&6) $(cat a1 a2 a3)' <go >ready &
		exec 3>go 4<ready; read <&4
		rk exec --dir "a job/in" sh -ec 'mv b1 c1; echo x >>c1; ln b2 c2; echo x >>c2; echo x >>b3; echo $(cat c1 c2 b2 b3)' </dev/null
		echo >&3; cat <&4; wait $!`), "old x old x old x old x\nold old old old old old\n")
}

func TestNamesOnOverlayfsAreApartIfAnotherFolderHasMetOne(t *testing.T) {
	t.Parallel()
	expect(t, "what the readers got", inMountNamespace(t, `mkdir l; mount -t tmpfs none l; mkdir -p l/{lower/{in,out},upper,work}
		for i in 1 2 3; do echo old >l/lower/out/a$i; ln l/lower/{out/a,in/b}$i; done
		mount -t overlay none "a job" -o userxattr,lowerdir=l/lower,upperdir=l/upper,workdir=l/work
		`+chipThatStays+`
		rk exec --dir "a job/out" sh -c 'ls -l >/dev/null'
		rk exec --dir "a job" sh -ec 'exec 3<in/b1; echo new >>in/b1; echo $(cat <&3)
			exec 3<in/b2 4<out/a2; echo new >>out/a2; echo $(cat <&3), $(cat <&4)
			exec 3<out/a3 4<in/b3; echo new >>in/b3; echo $(cat <&3), $(cat <&4)'`), "old new\nold, old new\nold, old new\n")
}

func TestADescriptorOnOverlayfsFollowsTheNameThatWasOpened(t *testing.T) {
	t.Parallel()
	followNamesOnOverlayfs(t, "%a %h %s", ":")
}

// Links are not compared: a removed name of a lower layer may count one fewer than on Linux, which keeps the old count.
func TestADescriptorOnOverlayfsFollowsItsNameWithNoInotify(t *testing.T) {
	t.Parallel()
	followNamesOnOverlayfs(t, "%a %s", "echo 0 >/proc/sys/user/max_inotify_instances")
}

func followNamesOnOverlayfs(t *testing.T, format, setUp string) {
	// The host makes the changes that are printed, and answers on stdin.
	calls := `both() { exec 3<a$1 4<$2b$1; }; show() { for fd in 3 4; do echo $fd $(cat <&$fd) $(stat -Lc "` + format + `" /dev/fd/$fd); done >&2; }
		host() { echo "$1"; read done; }
		both 1; echo new >>b1; test /dev/fd/4 -ef b1; test ! a1 -ef b1; show; echo more >>a1; echo last >>b1; show
		both 2; echo new >>a2; show
		both 3; mv b3 c3; echo new >>c3; show
		both 4; ln b4 c4; echo new >>c4; show
		both 5; chmod 600 b5; echo new >>b5; rm b5; show
		both 6; host "echo new >>b6"; show
		both 7; host "mv a7 c7; echo new >>c7"; show
		both 8; rm b8; echo new >>a8; show
		exec 3<a9; both 9 in/; echo new >>in/b9; show
		both 0; echo new >>b0; show
		grep -r . | LC_ALL=C sort >&2`
	expect(t, "the differences from Linux", inMountNamespace(t, setUp+`; mkdir l linux; mount -t tmpfs none l; mkdir -p l/{lower/in,upper,work,upper2,work2}; mkfifo done
		for i in $(seq 9); do echo old >l/lower/a$i; ln l/lower/{a,b}$i; done; mv l/lower/b9 l/lower/in; : >l/lower/a2
		for u in upper upper2; do echo old >l/$u/a0; ln l/$u/{a,b}0; done
		mount -t overlay none "a job" -o userxattr,lowerdir=l/lower,upperdir=l/upper,workdir=l/work
		mount -t overlay none linux -o userxattr,lowerdir=l/lower,upperdir=l/upper2,workdir=l/work2
		obey() { while read -r line; do (cd "$1"; eval "$line"); echo; done >done; }
		job '`+calls+`' <done 2>said | obey "a job"; (cd linux; sh -ec '`+calls+`') <done 2>wanted | obey linux
		diff wanted said; diff -r linux "a job"; wc -l <said`), "52\n")
}

func TestEachPathOfAFileHasItsOwnMountsRights(t *testing.T) {
	t.Parallel()
	expect(t, "the output", inMountNamespace(t, `cd "a job"; mkdir source view; printf '#!/bin/sh\n' >source/f; chmod 755 source/f
		mount --bind source view; mount -o remount,bind,ro,noexec view; cd ..
		for first in source view; do
			job "cat $first/f >/dev/null; echo '#' >>source/f; cmp source/f view/f; source/f; test -w source/f; mv source/f source/g; chmod 700 source/g; mv source/g source/f
				for call in ': >view/f' 'chmod 0 view/f' 'truncate -s 0 view/f' 'touch view/f' 'test -w view/f' view/f; do (eval \"\$call\") 2>/dev/null && echo \$call; done; :"
		done; cat "a job/source/f"; stat -c %a "a job/source/f"`), "#!/bin/sh\n#\n#\n700\n")
}

func TestAJobSeesTheHostsNumbersAndDevices(t *testing.T) {
	t.Parallel()
	expect(t, "the output", inMountNamespace(t, `cd "a job"; mkdir -p b/cache; mount -t tmpfs none b/cache; : >b/cache/kept; mknod node c 0 0; mknod b/gone c 0 0; cd ..
		job 'echo >f; mkdir d b/cache/d; ln -s f l; echo >b/cache/new; stat -c %i f d l b/cache/new b/cache/kept >numbers
			echo removed >t; exec 3<t; rm t; cat <&3 >u; cat u
			stat -c %d b/cache b/cache/* | uniq | wc -l; rm -rf --one-file-system b 2>/dev/null || ls b b/cache; stat -c %F node'
		cd "a job"; stat -c %i f d l b/cache/new b/cache/kept | diff - numbers`), "removed\n1\nb:\ncache\n\nb/cache:\nd\nkept\nnew\ncharacter special file\n")
}

// onFUSE runs a script as root, with mounts of its own. It is to mount "p", in which `$job` runs a program.
func onFUSE(t *testing.T, script string) *session {
	need.Root(t, "to mount")
	if _, err := os.Stat("/dev/fuse"); err != nil {
		t.Skip(err)
	}
	debian(t)
	prelude := `mkdir p; trap 'cd /; umount -l "$top/p"' EXIT; top=$PWD; job="$rookery run --kernels 3 --image ` + imageName + ` --dir p --"; `
	cmd := exec.CommandContext(within(t, 1), "unshare", "-m", "sh", "-ec", prelude+script)
	cmd.Dir, cmd.Env = t.TempDir(), append(os.Environ(), "rookery="+rookery(t).Path, "TMPDIR="+t.TempDir())
	return begin(t, cmd)
}

func TestTwoFilesWithOneNumberAreNeverTakenForOne(t *testing.T) {
	t.Parallel()
	need.Programs(t, "bindfs")
	expect(t, "the files", onFUSE(t, `for d in a b; do mkdir -p disk-$d both/$d; mount -t tmpfs none disk-$d; done; mkdir disk-a/top disk-a/spare disk-b/spare disk-b/top
		for d in a b; do mount --bind disk-$d/top both/$d; echo $d >both/$d/file; done; bindfs --no-allow-other both p
		$job sh -ec 'ln a/file a/link; mv a/link a/moved; cat a/*; rm a/moved'
		$job sh -c 'cat a/file; echo x >>b/file' || echo $?; cat both/*/file`).ends(0, "one inode number"), "a\na\na\n125\na\nb\n")
}

const onExFAT = `truncate -s 16M disk; mkfs.exfat disk >&2; loop=$(losetup -f --show disk); mount.exfat-fuse $loop p >&2; losetup -d $loop; `

func TestAFolderThatIgnoresCaseDoesSoForAJob(t *testing.T) {
	t.Parallel()
	need.Programs(t, "mkfs.exfat", "mount.exfat-fuse")
	expect(t, "the output", onFUSE(t, onExFAT+`mkdir p/Dir p/Empty; echo mine >p/Config.h; echo >p/Dir/Gone
		$job sh -ec 'test ! -e other; cat config.h; echo more >>CONFIG.H; rm dir/gone; test ! -e Dir/Gone; mkdir New; echo 1 >new/a; echo 2 >>NEW/A
			echo 3 >empty/b; cat empty/B; mv EMPTY/B dir/C; mkdir dir 2>/dev/null || find . | LC_ALL=C sort | xargs'
		cat p/Config.h p/New/a`).ends(0), "mine\n3\n. ./Config.h ./Dir ./Dir/C ./Empty ./New ./New/a\nmine\nmore\n1\n2\n")
}

func TestAJobSeesNoLedgers(t *testing.T) {
	t.Parallel()
	expect(t, "the names", inMountNamespace(t, `mkdir "a job"/rookery-ledgers-{7,notes}; job '! mkdir rookery-ledgers-8 && ls' 2>/dev/null`), "rookery-ledgers-notes\n")
}

func TestLinksOnFUSEAreNoTwins(t *testing.T) {
	t.Parallel()
	need.Programs(t, "bindfs")
	expect(t, "the output", onFUSE(t, `mkdir disk; echo old >disk/lib.1; ln -s lib.1 disk/lib; bindfs --no-allow-other --resolve-symlinks disk p
		$job sh -ec 'cat lib lib.1; for i in 1 2 3; do echo $i >new; ln new o$i; rm new; sleep 0.1; done; cat o*'`).ends(0), "old\nold\n1\n2\n3\n")
}

func TestTheHostDecidesWhichSpellingsAreOneName(t *testing.T) {
	t.Parallel()
	need.Programs(t, "mkfs.exfat", "mount.exfat-fuse")
	const micro, mu = "\u00b5", "\u03bc"
	expect(t, "the output", onFUSE(t, onExFAT+`$job sh -ec 'echo first >A; cat a; echo 1 >`+micro+`; echo 2 >`+mu+`; echo 3 >É; echo 4 >>é; echo 5 >Readme
			perl -e "rename(q(Readme), q(README)) or die"; mkdir Dir; perl -e "rename(q(dir), q(DIR)) or die"; echo 6 >dir/f; LC_ALL=C ls | xargs'
		cd p; LC_ALL=C ls | xargs; cat `+micro+` `+mu+` É README DIR/f`).ends(0),
		"first\n"+strings.Repeat("A DIR README "+micro+" É "+mu+"\n", 2)+"1\n2\n3\n4\n5\n6\n")
}

func TestANewFIFONeverHasTheNumberOfAnOpenOne(t *testing.T) {
	t.Parallel()
	need.Programs(t, "mkfs.ext4")
	expect(t, "the output", onFUSE(t, `truncate -s 16M disk; mkfs.ext4 -q disk; mount -o loop disk p
		$job perl -e 'for (1..10) { system "mkfifo", "f"; open F, "+<", "f" or die; unlink "f"; system "mkfifo", "f"; print "same" if (stat F)[1] == (stat "f")[1]; unlink "f" }'`).ends(0), "")
}
