#!/usr/bin/env python3
"""thief.py PART COMMAND... runs a command while a process at nice -20 takes that part of each core's time, in pieces of 15 ms."""
import os, random, signal, subprocess, sys, time

PIECE, part, thieves = 0.015, float(sys.argv[1]), []
for core in os.sched_getaffinity(0):
    if pid := os.fork():
        thieves.append(pid)
        continue
    os.sched_setaffinity(0, {core})
    os.nice(-20)
    while True:
        time.sleep(random.uniform(0, 2) * PIECE * (1 - part) / part)
        until = time.thread_time() + PIECE
        while time.thread_time() < until:
            pass
try:
    sys.exit(subprocess.call(sys.argv[2:]))
finally:
    for pid in thieves:
        os.kill(pid, signal.SIGKILL)
