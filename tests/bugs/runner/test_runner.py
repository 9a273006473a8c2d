"""The runner, on scripts that stand in for cases. Run `python3 -m unittest runner.test_runner` in tests/bugs."""

import os
import subprocess
import sys
import tempfile
import time
import unittest
from pathlib import Path

from runner.attempt import ROOT
from runner.cases import Case, InputError, check_known_issues
from runner.costs import Capacity, Cost, read_costs
from runner.schedule import next_case

# Counts its own runs, in a file beside it. `runs` is 1 the first time.
PRELUDE = """\
import os, signal, subprocess, sys, time
with open(__file__ + ".runs", "a") as file:
    file.write("x")
runs = os.path.getsize(__file__ + ".runs")
"""


# Stands in for the program: `node CODE` and `import CODE` run that shell code.
PROGRAM = '#!/bin/sh\nulimit -c 0\neval "$2"\n'
# `start` waits until a node has ended, and leaves it to the script to notice that or not.
START = """\
def start(code, command="node", before=(), **options):
    node = subprocess.Popen([*before, sys.argv[1], command, code], **options)
    os.waitid(os.P_PID, node.pid, os.WEXITED | os.WNOWAIT)
    return node
"""


class WithScript(unittest.TestCase):
    def setUp(self) -> None:
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.root = Path(folder.name)
        self.folder = self.root / "topic"
        self.folder.mkdir()
        self.program = self.root / "program"
        self.program.write_text(PROGRAM)
        self.program.chmod(0o755)

    def run_list(self, cases: str, *options: str, path: str = os.environ["PATH"]) -> tuple[int, str]:
        script = self.folder / "case.py"
        script.write_bytes(f"{cases}\n{PRELUDE}{self.body}".encode())
        words = [sys.executable, f"{ROOT}/tests/bugs/run", str(self.program), f"--cases={self.root}", *options]
        environment = {**os.environ, "TMPDIR": str(self.folder), "PATH": path}
        done = subprocess.run(words, capture_output=True, text=True, env=environment, check=False)
        return done.returncode, done.stdout + done.stderr

    def write(self, body: str) -> None:
        self.body = body

    def check(self, state: str, body: str, *options: str, status: int, verdict: str, runs: int) -> str:
        self.write(body)
        actual, output = self.run_list(f"# case: B1 {state}", *options)
        self.assertEqual(actual, status, output)
        self.assertIn(f"B1     {verdict}  ", output)
        self.assertEqual((self.folder / "case.py.runs").read_text(), "x" * runs)
        (self.folder / "case.py.runs").unlink()
        return output


class Runs(WithScript):
    def test_a_mended_case_passes(self) -> None:
        self.check("mended", "sys.exit(0)", status=0, verdict="passed", runs=1)

    def test_a_failed_verdict_is_not_retried(self) -> None:
        self.check("mended", "sys.exit(1 if runs == 1 else 0)", status=1, verdict="FAILED", runs=1)

    def test_an_exception_fails_and_is_not_retried(self) -> None:
        self.check("mended", "assert runs > 1", status=1, verdict="CRASHED", runs=1)

    def test_death_by_a_signal_fails(self) -> None:
        self.check("mended", "os.kill(os.getpid(), signal.SIGKILL)", status=1, verdict="CRASHED", runs=1)

    def test_an_unknown_status_fails(self) -> None:
        self.check("mended", "sys.exit(77)", status=1, verdict="CRASHED", runs=1)

    def test_a_timeout_fails_whatever_the_script_then_says(self) -> None:
        body = "signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))\ntime.sleep(600)"
        self.check("mended", body, "--limit=5", status=1, verdict="TIMED OUT", runs=1)

    def test_a_case_with_no_scene_gets_a_second_attempt(self) -> None:
        self.check("mended", "sys.exit(2 if runs == 1 else 0)", status=0, verdict="passed", runs=2)

    def test_the_summary_names_each_case_that_failed_or_was_tried_again(self) -> None:
        self.write("sys.exit({'sound': 0, 'broken': 1, 'shaky': 2 if runs <= 3 else 0}[sys.argv[2]])")
        _, output = self.run_list("\n".join(f"# case: B1 mended -- {mode}" for mode in ("sound", "broken", "shaky")))
        summary = ["Needed a second try: B1 topic/case.py shaky", "Did not pass (failed): B1 topic/case.py broken"]
        self.assertEqual(output.splitlines()[-2:], summary)

    def test_but_no_third(self) -> None:
        self.check("mended", "sys.exit(2 if runs < 3 else 0)", status=1, verdict="NO SCENE", runs=2)

    def test_the_second_attempt_can_fail(self) -> None:
        self.check("mended", "sys.exit(2 if runs == 1 else 1)", status=1, verdict="FAILED", runs=2)

    def test_one_failure_among_repeats_fails(self) -> None:
        self.check("mended", "sys.exit(runs == 2)", "--repeat=3", "-j1", status=1, verdict="FAILED", runs=3)

    def test_an_open_case_is_expected_to_fail(self) -> None:
        self.check("open", "sys.exit(1)", status=0, verdict="failed as expected", runs=1)

    def test_an_open_case_need_not_show(self) -> None:
        self.check("open", "sys.exit(0)", status=0, verdict="did not show", runs=1)

    def test_a_crash_is_not_taken_for_an_open_bug(self) -> None:
        self.check("open", "assert False", status=0, verdict="CRASHED", runs=1)

    def test_cases_that_cannot_run_fail(self) -> None:
        self.write("")
        (self.folder / "unshare").symlink_to("/bin/false")
        status, output = self.run_list("# case: B1 mended", path=str(self.folder))
        self.assertEqual(status, 2)
        self.assertIn("no case can run", output)

    def test_mistakes_fail(self) -> None:
        self.write("")
        for cases, words, message in [
            ("# Case: B1 mended", [], "expected"),
            ("# case: B1 mended mode", [], "expected"),
            ("# case: B1 fixed", [], "expected"),
            ("# nothing", [], "would never run"),
            ("# no case: others import it", [], "has no cases"),
            ("# case: B1 mended", ["B1", "B2"], "no case matches `B2`"),
        ]:
            status, output = self.run_list(cases, *words)
            self.assertEqual(status, 2)
            self.assertIn(message, output)

    def test_a_script_may_have_a_bom_and_crlf(self) -> None:
        self.write(f"assert sys.argv[1:] == ['{self.program.resolve()}', 'mode']")
        self.assertEqual(self.run_list("\ufeff# note\r\n\r\n# case: B1 mended alone -- mode\r\n")[0], 0)

    def test_nothing_outlives_a_case(self) -> None:
        self.write(
            "child = subprocess.Popen(['sleep', '600'])\n"
            "open(os.environ['ABREAST_SCRATCH'] + '/data', 'w')\n"
            "open(__file__ + '.left', 'w').write(f\"{child.pid} {os.environ['ABREAST_SCRATCH']}\")"
        )
        self.assertEqual(self.run_list("# case: B1 mended")[0], 0)
        pid, scratch = (self.folder / "case.py.left").read_text().split()
        self.assertFalse(Path(scratch).exists())
        deadline = time.monotonic() + 60
        # A process that has ended has no program, even if nobody has waited for it yet.
        while os.path.exists(f"/proc/{pid}/exe"):
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.01)

    def test_measuring_keeps_the_costs_of_other_listed_cases(self) -> None:
        self.write("")
        (self.root / "costs.txt").write_text("999 9 9 topic/case.py a\n7 8 9 topic/case.py b\n1 1 1 gone.py\n")
        self.assertEqual(self.run_list("# case: B1 mended -- a\n# case: B2 mended -- b", "--measure", "B1")[0], 0)
        costs = read_costs(self.root / "costs.txt")
        self.assertEqual(sorted(costs), ["topic/case.py a", "topic/case.py b"])
        self.assertEqual((costs["topic/case.py a"].gib, costs["topic/case.py b"]), (1, Cost(7, 8, 9)))


class Deaths(WithScript):
    def fails(self, body: str) -> str:
        return self.check("mended", START + body, status=1, verdict="A NODE DIED", runs=1)

    def passes(self, body: str) -> None:
        self.check("mended", START + body, status=0, verdict="passed", runs=1)

    def test_a_node_that_aborts_is_not_retried_as_no_scene(self) -> None:
        self.fails("if runs == 1: start('kill -ABRT $$').wait(); sys.exit(2)")

    def test_a_death_fails_though_the_script_never_looks(self) -> None:
        for code in "kill -ABRT $$", "kill -SEGV $$", "kill -KILL $$", "exit 101", "exit 1", "exit 0":
            self.fails(f"start('{code}')")
        self.fails("start('exit 1'); os._exit(0)")

    def test_a_signal_after_the_death_is_no_excuse(self) -> None:
        self.fails("start('exit 1').kill()")
        self.fails("os.kill(start('exit 1').pid, signal.SIGKILL)")

    def test_nor_is_a_signal_that_asks_for_no_stop(self) -> None:
        self.fails(
            "node = subprocess.Popen([sys.argv[1], 'node', 'exec sleep 600']); os.kill(node.pid, 1); node.wait()"
        )

    def test_it_makes_no_difference_how_the_node_was_started(self) -> None:
        self.fails("start('exit 1', before=['unshare', '--mount'], env={})")
        self.fails("subprocess.run(f'{sys.argv[1]} node \"kill -ABRT \\\\$\\\\$\"; exit $?', shell=True)")
        self.fails(f"import shutil; sys.argv[1] = shutil.copy(sys.argv[1], '{self.root}/abreast'); start('exit 1')")
        (self.root / "other.py").write_text(f"import os, subprocess, sys\n{START}start('exit 1')")
        self.fails(f"subprocess.run([sys.executable, '{self.root}/other.py', sys.argv[1]])")

    def test_a_node_may_end_on_the_scripts_signal(self) -> None:
        running = "node = subprocess.Popen([sys.argv[1], 'node', 'exec sleep 600'], start_new_session=True)\n"
        for stop in "node.kill()", "node.terminate()", "os.kill(node.pid, 15)", "os.killpg(node.pid, 9)":
            self.passes(f"{running}{stop}; node.wait()")

    def test_a_node_may_exit_while_the_script_cleans_up(self) -> None:
        body = (
            "import atexit\n"
            "node = subprocess.Popen([sys.argv[1], 'node', 'read line; exit STATUS'], stdin=subprocess.PIPE)\n"
            "atexit.register(node.wait); atexit.register(node.stdin.close)"
        )
        self.passes(body.replace("STATUS", "1"))
        self.fails(body.replace("STATUS", "101"))

    def test_but_may_not_crash_as_it_stops(self) -> None:
        self.fails(
            "code = 'trap \"exit 101\" TERM; echo; while sleep 0.1; do :; done'\n"
            "node = subprocess.Popen([sys.argv[1], 'node', code], stdout=subprocess.PIPE)\n"
            "node.stdout.readline(); node.terminate(); node.wait()"
        )

    def test_a_node_that_is_run_to_its_end_may_exit_but_not_crash(self) -> None:
        self.passes("subprocess.run([sys.argv[1], 'node', 'exit 1'], capture_output=True)")
        self.fails("subprocess.run([sys.argv[1], 'node', 'kill -ABRT $$'], capture_output=True)")

    def test_so_may_another_command(self) -> None:
        self.passes("start('exit 1', 'import')")
        self.fails("start('exit 101', 'import')")

    def test_a_script_can_allow_each_kind_of_death(self) -> None:
        self.passes("# nodes may exit: why\nstart('exit 1')")
        self.fails("# nodes may exit: why\nstart('kill -ABRT $$')")
        self.passes("# nodes may crash: why\nstart('kill -ABRT $$')")
        self.fails("# nodes may exit:\nstart('exit 1')")

    def test_the_nodes_last_words_are_shown(self) -> None:
        output = self.fails("start('echo pani cked | tr -d \" \" >&2; exit 101', stderr=open(__file__ + '.log', 'w'))")
        self.assertIn("panicked", output)


class Shims(WithScript):
    BODY = """\
from shim import Shim
with Shim("int fsync(int fd) { return struck(), 0; }").preloaded():
    subprocess.run([sys.executable, "-c", "import os; os.CALL(1)"])
"""

    def test_a_case_passes_if_its_shim_has_struck(self) -> None:
        self.check("mended", self.BODY.replace("CALL", "fsync"), status=0, verdict="passed", runs=1)

    def test_one_whose_shim_is_passed_by_has_no_scene(self) -> None:
        self.check("mended", self.BODY.replace("CALL", "fdatasync"), status=1, verdict="NO SCENE", runs=2)


class Order(unittest.TestCase):
    def next(self, waiting: str, running: str, jobs: int = 9, alone_jobs: int = 1) -> str | None:
        costs = {"long": Cost(99, 1, 1), "wide": Cost(50, 7, 1), "large": Cost(40, 1, 99), "short": Cost(1, 1, 1)}
        costs["alone"] = Cost(1, 1, 1)

        def cases(names: str) -> list[Case]:
            return [Case("B1", "mended", name, is_alone=name == "alone") for name in names.split()]

        case = next_case(cases(waiting), cases(running), costs, Capacity(jobs, cores=8, gib=16, alone_jobs=alone_jobs))
        return case.command if case else None

    def test_the_longest_that_fits_is_next(self) -> None:
        self.assertEqual(self.next("short long wide", ""), "long")
        self.assertEqual(self.next("short wide", "long"), "wide")
        self.assertEqual(self.next("short wide large", "long long"), "short")
        self.assertIsNone(self.next("short", "long wide"))
        self.assertIsNone(self.next("short", "long", jobs=1))

    def test_a_case_that_is_larger_than_the_machine_runs_by_itself(self) -> None:
        self.assertEqual(self.next("large", ""), "large")
        self.assertIsNone(self.next("short", "large"))

    def test_nothing_runs_beside_a_case_that_is_marked_alone(self) -> None:
        self.assertEqual(self.next("long alone", ""), "alone")
        self.assertIsNone(self.next("short", "alone"))
        self.assertIsNone(self.next("alone", "short"))
        self.assertIsNone(self.next("alone", "alone"))

    def test_but_for_others_of_its_kind_on_a_large_machine(self) -> None:
        self.assertEqual(self.next("long alone", "alone alone", alone_jobs=3), "alone")
        self.assertIsNone(self.next("alone", "alone alone alone", alone_jobs=3))
        self.assertIsNone(self.next("short", "alone", alone_jobs=3))
        self.assertIsNone(self.next("alone", "short", alone_jobs=3))

    def test_an_unmeasured_case_gets_ample_room(self) -> None:
        self.assertEqual(self.next("new", "new"), "new")
        self.assertIsNone(self.next("new", "new short"))


class KnownIssues(unittest.TestCase):
    def test_they_name_exactly_the_open_bugs(self) -> None:
        cases = [Case("B1", "open", "a.py"), Case("B2", "mended", "b.py")]
        check_known_issues(cases, "\n## Known issues\n### Loss\nB1\n## More\nB2")
        for page in "B1\n## Known issues\n", "\n## Known issues\nB1\n### More\nB2":
            self.assertRaises(InputError, check_known_issues, cases, page)
