"""What was confirmed survives a loss of power, and would not without its sync."""

import subprocess
import sys
import unittest
from pathlib import Path

from power.cases import CASES

POWER_CUT = Path(__file__).resolve().parent.parent / "power-cut"
CANNOT_RUN = 77


class PowerCut(unittest.TestCase):
    def test_all_that_was_confirmed_is_held(self):
        self.assertEqual(self.play().count(" held\n"), len(CASES))

    def test_all_is_lost_if_syncs_do_nothing(self):
        self.assertEqual(self.play("--without-syncs").count(" was lost\n"), len(CASES))

    def play(self, *options):
        run = subprocess.run([sys.executable, POWER_CUT, *options], capture_output=True, text=True, check=False)
        if run.returncode == CANNOT_RUN:
            why = run.stdout.splitlines()[-1]
            print(f"\nnot tested here: the loss of power, since {why}")  # .ci/test repeats this at its end
            self.skipTest(why)
        self.assertEqual(run.returncode, 0, run.stdout + run.stderr)
        return run.stdout
