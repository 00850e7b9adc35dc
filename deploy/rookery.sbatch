#!/bin/sh
# Starts a chip on the nodes of a Slurm job, runs one program on it, and takes it down.
#
#	sbatch -N16 rookery.sbatch STATE KERNELS IMAGE --dir project -- make -j200
#
# STATE is a folder that all the nodes see. What follows IMAGE is for `rookery exec`, whose status is the job's.
#SBATCH --ntasks-per-node=1 --exclusive --no-kill

shared=$1 kernels=$2 image=$3
shift 3
state=$shared/$SLURMD_NODENAME ready=$shared/ready.$SLURM_JOB_ID
rm -f "$ready"

# The chip cannot start without a host that fails. Once it is ready it can go on, so then that is no bad exit.
srun --kill-on-bad-exit --no-kill --wait=0 sh -c '"$@" || [ -e "$0" ]' "$ready" \
	rookery host --state "$shared" --kernels "$kernels" --image "$image" &
hosts=$!
until [ -e "$state/chip.json" ] && rookery up --state "$state" 2>/dev/null; do # which only waits, on a host
	kill -0 $hosts 2>/dev/null || exit 125
	sleep 1
done
: >"$ready"
rookery exec --state "$state" "$@"
status=$?
rookery down --state "$state" || kill $hosts # one that is frozen would never end
wait
rm -f "$ready"
exit $status
