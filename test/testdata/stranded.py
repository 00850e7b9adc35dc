"""Shows the audit's recorder some answers of `status` during a cut, and checks which kernels it takes to be behind that."""
import asyncio, os, sys
from types import SimpleNamespace as Stub

os.environ.update(ROOKERY="", AGENT="")
sys.path[:0], sys.argv[1:] = [os.path.dirname(os.path.abspath(__file__)) + "/../audit"], ["", "hosts-crash", "0"]
import faults
from rig import History

faults.sleep = lambda _: asyncio.sleep(0)
a, b = Stub(name="a"), Stub(name="b")
KEEPER = 2


def stranded(runner, on, earlier=()):
    """Host b is cut off, with the instance of kernel 1 and a keeper. The majority says that `runner` has that kernel, and is `on` that host."""
    earlier = iter(earlier)  # the runners of its first answers
    instances = [{"id": id, "host": on if id == runner else host} for id, host in enumerate("abba")]
    async def status(_): return {"kernels": [{"instance": 0}, {"instance": next(earlier, runner)}], "instances": instances[:KEEPER], "all": instances}
    f = faults.Faults(Stub(history=History(os.devnull), hosts=[a, b], machines=[a, b], kernels=2, status=status), Stub(tickers=[0, 1]))
    f.id, f.began_cut, f.cuts = 0, 0, []
    asyncio.run(f._behind([1, KEEPER], [b]))
    return [kernel for _, kernel, _, _ in f.cuts]


for what, runner, on, want in [
    ("nobody runs it", -1, "", [1]),
    ("its own instance runs it", 1, "b", [1]),
    ("a keeper behind the cut runs it", KEEPER, "b", [1]),
    ("the majority's keeper has taken it over", KEEPER + 1, "a", []),
    ("its instance has been made anew among the majority", 1, "a", []),
    ("so has the keeper that runs it", KEEPER, "a", []),
]:
    if (got := stranded(runner, on)) != want: sys.exit(f"{what}: {got} are taken to be behind the cut, and not {want}")
if stranded(KEEPER + 1, "a", earlier=[1, 1]): sys.exit("a kernel that was taken over late is taken to be behind the cut")
