"""Lists the cases of one of Python's test modules, or runs those named, and reports as Go's tests do."""
import importlib
import os
import sys
import unittest


def flatten(suite):
    for test in suite:
        yield from flatten(test) if isinstance(test, unittest.TestSuite) else [test]


module, names = sys.argv[1], set(sys.argv[2:])
os.chdir("/tmp")
out = os.fdopen(os.dup(1), "w", buffering=1)
for test in flatten(unittest.defaultTestLoader.loadTestsFromModule(importlib.import_module(module))):
    if not names:
        print(test.id(), file=out)
    elif test.id() in names:
        print("=== RUN", test.id(), file=out)
        result = unittest.TestResult()
        unittest.TestSuite([test]).run(result)
        for _, why in result.errors + result.failures:
            print(why, file=out)
        verdict = "FAIL" if not result.wasSuccessful() else "SKIP" if result.skipped else "PASS"
        print(f"--- {verdict}: {test.id()}", *(why for _, why in result.skipped), file=out)
