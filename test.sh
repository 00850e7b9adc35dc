#!/usr/bin/env bash
# Runs every check and every test. It prints the tests that failed, were skipped or were slow, and last their counts.
#
#   ./test.sh          all of it. As root on Debian it first installs the packages that it needs.
#                      Otherwise it skips each test that needs root, or a program that is missing
#   ./test.sh quick    every package with few seeds, and no whole chip: for use between edits.
#                      It needs only Go and riscv64-linux-gnu-gcc, and installs nothing
set -euo pipefail
cd "$(dirname "$0")"

cross_compiler=(gcc-riscv64-linux-gnu libc6-dev-riscv64-cross)
packages=("${cross_compiler[@]}" gcc libc6-dev gcc-12-source make ninja-build git perl python3 qemu-user qemu-user-static
	slurmctld slurmd slurm-client munge chromium gdb-multiarch strace mmdebstrap debian-archive-keyring docker-registry
	util-linux xz-utils acl e2fsprogs squashfs-tools iproute2 nftables cmake meson dejagnu llvm-14-tools)

install_missing() {
	local missing=() package
	for package in "${packages[@]}"; do
		[ "$(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null)" = installed ] || missing+=("$package")
	done
	[ ${#missing[@]} -gt 0 ] || return 0
	apt-get update || echo "some package lists could not be updated; trying with the rest"
	DEBIAN_FRONTEND=noninteractive apt-get install -y --no-install-recommends "${missing[@]}"
}

# step NAME COMMAND... runs a command and counts its tests: see test/step.
# The shell makes background commands ignore SIGINT and SIGQUIT, and the tests' clients must not inherit that.
step() { env --default-signal=INT,QUIT "$work/step" "$work/counts" "$@"; }

# beside runs a lane of steps beside the others, on a machine that has the cores for that.
beside() {
	if [ "$(nproc)" -ge 8 ]; then
		"$@" &
		lanes+=($!)
	else "$@"; fi
}
lanes=()

# A lane counts its own failures, unless it is killed.
await_lanes() {
	local lane
	for lane in "${lanes[@]}"; do
		wait "$lane" || echo "0 1 0 a lane of steps, with status $?" >>"$work/counts"
	done
	lanes=()
}

# Linters and simulations give way to the tests that wait by the real clock.
humbly=(chrt --idle 0)
go_test=(go test -json -vet=off -timeout 75m)

# Each of the simulator's tests has a process of its own: many threads in one make the race detector twice as dear.
# Kernel code and the models, but for their search, start no goroutine: the race detector would only make them ten times slower.
race_simulations() {
	step "race detector, on the search of models" "${humbly[@]}" "${go_test[@]}" -race -short ./spec/search
	step "race detector, in simulation" "${humbly[@]}" bash -eo pipefail -c '
		cd internal/replication/sim
		go test -vet=off -race -c -o "$0"
		trap "cat $0.*.json" EXIT
		"$0" -test.list ^Test | GOMAXPROCS=4 xargs -P "$(nproc)" -I {} sh -c \
			"go tool test2json -t -p internal/replication/sim $0 -test.v=test2json -test.short -test.timeout 60m -test.run ^{}\$ >$0.{}.json"
	' "$work/sim.test"
}

lint() {
	step gofmt sh -c '! gofmt -l . 2>&1 | grep .'
	step "go vet" "${humbly[@]}" go vet ./...
}

lint_fully() {
	lint
	step staticcheck "${humbly[@]}" go tool staticcheck ./...
	step "no cgo" "${humbly[@]}" env CGO_ENABLED=0 go build -o /dev/null ./cmd/rookery
}

# The tests of ./test run in groups, each a list of names without their "Test". A test that is named nowhere runs with the rest.
# These need no quiet host. With them goes what the others would otherwise wait for.
early='KernelIsDeterministic|RulesCatchBreaches|LayersKnowNothingOfEachOther|CheckFindsPlantedBugs|.*Failpoint.*|TheDebianImageIsMade'
# These want sixteen cores on which nothing else runs.
wide=(Workloads 'ThreadsSpreadWhereCoresAreFree|ThreadsOn64Kernels|MessagesOfAChange|NoJobStarvesAnother|GoInImage|GCCTorture')
# This has so many subtests that it would hold up any group. It starts first.
longest=BuildsComeOutAsOnLinux
# These do not call t.Parallel, so each has its cores to itself. The longest come first, so that the lanes end together.
alone=(KillAtEveryRealStep OneSceneOfTheAudit PromisesOnHosts Guests Promises 'ResumeUnderLoad|BuildsAreRightWhenTheOneHostsClockIsWrong'
	'AHostWithTooManyGuestsKeepsToItsMemory|Hogs' 'OpenBugs|GuestsWhileHarried' Demo)

prepare() {
	step "rules, and the image" "${go_test[@]}" -count=1 -run "^Test($early)\$" ./test
	step "Go's library for guests" "${humbly[@]}" env GOOS=linux GOARCH=riscv64 CGO_ENABLED=0 go build std
}

# take_groups CORES AT_ONCE GROUP... runs each group that no other lane has taken yet.
take_groups() {
	local group name
	for group in "${@:3}"; do
		name=${group%%|*}
		mkdir "$work/taken.$name" 2>/dev/null || continue
		[ "$name" = "$group" ] || name+=" and others"
		step "real chips, $name" taskset -c "$1" "${go_test[@]}" -count=1 -parallel "$2" -run "^Test($group)\$" ./test
	done
}

# in_lanes WIDTH AT_ONCE GROUP... divides the cores into lanes of WIDTH, and runs the groups in those.
in_lanes() (
	lanes=() IFS=,
	for ((first = 0; first + $1 <= ${#cores[@]}; first += $1)); do
		beside take_groups "${cores[*]:first:$1}" "${@:2}"
	done
	await_lanes
)

# Many tests on real chips judge by the real clock, so groups that run at once share no core.
# Each test starts whole chips, so fewer run at once than there are cores.
on_real_chips() {
	local cores most parts i rest=()
	most=$(awk '/^MemTotal:/ { print int($2 / 2^20 / 1.8) }' /proc/meminfo) # a core's tests need 1.8 GiB
	mapfile -t cores < <(sed -n 's/^Cpus_allowed_list:\s*//p' /proc/self/status | tr , '\n' | awk -F- '{ for (i = $1; i <= $NF; i++) print i }')
	cores=("${cores[@]:0:most}")
	if [ ${#cores[@]} -lt 16 ]; then
		await_lanes
		step "real chips" "${go_test[@]}" -count=1 -parallel $((${#cores[@]} / 3 + 2)) -skip "^Test($early)\$" ./test
		return
	fi

	go test -vet=off -list . ./test | sed -n 's/^Test//p' |
		grep -vxE "$(printf '%s\n' "$early" "$longest" "${wide[@]}" "${alone[@]}")" >"$work/rest" ||
		{ echo "0 1 0 listing the tests of ./test" >>"$work/counts" && return; }
	parts=$((${#cores[@]} / 8))
	for ((i = 1; i <= parts; i++)); do rest+=("$(sed -n "$i~${parts}p" "$work/rest" | paste -sd '|')"); done
	in_lanes 8 6 "$longest" "${rest[@]}" "${alone[@]}"
	await_lanes # the computations, which have had only the time that the chips left idle
	in_lanes 16 12 "${wide[@]}"
}

# with_gcc runs steps of the race detector, which needs cgo.
with_gcc() {
	if command -v gcc >/dev/null; then
		"$@"
	else
		echo "SKIP the race detector: needs gcc, which is not installed"
		echo "0 0 1 race detector" >>"$work/counts"
	fi
}

# None of these steps needs a quiet host.
computations() {
	lanes=()
	beside step "packages in simulation" "${humbly[@]}" "${go_test[@]}" -skip '^TestPlantedBugsAreCaught$' "${simulated[@]}"
	# The search for each bug has ten minutes, so it must not give way.
	beside step "planted bugs" "${go_test[@]}" -run '^TestPlantedBugsAreCaught$' "${simulated[@]}"
	beside with_gcc step "race detector, on the processor" "${go_test[@]}" -race -short ./internal/riscv/...
	beside with_gcc race_simulations
	await_lanes
}

before_chips() {
	lanes=()
	mapfile -t others < <(printf '%s\n' "${real[@]}" | grep -v ^rookery/internal/riscv)
	beside lint_fully
	beside prepare
	beside step "packages in real time" "${go_test[@]}" "${real[@]}"
	beside with_gcc step "race detector, in real time" "${go_test[@]}" -race -short "${others[@]}"
	await_lanes
}

everything() {
	beside computations
	(before_chips)
	on_real_chips
}

without_chips() { step rules "${go_test[@]}" -short ./test | grep -v 'runs real chips$'; }

quick() {
	mapfile -t others < <(printf '%s\n' "${simulated[@]}" | grep -vxE 'rookery/internal/(kernel|replication/sim)')
	beside lint
	beside step "packages in real time" "${go_test[@]}" -short "${real[@]}"
	beside without_chips
	beside step "packages in simulation" "${humbly[@]}" "${go_test[@]}" -short "${others[@]}"
	beside step "the simulators, with two seeds" "${humbly[@]}" "${go_test[@]}" -short -skip 'KillAtEveryStep|SlowBackup' \
		./internal/kernel ./internal/replication/sim -seeds 2
	await_lanes
}

mode=${1:-everything}
case $mode in
everything | quick) ;;
*) echo "usage: $0 [quick]" >&2 && exit 2 ;;
esac
if [ "$mode" = everything ] && [ "$(id -u)" = 0 ] && command -v apt-get >/dev/null; then
	install_missing
	export ROOKERY_TEST_ALL_INSTALLED=1 # so a test that misses a program fails, and is not skipped
fi
if ! command -v riscv64-linux-gnu-gcc >/dev/null; then
	echo "the tests need riscv64-linux-gnu-gcc. On Debian: apt-get install ${cross_compiler[*]}" >&2
	exit 2
fi

work=$(mktemp -d)
trap 'jobs -pr | xargs -r kill; rm -rf "$work"' EXIT
go build -o "$work/step" ./test/step
simulation='^rookery/(internal/kernel|internal/replication/sim|spec)(/|$)'
mapfile -t simulated < <(go list ./... | grep -E "$simulation")
mapfile -t real < <(go list ./... | grep -vE "$simulation" | grep -vx rookery/test)
step build go build ./... # once, and not in each lane
"$mode"

echo "== all took $SECONDS s"
awk '{ passed += $1; failed += $2; skipped += $3 }
	$2 > 0 { sub(/^[0-9]+ [0-9]+ [0-9]+/, "FAILED:"); print }
	END { printf "%d passed, %d failed, %d skipped\n", passed, failed, skipped; exit (failed > 0) }' "$work/counts"
