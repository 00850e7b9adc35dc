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
	util-linux xz-utils acl e2fsprogs xfsprogs squashfs-tools iproute2 nftables cmake meson dejagnu llvm-14-tools)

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

# list_tests FOLDER [race] builds a package's tests, and lists them for test/apart in $work/NAME.tests or $work/NAME.race.tests.
list_tests() {
	local binary=$work/${1##*/}${2:+.race}
	step "building the tests of $1${2:+ for the race detector}" bash -eo pipefail -c '
		go test -vet=off -c ${2:+-race} -o "$0" "./$1"
		"$0" -test.list "^(Test|Fuzz|Example)" | grep -vx TestPlantedBugsAreCaught | sed "s,\$, $1 $0${2:+ -test.short}," >"$0.tests"
	' "$binary" "$@"
}

lint() {
	step gofmt sh -c '! gofmt -l . 2>&1 | grep .'
	step "go vet" "${humbly[@]}" go vet ./...
}

lint_fully() {
	lint
	step staticcheck "${humbly[@]}" go tool staticcheck ./...
	step "no cgo" "${humbly[@]}" env CGO_ENABLED=0 go build -trimpath -o /dev/null ./cmd/rookery # as for a release
}

# The tests of ./test run in groups, each a list of names without their "Test". A test that is named nowhere runs with the rest.
# These need no quiet host.
early='KernelIsDeterministic|RulesCatchBreaches|LayersKnowNothingOfEachOther|CheckFindsPlantedBugs|.*Failpoint.*'
# The others would all wait for this.
image=TheDebianImageIsMade
# These want sixteen cores on which nothing else runs.
wide=(Workloads 'ThreadsSpreadWhereCoresAreFree|TheWorkloadOfThreads|ThreadsOn64Kernels|MessagesOfAChange|NoJobStarvesAnother|GoInImage|GCCTorture')
# This has so many subtests that it would hold up any group. It starts first.
longest=BuildsComeOutAsOnLinux
# These do not call t.Parallel, so each has its cores to itself. The longest come first, so that the lanes end together.
alone=(KillAtEveryRealStep OneSceneOfTheAudit PromisesOnHosts Guests Promises 'ResumeUnderLoad|BuildsAreRightWhenTheOneHostsClockIsWrong'
	'AHostWithTooManyGuestsKeepsToItsMemory|Hogs' 'OpenBugs|GuestsWhileHarried' Demo)

prepare() {
	lanes=()
	beside step "the image" "${go_test[@]}" -count=1 -run "^Test$image\$" ./test
	beside step "Go's library for guests" env GOOS=linux GOARCH=riscv64 CGO_ENABLED=0 go build std
	await_lanes
}

# take_groups CORES AT_ONCE GROUP... runs each group that no other lane has taken yet. A group may also be a function.
take_groups() (
	taskset -pc "$1" $BASHPID >/dev/null
	unset IFS
	for group in "${@:3}"; do
		name=${group%%|*}
		mkdir "$work/taken.$name" 2>/dev/null || continue
		[ "$name" = "$group" ] || name+=" and others"
		if [ "$(type -t "$group")" = function ]; then
			"$group"
		else step "real chips, $name" "${go_test[@]}" -count=1 -parallel "$2" -run "^Test($group)\$" ./test; fi
	done
)

# in_lanes WIDTH AT_ONCE GROUP... divides the cores into lanes of WIDTH, and runs the groups in those.
in_lanes() (
	lanes=() IFS=,
	for ((first = 0; first + $1 <= ${#cores[@]}; first += $1)); do
		beside take_groups "${cores[*]:first:$1}" "${@:2}"
	done
	await_lanes
)

# Many of these tests judge by the real clock, so groups that run at once share no core.
# Most start whole chips, so no more run at once than there are cores.
in_real_time() {
	local cores most parts i rest=()
	most=$(awk '/^MemTotal:/ { print int($2 / 2^20 / 2.4) }' /proc/meminfo) # a core's tests need 2.4 GiB
	mapfile -t cores < <(sed -n 's/^Cpus_allowed_list:\s*//p' /proc/self/status | tr , '\n' | awk -F- '{ for (i = $1; i <= $NF; i++) print i }')
	cores=("${cores[@]:0:most}")
	if [ ${#cores[@]} -lt 16 ]; then
		(packages_in_real_time)
		(serial_packages)
		await_lanes
		step "real chips" "${go_test[@]}" -count=1 -parallel $((${#cores[@]} / 3 + 2)) -skip "^Test($early|$image)\$" ./test
		return
	fi

	go test -vet=off -list . ./test | sed -n 's/^Test//p' |
		grep -vxE "$(printf '%s\n' "$early" "$image" "$longest" "${wide[@]}" "${alone[@]}")" >"$work/rest" ||
		{ echo "0 1 0 listing the tests of ./test" >>"$work/counts" && return; }
	parts=$((${#cores[@]} / 8))
	for ((i = 1; i <= parts; i++)); do rest+=("$(sed -n "$i~${parts}p" "$work/rest" | paste -sd '|')"); done
	in_lanes 8 8 packages_in_real_time serial_packages "$longest" "${rest[@]}" "${alone[@]}"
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

# These take a third of the simulations' time, and must not be left for last.
heaviest='EachCase|KillAtEveryStep|SIGKILLEndsABrawl|Invariants|Communication'

# Each test has a narrow process of its own, which collects its garbage seldom: see journal/the-time-of-the-tests.md.
# Kernel code starts no goroutine, so the race detector would only make it ten times slower.
simulations() {
	lanes=()
	beside list_tests internal/kernel
	beside list_tests internal/replication/sim
	beside with_gcc list_tests internal/replication/sim race
	await_lanes
	touch "$work"/{kernel,sim,sim.race}.tests # if one is missing, that has been counted
	{
		sed -nE "/^Test($heaviest) /p" "$work/kernel.tests"
		cat "$work/sim.race.tests"
		sed -E "/^Test($heaviest) /d" "$work/kernel.tests"
		cat "$work/sim.tests"
	} | sed -E '/\.race /!s/^\S+ \S+/& env GOGC=400 GOMEMLIMIT=6GiB/' >"$work/simulations"
	local cores=$(nproc)
	step simulations "${humbly[@]}" env GOMAXPROCS=$((cores < 4 ? cores : 4)) test/apart $((cores / 2 + 1)) "$work/simulations"
}

# None of these steps needs a quiet host.
computations() {
	lanes=()
	beside lint_fully
	beside simulations
	beside step "models, and parts of the kernel" "${humbly[@]}" "${go_test[@]}" "${modelled[@]}"
	beside with_gcc step "race detector, on the search of models" "${humbly[@]}" "${go_test[@]}" -race -short ./spec/search
	# The search for each bug has ten minutes, so it must not give way.
	beside step "planted bugs" "${go_test[@]}" -run '^TestPlantedBugsAreCaught$' "${simulators[@]}"
	await_lanes
}

# The tests of these take minutes in a row, and cannot share a process side by side.
serial=(internal/riscv/jit internal/replication/instance)

# test_serial [race]
test_serial() {
	local folder list=$work/serial${1:+.race}
	for folder in "${serial[@]}"; do
		list_tests "$folder" "$@"
		cat "$work/${folder##*/}${1:+.race}.tests" >>"$list"
	done
	step "${1:+race detector, }serial packages" test/apart $((($(nproc) + 1) / 2)) "$list"
}

serial_packages() {
	lanes=()
	beside test_serial
	beside with_gcc test_serial race
	await_lanes
}

packages_in_real_time() {
	lanes=()
	mapfile -t others < <(printf '%s\n' "${real[@]}" | grep -vxF "$(printf 'rookery/%s\n' "${serial[@]}")")
	beside step rules "${go_test[@]}" -count=1 -run "^Test($early)\$" ./test
	beside step "packages in real time" "${go_test[@]}" "${others[@]}"
	beside with_gcc step "race detector, in real time" "${go_test[@]}" -race -short "${others[@]}"
	await_lanes
}

everything() {
	beside computations
	(prepare)
	in_real_time
}

without_chips() { step rules "${go_test[@]}" -short ./test | grep -v 'runs real chips$'; }

quick() {
	beside lint
	beside step "packages in real time" "${go_test[@]}" -short "${real[@]}"
	beside without_chips
	beside step "models, and parts of the kernel" "${humbly[@]}" "${go_test[@]}" -short "${modelled[@]}"
	beside step "the simulators, with two seeds" "${humbly[@]}" "${go_test[@]}" -short -skip 'KillAtEveryStep|SlowBackup' \
		"${simulators[@]}" -seeds 2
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
simulators=(rookery/internal/kernel rookery/internal/replication/sim)
mapfile -t modelled < <(go list ./... | grep -E "$simulation" | grep -vxF "$(printf '%s\n' "${simulators[@]}")")
mapfile -t real < <(go list ./... | grep -vE "$simulation" | grep -vx rookery/test)
step build go build ./... # once, and not in each lane
"$mode"

echo "== all took $SECONDS s"
awk '{ passed += $1; failed += $2; skipped += $3 }
	$2 > 0 { sub(/^[0-9]+ [0-9]+ [0-9]+/, "FAILED:"); print }
	END { printf "%d passed, %d failed, %d skipped\n", passed, failed, skipped; exit (failed > 0) }' "$work/counts"
