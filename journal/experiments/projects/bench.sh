#!/bin/bash
# bench.sh prepare | projects | corvid | pipelines | batch | probe: the steps of a measurement at full size. Run it in a checkout; it works beside that.
here=$(dirname "$(realpath "$0")") R=$PWD/rookery w=$PWD/../projects
export ROOKERY_HOME=$PWD/../home ROOKERY_STATE=$PWD/../chip
up() { $R up --image debian --kernels ${KERNELS:-256} ${WITHOUT:+--without $WITHOUT} >/dev/null; trap '$R down; rm -rf $ROOKERY_STATE' EXIT; }
case $1 in
prepare)
  go build -o rookery ./cmd/rookery &
  apt-get update -qq; apt-get install -y -qq mmdebstrap qemu-user-static debian-archive-keyring gcc-riscv64-linux-gnu libc6-dev-riscv64-cross >/dev/null; wait
  mkdir $w; cp -r . ../probe; (cd ../probe; python3 $here/../a-builds-path/probe.py; python3 $here/knobs.py; go build -o rookery ./cmd/rookery) &
  (cd $w; $here/projects.py fetch) &
  [ -e $ROOKERY_HOME/images/debian ] || $R image debian debian --with cmake,ninja-build,libgtest-dev; wait
  ROOKERY_STATE= $R bench build --quick --scale 0.1 --kernels 32 || exit # for its unpacked image, and Lua's source
  cd $w; cp -a $ROOKERY_HOME/rig/source-lua5.4 lua; cp -a $ROOKERY_HOME/rig/source-zlib zlib
  q() { $here/projects.py qemu $ROOKERY_HOME/rig/root-*/ $1; }
  q ninja-build & ninja=$! # the packages are nearly serial, as are its last steps
  while [ ! -x ninja-build.work/b/ninja_test ] && kill -0 $ninja; do sleep 1; done; q libogg & q libmd; wait ;;
projects) shift; up; cd $w; $here/projects.py chip $R "$@" ;;
corvid)
  cd $w
  for j in 8 64 256; do
    rm -rf work; cp -a lua work; $R run --image debian --chip corvid --dir work --report r.json -- make -C src -j$j lua SYSCFLAGS=-DLUA_USE_LINUX >/dev/null 2>&1
    python3 -c "import json; r=json.load(open('r.json')); print('-j$j: modelled %(modelled_seconds).2f, as placed %(as_run_seconds).2f' % r)"
    sha1sum work/src/lua
  done ;;
pipelines) up; timeout 30 $here/../pipelines/run $R "32 4096 20 8" "32 4096 200 8" "12 4096 20 32" "12 4096 200 16" "4 4096 100 32" ;;
batch) # what `bench build` runs, with the probe, once for each word of knobs.py: H is humble, and each S a spare core
  R=$PWD/../probe/rookery; export DBGLOG=$w/log; up; cd $w
  python3 -c "
import time
while 1: f = open('/proc/stat').readline().split(); print(time.time(), int(f[4]) + int(f[5]), flush=True); time.sleep(.5)" >idle.log &
  for knobs in $2; do
    echo $knobs >log.knobs; sleep 1
    rm -rf work; mkdir work; for i in 1 2 3 4 5 6; do cp -a lua work/l$i; done; for i in 1 2 3 4; do cp -a zlib work/zlib$i; done; : >log
    TIMEFORMAT="$knobs %R"; time $R exec --dir work -- sh -c 'for d in l?; do make -C $d/src -j8 lua SYSCFLAGS=-DLUA_USE_LINUX SYSLIBS=-Wl,-E >$d.log 2>&1 & done
      for d in z*[0-9]; do (cd $d; CFLAGS=-O2 ./configure && make -j8 && make test) >$d.log 2>&1 & done; wait'
    python3 ../probe/an.py log 4 t | awk '/^conf k/ { printf "%s ", $3 } END { print "" }'
  done; kill $!; python3 ../probe/an.py log 4 ${3:-twe} ;;
probe)
  R=$PWD/../probe/rookery; export DBGMSG=1 DBGLOG=$w/log; up; cd $w; rm -rf work; cp -a $2 work; shift 2
  for step; do : >log; $R exec --dir work -- sh -c "$step" >/dev/null 2>&1; python3 $here/waits.py log; done ;;
esac
