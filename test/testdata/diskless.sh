# diskless.sh ROOKERY HEAP ADDRESS ADDRESS ADDRESS runs three hosts that have no disk, in a namespace of mounts.
# The third guest's kernel is then on the host of another, which has no room for both.
set -e
[ -d /var/tmp ] && work=/var/tmp || work=$PWD
exec 3<"$1" 4<"$2"
mount -t tmpfs -o size=2g,mode=700 none "$work" && cd "$work"
cat <&3 >rookery && cat <&4 >heap && chmod +x rookery heap
shift 2
export TMPDIR=$work
trap 'kill -9 $(jobs -p) 2>/dev/null; wait 2>/dev/null' EXIT
tell() { tail ./*.log ./*.out; tail -n 6 ./?/processes/[0-9].log; timeout 20 ./rookery status --state a; }
await() { until "$@" >/dev/null 2>&1; do ((SECONDS < 150)) || { tell >&2; exit 1; }; sleep 0.1; done; }
family() { for pid; do echo $pid; family $(cat /proc/$pid/task/*/children); done; }
held() { for pid in $(family $1); do cat /proc/$pid/smaps_rollup; done 2>/dev/null | awk '/^Pss_(Anon|Shmem)/ { kib += $2 } END { print int(kib / 1024) }'; }
settled() { grep 'round 1' 2.out || ./rookery status --state a 2>&1 | grep 'no host that can stand in has room'; }

(umask 77; head -c 32 /dev/urandom >key)
printf '[[cores]]\ntype = "big"\ncount = 3\n' >chip.toml
printf '[[hosts]]\nname = "%s"\naddress = "%s"\n' a $1 b $2 c $3 >>chip.toml
for h in a b c; do
	ROOKERY_HOME=$work/$h.store ./rookery host --state $h --chip chip.toml --name $h --key key --host-memory 512m >$h.log 2>&1 &
	hosts+=($!)
done
export ROOKERY_HOME=$work/a.store
await grep ready a.log
mkfifo silence
for core in 0 1 2; do
	((core < 2)) || ./rookery fault --state a kill 2 >&2
	./rookery exec --state a ./heap $core 270 <>silence >$core.out 2>&1 &
	((core == 2)) || await grep 'round 1' $core.out
done
await settled
grep 'round 1' 2.out || echo it waits
for host in "${hosts[@]}"; do
	mib=$(held $host)
	((mib <= 512)) || echo "a host holds $mib MiB"
done
./rookery fault --state a restart 2 >&2
await grep 'round 1' 2.out
echo it goes on
