#!/usr/bin/env bash
# Runs every check and every test. It prints the tests that failed, were skipped or were slow, and last their counts.
#
#   ./test.sh                  all of it. As root on Debian it first installs the packages that it needs.
#                              Otherwise it skips each test that needs root, or a program that is missing
#   ./test.sh quick            every package with few seeds, and no whole chip: for use between edits.
#                              It needs only Go and riscv64-linux-gnu-gcc, and installs nothing
#   ./test.sh only PATTERN     the tests that match, once
#   ./test.sh hunt [PATTERN]   the tests in real time that match, again and again, in rare orders
#
# test/runner does the work, and ./test.sh -h lists its flags.
set -euo pipefail
cd "$(dirname "$0")"

cross_compiler=(gcc-riscv64-linux-gnu libc6-dev-riscv64-cross)
packages=("${cross_compiler[@]}" gcc libc6-dev gcc-12-source make ninja-build git perl python3 qemu-user qemu-user-static
	slurmctld slurmd slurm-client munge chromium gdb-multiarch strace mmdebstrap debian-archive-keyring docker-registry
	util-linux xz-utils acl e2fsprogs xfsprogs bindfs exfat-fuse exfatprogs squashfs-tools iproute2 nftables cmake meson dejagnu llvm-14-tools)

install_missing() {
	local missing=() package
	for package in "${packages[@]}"; do
		[ "$(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null)" = installed ] || missing+=("$package")
	done
	[ ${#missing[@]} -gt 0 ] || return 0
	apt-get update || echo "some package lists could not be updated; trying with the rest"
	DEBIAN_FRONTEND=noninteractive apt-get install -y --no-install-recommends "${missing[@]}"
}

case ${1:-all} in
all | -store* | -times*)
	if [ "$(id -u)" = 0 ] && command -v apt-get >/dev/null; then
		install_missing
		export ROOKERY_TEST_ALL_INSTALLED=1 # so a test that misses a program fails, and is not skipped
	fi
	;;
esac
if ! command -v riscv64-linux-gnu-gcc >/dev/null; then
	echo "the tests need riscv64-linux-gnu-gcc. On Debian: apt-get install ${cross_compiler[*]}" >&2
	exit 2
fi

go mod download # some tests list the packages of every platform, and have no network
exec go tool runner "$@"
