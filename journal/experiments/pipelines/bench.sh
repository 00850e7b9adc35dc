# Run in a checkout that has been built, beside one named candidate. With ./noheaps (links/no-heaps.patch) the links are that binary's.
x=$(realpath ../candidate/journal/experiments) R=$PWD/rookery
export ROOKERY_HOME=$PWD/../home ROOKERY_STATE=$PWD/chip
rm -rf chip; $R up --kernels 256 >/dev/null; mkdir -p t; cd t
echo 'int main(){return 0;}' >e.c; riscv64-linux-gnu-gcc -O2 -static e.c -o es; riscv64-linux-gnu-gcc -O2 e.c -o ed
t() { QEMU_LD_PREFIX=/usr/riscv64-linux-gnu python3 $x/tiny-tests/tiny.py "$@" | sed -E 's/ [0-9]+ faults//; s/\(.*//; s/ ms//g' | xargs; }
t es 40 4 $R riscv64 >/dev/null
for c in "es 80 1" "es 200 4" "es 400 32" "ed 60 1" "ed 200 4"; do echo "$c: $(t $c $R riscv64); qemu $(t $c qemu-riscv64-static | cut -d' ' -f1)"; done
timeout 40 $x/pipelines/run $R "32 4096 20 8" "32 4096 200 8" "32 65536 200 8" "12 4096 1 32" "12 4096 20 32" "12 65536 20 32" "12 4096 200 16" "4 4096 100 32"
TEXT=1 timeout 15 $x/pipelines/run $R "32 4096 100 16"
if [ -e ../noheaps ]; then
  riscv64-linux-gnu-gcc -O2 -w -static -fopenmp $x/habits/threads.c -o threads 2>/dev/null
  for a in "s 2000 60" "m 1500 0" "h 64000000 20000"; do
    echo "$a:" $(OMP_NUM_THREADS=32 qemu-riscv64-static threads $a | cut -d' ' -f4) $(timeout 8 $R exec --rm -e OMP_NUM_THREADS=32 ./threads $a | cut -d' ' -f4-6)
  done
fi
cd ..; $R down; rm -rf chip
[ -e noheaps ] && R=$PWD/noheaps
unset ROOKERY_STATE
RK_NOCKPT=1 timeout 60 $R bench toolchains --image links --parts lld,mold --beside 0 2>&1 | grep -E "wall|against|rookery:" | tr -s ' '
lscpu | grep 'Model name' | tr -s ' '
