"""A job begins, a host is added, and the job then runs away on that host, which has no disk for pages. The control adds no host."""
from rig import *
subprocess.run(["mount", "-t", "tmpfs", "none", WORK], check=True)
subprocess.run(["cp", "rookery", "guest", WORK], check=True)
os.chdir(WORK)
if not WORK.startswith("/var/tmp"): subprocess.run(["mount", "-t", "tmpfs", "none", "/var/tmp"], check=True)
chip = Chip("abc", 12, "512m", later="d").begin()
hog = subprocess.Popen([ROOKERY, "exec", "--state", "a", "--via", "0", GUEST, "hog"], env=chip.env("a"), stdin=subprocess.PIPE)
until(lambda: "running" in chip.ask("a", "jobs")[1], 30, "the job did not begin")
if not CONTROL:
    chip.start("d")
    until(lambda: "rookery" in chip.log("d"), 20)
    chip.ask("a", "hosts", "add", "d", chip.address("d"))
    until(lambda: 0 in (chip.kernels("a").get("d") or []), 60, "kernel 0 did not go to d")
until(lambda: chip.whole("a"), 60, "the chip did not become whole")
time.sleep(6)
hog.stdin.write(b"\n"), hog.stdin.flush()
until(lambda: hog.poll() is not None, 40)
small = chip.ask("a", "exec", "--via", 0, GUEST, timeout=30)[0]
if small == 0: end(0, f"ok: the new job ran, and the hog's status is {hog.poll()}")
end(1, f"BUG: a new job of 3 MiB gave {small} in 30 s, and the hog's status is {hog.poll()}")
