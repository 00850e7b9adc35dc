#!/usr/bin/env python3
"""projects.py fetch | qemu ROOT [NAME...] | chip ROOKERY [NAME...]: times whole projects step by step, in the working folder.

`fetch` gets their sources, and `qemu` makes the reference in an unpacked image. `chip` uses the one of $ROOKERY_STATE, and compares every file with that.
The image needs cmake, ninja-build and libgtest-dev."""
import glob, hashlib, json, os, re, shutil, subprocess as sp, sys, time
J = os.getenv('J', '32')
PACKAGE = dict(configure='./configure', make=f'make -j{J}', check=f'make -j{J} check')
PROJECTS = {
    'ninja-build': dict(cmake='cmake -B b -G Ninja -DCMAKE_BUILD_TYPE=None -DCMAKE_CXX_FLAGS=-O2', ninja=f'ninja -C b -j{J}', test='cd b && ./ninja_test',
                        edit=f'echo "int edited;" >>src/graph.cc && ninja -C b -j{J}', nothing='ninja -C b'),
    'libogg': PACKAGE, 'libmd': PACKAGE}
ENTER = re.search(r'const enter = `(.*?)`', open(os.path.dirname(os.path.realpath(__file__)) + '/../../../internal/harness/rig/peer.go').read(), re.S)[1]
DATED = re.compile(r'\.log$|\.ninja_(log|deps)$|CMakeConfigureLog')

def sums(d):
    files = (os.path.join(p, f) for p, _, fs in os.walk(d) for f in fs)
    return {f[len(d):]: os.readlink(f) if os.path.islink(f) else hashlib.sha1(open(f, 'rb').read()).hexdigest() for f in files if not DATED.search(f)}

def run(name, command):
    """Each step is a job, in a folder that has the same path on both sides."""
    d = os.path.abspath(name + '.work'); shutil.rmtree(d, ignore_errors=True); sp.run(['cp', '-a', name, d], check=True); times = {}
    for step, script in PROJECTS[name].items():
        t = time.time(); r = sp.run(command(d) + ['sh', '-ec', script], stdin=sp.DEVNULL, stdout=sp.PIPE, stderr=sp.STDOUT, text=True); times[step] = time.time() - t
        if r.returncode: print(name, step, 'FAILED', r.stdout[-600:])
    return times, sums(d)

mode = sys.argv[1]
if mode == 'fetch':
    os.makedirs('apt/lists/partial', exist_ok=True); a = os.path.abspath('apt')
    mirror = next(u for u in sp.getoutput("apt-get indextargets --no-release-info --format '$(REPO_URI)'").split() if u.endswith('/debian/'))
    open('apt/list', 'w').write(f'deb-src [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] {mirror} trixie main\n')
    apt = f'cd apt; apt-get -qq -o Dir::Etc::SourceList={a}/list -o Dir::Etc::SourceParts=- -o Dir::Cache={a} -o Dir::State::Lists={a}/lists '
    sp.run(apt + 'update', shell=True, check=True)
    for name in PROJECTS:
        sp.run(f'{apt} source --download-only --tar-only {name} && mkdir ../{name} && tar -xf {name}_*.orig.tar.?z -C ../{name} --strip-components=1 --no-same-owner', shell=True)
for name in [] if mode == 'fetch' else sys.argv[3:] or PROJECTS:
    if mode == 'qemu':
        result = run(name, lambda d: ['env', '-i', 'PATH=/usr/bin:/bin', 'HOME=/root', *'unshare --map-root-user --mount --pid --kill-child sh -ec'.split(), ENTER, 'peer', shutil.which('qemu-riscv64-static'), sys.argv[2], d, '/job'])
        json.dump(result, open(name + '.json', 'w'))
        continue
    times, got = run(name, lambda d: [sys.argv[2], 'exec', '--mount', d + ':/job', '--cwd', '/job', '-e', 'PATH=/usr/bin:/bin', '--'])
    theirs, want = json.load(open(name + '.json'))
    print(name, *(f'{step} {t:.2f}/{theirs[step]:.1f}' for step, t in times.items()), f'x{sum(theirs.values()) / sum(times.values()):.2f}',
          len(want), 'files, different:', [f for f in sorted({*got, *want}) if got.get(f) != want.get(f)], flush=True)
