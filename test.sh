#!/usr/bin/env bash
# Runs every check and every test, on a fresh Debian machine that has Go. The tests scale themselves
# to the cores. Only installing missing packages needs root.
set -euo pipefail
cd "$(dirname "$0")"

packages=(slurmctld slurmd slurm-client munge
	make gcc libc6-dev gcc-riscv64-linux-gnu libc6-dev-riscv64-cross gcc-12-source qemu-user qemu-user-static
	chromium gdb-multiarch mmdebstrap docker-registry debian-archive-keyring util-linux xz-utils)

install_missing() {
	local missing=() sudo=()
	for package in "${packages[@]}"; do
		[ "$(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null)" = installed ] || missing+=("$package")
	done
	[ ${#missing[@]} -gt 0 ] || return 0
	[ "$(id -u)" = 0 ] || sudo=(sudo)
	"${sudo[@]}" apt-get update || echo "some package lists could not be updated; trying with the rest"
	"${sudo[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -y --no-install-recommends "${missing[@]}"
}

formatted() { ! gofmt -l . | grep .; }

failed=()
step() {
	local name=$1 start=$SECONDS
	shift
	echo "== $name"
	"$@" || failed+=("$name")
	echo "== $name took $((SECONDS - start)) s"
}

install_missing
mapfile -t units < <(go list ./... | grep -vx rookery/test)
# Kernel code and the models, but for their search, start no goroutine: the race detector would only make them ten times slower.
mapfile -t concurrent < <(printf '%s\n' "${units[@]}" | grep -v '^rookery/\(internal/kernel\|spec\)'; echo rookery/spec/search)

step gofmt formatted
step "go vet" go vet ./...
step staticcheck go tool staticcheck ./...
step "no cgo" env CGO_ENABLED=0 go build -o /dev/null ./cmd/rookery
step "tests of each package" go test -timeout 30m "${units[@]}"
step "race detector" go test -race -short -timeout 30m "${concurrent[@]}"
# Each of these starts whole chips, so fewer run at once than there are cores.
step "tests on real chips" go test -count=1 -timeout 60m -parallel $(($(nproc) / 3 + 2)) ./test

if [ ${#failed[@]} -gt 0 ]; then
	printf 'FAILED: %s\n' "${failed[@]}"
	exit 1
fi
echo "all checks passed"
