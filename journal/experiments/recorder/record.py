"""record.py FOLDER SCENE SEED: runs one scene, and leaves FOLDER/record."""
import asyncio, concurrent.futures, glob, os, random, shutil, sys, traceback
from rig import *
import endings, stories

COMMON = "kill kill kill-keeper kill-all stay-dead pause pause-keeper block cut mute link delay wipe kill-server pause-server prune down drain roll roll-killed".split()
HOSTS = COMMON + "kill-host kill-host kill-hosts pause-host cut-host".split()
SCENES = {
    "one": dict(hosts=0, kernels=8, faults=COMMON + ["power", "power"], ending="backups"),
    "small": dict(hosts=0, kernels=4, faults=COMMON + ["power"], ending="give_up"),
    "wide": dict(hosts=0, kernels=64, faults=COMMON + ["power"], ending="reread"),
    "port": dict(hosts=1, kernels=8, faults=COMMON + ["kill-hosts"], ending="reread"),
    "three": dict(hosts=3, kernels=9, faults=HOSTS + ["wipe-host"], ending="give_up"),
    "five": dict(hosts=5, kernels=10, failures=2, lost_after=6, faults=HOSTS + ["lose-host", "kill-two"], ending="reread"),
}


async def main(work, name, seed):
    random.seed(seed)
    asyncio.get_running_loop().set_default_executor(concurrent.futures.ThreadPoolExecutor(64))
    scene = SCENES[name]
    if os.environ.get("FAULTS"): scene["faults"] = os.environ["FAULTS"].split(",")
    rig, stop, open_stories = Rig(work, scene, seed), asyncio.Event(), {}
    rig.words = set()
    rig.write("scene", name=name, seed=seed, **scene)
    await rig.up()
    if not await rig.whole(): sys.exit(f"the chip did not start: {rig.last}")
    kinds = os.environ["STORIES"].split(",") if os.environ.get("STORIES") else list(stories.STORIES)
    rig.calm = {flags: await stories.seeded_run(rig, flags) for flags in stories.SEEDS if "seeded" in kinds}

    async def tell(kind, f):
        n = f"n{next(numbers)}"
        os.makedirs(d := f"{work}/f/{n}")
        r = open_stories[n] = dict(story=kind, n=n, sent=now())
        try: skip = await f(rig, r, d, n)
        except Exception: skip, r["exception"] = None, traceback.format_exc()
        if not skip: rig.file.write(json.dumps(dict(r, kind=kind, got=now()), default=lambda c: c.r) + "\n")
        del open_stories[n]
        shutil.rmtree(d, ignore_errors=True)

    async def worker(i):
        deck = []
        while not stop.is_set():
            deck = deck or random.sample(kinds, len(kinds))
            kind = deck.pop()
            await asyncio.wait([asyncio.create_task(tell(kind, stories.STORIES[kind])) for _ in range(random.choice([1] * 7 + [3]))], timeout=30)
            await nap(random.choice([0, 0, 0.2, 2]))

    tasks = [asyncio.create_task(t) for t in [stories.teller(rig, i, stop) for i in range(4)] + [worker(i) for i in range(int(os.environ.get("WORKERS", 7)))]]
    whole = await rig.faults(float(os.environ.get("SECONDS_OF_FAULTS", 90)))
    stop.set()
    end = now() + (PATIENCE + 70 if whole else 5)
    while (open_stories or not all(t.done() for t in tasks)) and now() < end: await nap(0.3)
    for r in open_stories.values(): rig.file.write(json.dumps(dict(r, kind="unfinished", got=now()), default=lambda c: c.r) + "\n")
    logs = glob.glob(f"{work}/h*/s/processes/*.log") + glob.glob(f"{work}/*.log")
    rig.write("crashes", logs=len(logs), found=[[p, l] for p in logs for l in open(p, errors="replace") if l.startswith(("panic:", "fatal error:"))])
    if whole:
        for ending in dict.fromkeys(["reread", os.environ.get("ENDING", scene["ending"])]): await tell(ending, getattr(endings, ending))
    rig.write("end")
    os._exit(0)

asyncio.run(main(sys.argv[1], sys.argv[2], int(sys.argv[3])))
