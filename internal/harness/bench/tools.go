package bench

// ToolchainPackages is what the image of toolchains needs, beyond `rookery image debian`'s own.
const ToolchainPackages = "cargo,rustc,clang,lld,mold,llvm-19-dev,zlib1g-dev,libzstd-dev,golang-go,git,tcl," +
	"librust-anyhow-dev,librust-bstr-dev,librust-grep-dev,librust-ignore-dev,librust-lexopt-dev,librust-log-dev," +
	"librust-serde-json-dev,librust-termcolor-dev,librust-textwrap-dev,librust-serde-derive-dev,librust-walkdir-dev"

// A tool is a part of toolchains.
type tool struct {
	name string
	// source names a Debian source, which the job sees as /job once prepare has run in it, under qemu-user.
	source, prepare string
	// These make a lap. Below scale 1, small is timed if there is one.
	before, timed, small, after string
}

// ToolNames lists the parts of toolchains.
func ToolNames() (names []string) {
	for _, t := range tools {
		names = append(names, t.name)
	}
	return names
}

const (
	// linkLLVM puts every archive of LLVM's into one library, with the linker that follows it.
	linkLLVM = `-m elf64lriscv -shared --allow-multiple-definition -o all.so --whole-archive /usr/lib/llvm-19/lib/libLLVM*.a`
	// commitTree makes a repository of the sources that the image holds, and changes some files. The pause keeps git
	// from doubting its index, as it does for files that are no older than that.
	commitTree = `cp -r /usr/share/go-1.*/ /usr/share/cargo /usr/include . && sleep 1 && git init -q && git -c core.compression=0 add -A &&
		git -c user.name=a -c user.email=a@a -c gc.auto=0 commit -qm tree && for f in include/a*.h; do echo >>$f; done`
)

var tools = []tool{
	{
		name: "cargo", source: "rust-ripgrep",
		prepare: `rm Cargo.lock; sed -i '/^\[target.*musl/,$d' Cargo.toml; mkdir -p .cargo
			printf '[source.crates-io]\nreplace-with = "debian"\n[source.debian]\ndirectory = "/usr/share/cargo/registry"\n' >.cargo/config.toml`,
		before: `cp -r /job/. .`,
		timed:  `cargo build --release --offline`,
		small:  `cargo build --release --offline -p regex-syntax -p memchr`,
		after:  `find target/release -name '*.rlib' -o -name rg | sort | xargs sha256sum`,
	},
	{
		name: "thinlto", source: "sqlite3",
		prepare: `mkdir /tmp/build; cd /tmp/build
			make -f /job/Makefile.linux-gcc -j16 TOP=/job TCC='clang -O2 -flto=thin' AR='llvm-ar-19 cr' RANLIB=true libsqlite3.a shell.c
			clang -O2 -flto=thin -c shell.c
			find /job -mindepth 1 -delete; cp libsqlite3.a shell.o /job`,
		timed: `clang -O2 -flto=thin -fuse-ld=lld /job/shell.o /job/libsqlite3.a -lm -o made`,
		small: `llvm-ar-19 x /job/libsqlite3.a && ld.lld -pie --export-dynamic --unresolved-symbols=ignore-all [a-d]*.o -o made`,
		after: `sha256sum made`,
	},
	{name: "lld", timed: `ld.lld ` + linkLLVM, after: `cksum all.so`},
	{name: "mold", timed: `mold ` + linkLLVM, after: `cksum all.so`},
	{
		name:   "go",
		before: `export GOCACHE=$PWD/cache GOFLAGS=-trimpath CGO_ENABLED=0`,
		timed:  `go build -o made cmd/compile`,
		small:  `go build -o made cmd/gofmt`,
		after:  `sha256sum made`,
	},
	{name: "git-status", before: commitTree, timed: `git status --short >/tmp/found`, after: `cat /tmp/found`},
	{name: "git-grep", before: commitTree, timed: `git grep -n 'un[a-z]*able' >/tmp/found`, after: `cksum /tmp/found`},
}
