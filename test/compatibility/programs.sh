# Lists the cases of a kind ($1: stress or use), or runs those named, and reports as Go's tests do.

stressors='vm vm-addr mmap mmapaddr mmapfixed mmapmany mprotect mremap madvise brk malloc shm
    fork vfork pthread wait kill zombie signal sigpipe sigq sigsegv sigsuspend futex mutex sem
    pipe pipeherd fifo eventfd poll epoll sock sockpair udp timerfd pty
    access chdir chmod copy-file dentry dir dirdeep dup fallocate fcntl filename flock fstat getdent
    hdd link lockf lockofd memfd open rename seek sendfile symlink touch utime'

stress() { stress-ng --verify --"$1" 2 --timeout 2 --vm-bytes 16M --mmap-bytes 16M --mremap-bytes 4M --hdd-bytes 16M --fallocate-bytes 16M --copy-file-bytes 128M; }

use_bash_pipelines() {
    [ "$(seq 20000 | sort -rn | tee >(wc -l >count) | sed -n 1p)" = 20000 ]
    diff <(seq 5) <(printf '%s\n' {1..5})
    coproc cat
    echo hello >&"${COPROC[1]}"
    read -r line <&"${COPROC[0]}"
    [ "$line" = hello ]
    ! read -rt 0.1 <&"${COPROC[0]}"
}

use_bash_jobs() {
    trap 'got=1' USR1
    kill -USR1 $BASHPID
    [ "$got" = 1 ]
    sleep 100 &
    kill -STOP $!; kill -CONT $!; kill $!
    wait $! || [ $? = 143 ]
    timeout 0.2 sleep 100 || [ $? = 124 ]
    [ "$(seq 40 | xargs -P8 -n1 sh -c 'echo $0' | awk '{s += $1} END {print s}')" = 820 ]
}

use_bash_on_a_terminal() {
    python3 - <<'END'
import os, pty
pid, fd = pty.fork()
if pid == 0:
    os.execvpe("bash", ["bash", "--norc"], {"PS1": "ready>", "PATH": "/usr/bin", "TERM": "dumb"})
for keys, want in [("", "ready>"), ("cat -n\nx\n", "1\tx"), ("\x1a", "Stopped"), ("fg\n", "cat -n"),
                   ("y\n", "2\ty"), ("\x03", "ready>"), ("echo $?\n", "130"), ("exit\n", "exit")]:
    os.write(fd, keys.encode())
    seen = b""
    while want.encode() not in seen:
        seen += os.read(fd, 999)
assert os.waitpid(pid, 0)[1] == 0
END
}

use_perl() {
    perl -MPOSIX -MIO::Socket::INET -MFile::Temp -Mthreads -e '
        my $server = IO::Socket::INET->new(Listen => 1, LocalAddr => "127.0.0.1") or die $!;
        unless (fork) { print { IO::Socket::INET->new("localhost:" . $server->sockport) } `echo hi`; exit 3 }
        readline($server->accept) eq "hi\n" or die; wait; $? == 3 << 8 or die;
        my $sum; $sum += $_->join for map { threads->create(sub { $_[0] ** 2 }, $_) } 1 .. 4; $sum == 30 or die;
        flock(File::Temp->new, 2) or die $!;
        $SIG{ALRM} = sub { exit 0 }; alarm 1; sleep 100; die'
}

use_git() {
    git config --global user.name Tester
    git config --global user.email tester@example.org
    git init -qb main one && cd one
    cp -r /usr/include/linux . && git add . && git commit -qm first
    git checkout -qb side && echo side >>linux/fs.h && git commit -qam side
    git checkout -q main && git mv linux/kd.h moved.h && git commit -qm move
    git merge -q --no-edit side && git gc -q && git fsck
    git clone -q "file://$PWD" ../two
    diff -r -x .git . ../two
}

cmake_project() {
    printf '%s\n' 'cmake_minimum_required(VERSION 3.20)' 'project(p C CXX)' 'find_package(Threads REQUIRED)' \
        'add_library(two SHARED two.c)' 'add_executable(main main.cc)' 'target_link_libraries(main two Threads::Threads)' \
        'enable_testing()' 'add_test(main main)' >CMakeLists.txt
    echo 'int two(void) { return 2; }' >two.c
    printf '%s\n' '#include <thread>' 'extern "C" int two();' \
        'int main() { int n; std::thread([&] { n = two(); }).join(); return n - 2; }' >main.cc
    cmake -B build -G "$1" && cmake --build build -j8 && ctest --test-dir build --no-tests=error
}

use_cmake_make() { cmake_project 'Unix Makefiles'; }
use_cmake_ninja() { cmake_project Ninja; ninja -C build | grep 'no work to do'; }

use_tools() {
    tar -C /usr/include -czf a.tgz linux && mkdir out && tar -C out -xf a.tgz && diff -r out/linux /usr/include/linux
    [ "$(find out -type f | wc -l)" = "$(find /usr/include/linux -type f | wc -l)" ]
    ps -eo pid,comm | grep -w "$$"
    df . && du -s out && free && uptime && flock a.tgz true && getent hosts localhost
}

kind=$1
shift
if [ $# = 0 ]; then
    if [ "$kind" = stress ]; then printf '%s\n' $stressors; else compgen -A function use_; fi
fi
for name; do
    echo "=== RUN $name"
    (
        set -e
        cd "$(mktemp -d)"
        if [ "$kind" = stress ]; then stress "$name"; else "$name"; fi
    )
    [ $? = 0 ] && echo "--- PASS: $name" || echo "--- FAIL: $name"
done
