# diskless.sh ROOKERY HEAP ADDRESS... runs hosts that have no disk, in a namespace of mounts. Each has a guest, and no room for another.
# Of three, the last one's instance is killed before its guest starts. Of four, the last is lost with its guest, and removed.
# With LATE set, that instance is killed when only its own guest has started.
set -e
[ -d /var/tmp ] && work=/var/tmp || work=$PWD
exec 3<"$1" 4<"$2"
mount -t tmpfs -o size=2g,mode=700 none "$work" && cd "$work"
cat <&3 >rookery && cat <&4 >heap && chmod +x rookery heap
shift 2
export TMPDIR=$work
trap 'kill -9 $(jobs -p) 2>/dev/null; wait 2>/dev/null' EXIT
end=150
tell() { tail ./*.log ./*.out; tail -n 6 ./?/processes/[0-9].log; timeout 20 ./rookery status --state a; }
await() { until "$@" >/dev/null 2>&1; do ((SECONDS < end)) || { tell >&2; exit 1; }; sleep 0.1; done; }
family() { for pid; do echo $pid; family $(cat /proc/$pid/task/*/children); done; }
held() { for pid in $(family $1); do cat /proc/$pid/smaps_rollup; done 2>/dev/null | awk '/^Pss_(Anon|Shmem)/ { kib += $2 } END { print int(kib / 1024) }'; }
settled() { grep "$@" || ./rookery status --state a 2>&1 | grep "$reason"; }
reason='no host that can stand in has room'

(umask 77; head -c 32 /dev/urandom >key)
names=(a b c d) count=$#
((count == 3)) || echo 'lost_after = "10s"' >chip.toml
printf '[[cores]]\ntype = "big"\ncount = %d\n' $count >>chip.toml
for ((i = 1; i <= count; i++)); do printf '[[hosts]]\nname = "%s"\naddress = "%s"\n' ${names[i - 1]} ${!i}; done >>chip.toml
start() { ROOKERY_HOME=$work/$1.store ./rookery host --state $1 --chip chip.toml --name $1 --key key --host-memory 512m >$1.log 2>&1 & }
for h in ${names[@]:0:count}; do
	start $h
	hosts+=($!)
done
export ROOKERY_HOME=$work/a.store
await grep ready a.log
mkfifo silence
checkHosts() {
	for host in "${hosts[@]:0:3}"; do
		mib=$(held $host)
		((mib <= 512)) || echo "a host holds $mib MiB"
	done
}
guest() { ./rookery exec --state a ./heap $1 270 <>$2 >$1.out 2>&1 & }
if [ "$LATE" ]; then
	guest 2 silence
	await grep 'round 1' 2.out
	./rookery fault --state a kill 2 >&2
	await ./rookery exec --state a ./heap 2 1 </dev/null
	guest 0 silence
	guest 1 silence
	done_by_both() { grep 'round 1' 0.out && grep 'round 1' 1.out; }
	waits() { ./rookery status --state a 2>&1 | grep 'has no disk for the rest'; }
	over() { done_by_both || waits; }
	await over
	done_by_both || echo it waits
	checkHosts
	./rookery fault --state a restart 2 >&2
	await done_by_both
	echo it goes on
	exit
fi
for core in 0 1; do
	guest $core silence
	await grep 'round 1' $core.out
done
if ((count == 3)); then
	./rookery fault --state a kill 2 >&2
	guest 2 silence
	await settled 'round 1' 2.out
	grep 'round 1' 2.out || echo it waits
	checkHosts
	./rookery fault --state a restart 2 >&2
	await grep 'round 1' 2.out
else
	mkfifo rounds
	guest 2 silence
	guest 3 rounds
	await grep 'round 1' 2.out
	await grep 'round 1' 3.out
	kill -9 ${hosts[3]}
	end=$((SECONDS + 150)) # the removal is a scene of its own, and so is the return
	await grep 'host d was not heard from' a.log
	echo >rounds
	reason='has come from a lost host'
	await settled 'round 2' 3.out
	sleep 5 # in which its own instance must not begin to run it
	grep 'round 2' 3.out || echo it waits
	checkHosts
	start d
	end=$((SECONDS + 150))
	await grep 'round 2' 3.out
fi
echo it goes on
