package test

import (
	"testing"

	"golang.org/x/sys/unix"
)

// The job is root, so these tools do not keep what they make writable, as they would for the folder's user.
func TestAReadOnlyTreeIsUnpackedByAUserWhoIsNotRoot(t *testing.T) {
	t.Parallel()
	for name, job := range map[string]string{
		"tar": "tar xf m.tar -C out",
		"cp":  "cp -a m out",
		"all changes of names": `umask 222; mkdir out/m out/m/a out/m/a/b out/m/gone; rmdir out/m/gone; cd out/m
			echo 1 >a/new; mv a/new a/f; echo 2 >g; mv g a/b; ln a/f h; ln -s a/f l; : >x; rm -f x; find . -exec touch -hd @5 {} +`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := folderWith(t, `umask 22; mkdir -p out m/a/b; echo 1 >m/a/f; echo 2 >m/a/b/g; ln m/a/f m/h; ln -s a/f m/l
				find m -exec touch -hd @5 {} +; chmod -R a-w m; tar cf m.tar m`)
			t.Cleanup(func() { onHost(t, dir, "chmod -R u+w .") })
			const refused = "fails mkdir m/new; mkdir shut; chmod 555 shut; fails mkdir shut/new; "
			run(t, boundByModes(t, temporaryMachine(t).command(t, refused+job, "--dir", dir)))
			const tree = `find . -printf '%p %M %Ts %l\n' | sort; cat h a/b/g`
			expect(t, "the tree", onHost(t, dir+"/out/m", tree), onHost(t, dir+"/m", tree))
		})
	}
}

func TestTheCopyOfAReadOnlyFileKeepsItsExtendedAttributes(t *testing.T) {
	t.Parallel()
	dir := folderWith(t, "echo 1 >a")
	if err := unix.Setxattr(dir+"/a", "user.k", []byte("v"), 0); err != nil {
		t.Skip("the disk takes no extended attributes: ", err)
	}
	onHost(t, dir, "chmod 444 a")
	run(t, boundByModes(t, temporaryMachine(t).command(t, "cp -a a b", "--dir", dir)))
	value := make([]byte, 1)
	must(unix.Getxattr(dir+"/b", "user.k", value))(t)
	expect(t, "the attribute", string(value), "v")
	expect(t, "the copy", onHost(t, dir, "stat -c %a b; cat b"), "444\n1\n")
}
