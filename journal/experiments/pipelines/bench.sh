x=$(realpath ../candidate/journal/experiments); R=$PWD/rookery; export ROOKERY_HOME=$PWD/../home ROOKERY_STATE=$PWD/chip; rm -rf chip; $R up >/dev/null; mkdir -p t; cd t
echo 'int main(){return 0;}' > e.c; riscv64-linux-gnu-gcc -O2 -static e.c -o es;  riscv64-linux-gnu-gcc -O2 e.c -o ed; export QEMU_LD_PREFIX=/usr/riscv64-linux-gnu
t() { python3 $x/tiny-tests/tiny.py "$@" | sed -E 's/ [0-9]+ faults//; s/\(.*//; s/ ms//g' | xargs; }
t es 40 4 $R riscv64 >/dev/null
for c in "es 80 1" "es 200 4" "es 400 32" "ed 60 1" "ed 200 4"; do echo "$c: $(t $c $R riscv64); qemu $(t $c qemu-riscv64-static | cut -d' ' -f1)"; done
timeout 40 $x/pipelines/run $R "32 4096 20 8" "32 4096 200 8" "32 65536 200 8" "12 4096 1 32" "12 4096 20 32" "12 65536 20 32" "12 4096 200 16" "4 4096 100 32"
TEXT=1 timeout 20 $x/pipelines/run $R "32 4096 100 16"
cd ..; $R down; rm -rf chip; echo 4 cores; taskset -c 0-3 $R up --kernels 32 >/dev/null; taskset -c 0-3 timeout 20 $x/pipelines/run $R "12 4096 1 32" "12 4096 20 16" "12 65536 100 16"; $R down; lscpu | grep 'Model name'
