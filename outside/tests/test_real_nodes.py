"""A short check of real nodes, by the rules that need no clock."""

import subprocess
import sys
import unittest
from pathlib import Path

CHECK = Path(__file__).resolve().parent.parent / "check"
OPTIONS = ["--untimed", "--nodes", "12", "--rate", "60", "--mixed"]
MUST_HAVE_JUDGED = ["one_key", "moved_with", "key_audit", "one_order", "one_outcome", "stable_is_saved", "sender_order"]
MUST_HAVE_JUDGED += ["gaps_are_told", "senders_are_proved", "values_converge", "kept_is_not_lost"]
MUST_HAVE_JUDGED += ["missing_is_remembered", "arrival_is_told"]
MUST_HAVE_JUDGED += ["authors_order", "followers_skip_nothing", "told_until_acknowledged", "consumers_hear_once"]


class RealNodes(unittest.TestCase):
    def test_a_tour_of_the_faults_breaks_no_rule(self):
        run = subprocess.run([sys.executable, CHECK, *OPTIONS], capture_output=True, text=True, check=False)
        self.assertEqual(run.returncode, 0, run.stdout + run.stderr)
        for rule in MUST_HAVE_JUDGED:
            self.assertRegex(run.stdout, rf"ok +{rule} +[a-z ]+: [1-9]")
