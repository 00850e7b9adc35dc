#!/usr/bin/env bash
# Runs every check and every test, on a fresh Debian machine that has Go. The tests scale themselves
# to the cores. Only installing missing packages needs root.
#
#   ./test.sh          all of it
#   ./test.sh quick    every package with few seeds, and no whole chip: for use between edits
set -euo pipefail
cd "$(dirname "$0")"

packages=(slurmctld slurmd slurm-client munge
	make gcc libc6-dev gcc-riscv64-linux-gnu libc6-dev-riscv64-cross gcc-12-source qemu-user qemu-user-static
	chromium gdb-multiarch mmdebstrap docker-registry debian-archive-keyring util-linux xz-utils python3 jq acl)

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

work=$(mktemp -d)
trap 'jobs -pr | xargs -r kill; rm -rf "$work"' EXIT

# step says all that it has to say at its end, since others may be running.
step() {
	local name=$1 start=$SECONDS said
	shift
	said=$("$@" 2>&1) || echo "FAILED: $name" >>"$work/failed" || exit
	{ echo "== $name took $((SECONDS - start)) s"; grep -v '^$\|no test files]$' <<<"$said" || true; } | flock "$work" cat
}

# beside runs a lane of steps beside the others, on a machine that has the cores and the memory for that.
beside() {
	if [ "$(nproc)" -ge 8 ]; then
		"$@" &
		lanes+=($!)
	else "$@"; fi
}
lanes=()

# A lane records its own failures, unless it is killed.
await_lanes() {
	for lane in "${lanes[@]}"; do
		wait "$lane" || echo "FAILED: a lane of steps ended with status $?" >>"$work/failed"
	done
}

# Linters and simulations give way to the tests that wait by the real clock.
humbly() { nice -n 19 "$@"; }

run_tests() { go test -vet=off -timeout 60m "$@"; }
run_humbly() { humbly go test -vet=off -timeout 60m "$@"; }

# Each of the simulator's tests has a process of its own: many threads in one make the race detector twice as dear.
race_simulations() (
	run_humbly -race -short ./spec/search &&
		run_humbly -race -c -o "$work/sim.test" ./internal/replication/sim &&
		cd internal/replication/sim &&
		"$work/sim.test" -test.list '^Test' |
		GOMAXPROCS=4 humbly xargs -P "$(nproc)" -I {} "$work/sim.test" -test.short -test.timeout 60m -test.run '^{}$' |
			sed '/^PASS$/d'
)

lint() {
	step gofmt formatted
	step "go vet" humbly go vet ./...
	step staticcheck humbly go tool staticcheck ./...
	step "no cgo" humbly env CGO_ENABLED=0 go build -o /dev/null ./cmd/rookery
}

in_real_time() {
	step "packages in real time" run_tests "${real[@]}"
	step "race detector, in real time" run_tests -race -short "${real[@]}"
}

# These tests of ./test need no quiet host. With them goes what the others would otherwise wait for.
early='^Test(KernelIsDeterministic|RulesCatchBreaches|LayersKnowNothingOfEachOther|CheckFindsPlantedBugs|TheDebianImageIsMade)$'
prepare() {
	step "rules, and the image" run_tests -count=1 -run "$early" ./test
	step "Go's library for guests" humbly env GOOS=linux GOARCH=riscv64 CGO_ENABLED=0 go build std
}

everything() {
	beside lint
	beside in_real_time
	beside prepare
	beside step "packages in simulation" run_humbly "${simulated[@]}"
	# Kernel code and the models, but for their search, start no goroutine: the race detector would only make them ten times slower.
	beside step "race detector, in simulation" race_simulations
	await_lanes
	# These have the host to themselves. Each starts whole chips, so fewer run at once than there are cores.
	step "tests on real chips" run_tests -count=1 -parallel $(($(nproc) / 3 + 2)) -skip "$early" ./test
}

quick() {
	mapfile -t others < <(printf '%s\n' "${simulated[@]}" | grep -vxE 'rookery/internal/(kernel|replication/sim)')
	beside step gofmt formatted
	beside step "go vet" humbly go vet ./...
	beside step "packages in real time" run_tests -short "${real[@]}"
	beside step rules run_tests -short -skip PlantedBugs ./test
	beside step "packages in simulation" run_humbly -short "${others[@]}"
	beside step "the simulators, with two seeds" run_humbly -short -skip 'KillAtEveryStep|SlowBackup' ./internal/kernel ./internal/replication/sim -seeds 2
	await_lanes
}

case ${1:-everything} in
everything | quick) ;;
*) echo "usage: $0 [quick]" >&2 && exit 2 ;;
esac
install_missing
simulation='^rookery/(internal/kernel|internal/replication/sim|spec)(/|$)'
mapfile -t simulated < <(go list ./... | grep -E "$simulation")
mapfile -t real < <(go list ./... | grep -vE "$simulation" | grep -vx rookery/test)
step build go build ./... # once, and not in each lane
"${1:-everything}"

if [ -e "$work/failed" ]; then
	cat "$work/failed"
	exit 1
fi
echo "all checks passed in $SECONDS s"
