"""Builds and runs every kind of test. Stages that run in real time wait until the others are done."""

import argparse
import os
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Callable
from xml.etree import ElementTree

SOURCE = Path(__file__).resolve().parents[1]
BUILD = SOURCE / "build"
SUMMARY = BUILD / "results/summary.txt"
AUDIT = "tests/audit/test_daemons.py"
CORES = len(os.sched_getaffinity(0))
SHOWN_LINES = 150  # of a failure's output; the log has it all
GIST_LINES, GIST_WIDTH = 6, 160  # of each failure, in the summary
# The lines that say why: from pytest, the lab and the audit, GoogleTest, the sanitizers, and the build.
TELLING = re.compile(r"^(?:E  .*|\S+\.py:\d+: .*|VOID: .*|tidemesh-lab: .*| *t=[\d.]+ .*|seed \d+.*"
                     r"|.*: Failure\n.*\n.*\n.*|SUMMARY: .*|.*error: .*)", re.MULTILINE)
SUDO = ["sudo", "--"] if os.geteuid() != 0 else []
TRIPLES = {"arm64": "aarch64-linux-gnu", "mips": "mips-linux-gnu"}

Argument = str | int | Path


class StepFailed(Exception):
    pass


def tail(text: str) -> str:
    return "\n".join(text.splitlines()[-SHOWN_LINES:])


def gist(output: str) -> list[str]:
    telling = [line for line in "\n".join(TELLING.findall(output)).splitlines() if " where " not in line]
    lines = telling[:GIST_LINES] or output.splitlines()[-GIST_LINES:]
    return ["  " + " ".join(line.split())[:GIST_WIDTH] for line in lines]


@dataclass
class Stage:
    """One stage's run: its commands, their log, and the tests that they report."""

    name: str
    werror: bool
    jobs: int  # compilers or tests at once
    passed: int = 0
    skipped: int = 0
    failures: dict[str, str] = field(default_factory=dict)

    @property
    def log(self) -> Path:
        return BUILD / "results" / f"{self.name}.log"

    def attempt(self, *argv: Argument) -> bool:
        with self.log.open("a") as log:
            print("$", *argv, file=log, flush=True)
            return subprocess.run([str(word) for word in argv], cwd=SOURCE, stdin=subprocess.DEVNULL,
                                  stdout=log, stderr=log).returncode == 0

    def step(self, *argv: Argument) -> None:
        if not self.attempt(*argv):
            raise StepFailed(argv[0])

    def build(self, folder: Path, *options: Argument, target: str = "all") -> None:
        self.step("cmake", "-G", "Ninja", "-B", folder, "-DTIDEMESH_TESTS=ON",
                  *["-DTIDEMESH_WERROR=ON"] * self.werror, *options)
        self.step("cmake", "--build", folder, "--parallel", self.jobs, "--target", target, "--", "--quiet")

    def tests(self, junit_option: str, *argv: Argument) -> None:
        """Runs a test program and counts its cases. One that ran nothing, or failed unexplained, fails."""
        junit = self.log.with_suffix(".xml")
        junit.unlink(missing_ok=True)
        succeeded = self.attempt(*argv, junit_option, junit)
        for case in ElementTree.parse(junit).iter("testcase") if junit.exists() else []:
            if case.find("failure") is not None or case.find("error") is not None:
                self.failures[case.attrib["name"]] = "\n".join(tail(part.text) for part in case if part.text)
            elif case.find("skipped") is not None:
                self.skipped += 1
            else:
                self.passed += 1
        if not self.failures and not (succeeded and self.passed):
            raise StepFailed(argv[0])

    def ctest(self, folder: Path, *options: Argument) -> None:
        self.tests("--output-junit", "ctest", "--test-dir", folder, "--parallel", self.jobs,
                   "--timeout", 1800, "--output-on-failure", "--test-output-size-failed", 20000, *options)

    def pytest(self, workers: int, *options: Argument, root: bool = False) -> None:
        sudo = SUDO if root else []
        if root:
            self.step(*sudo, "unshare", "--net", "--mount", "true")
        self.tests("--junitxml", *sudo, sys.executable, "-B", "-m", "pytest", "-p", "no:cacheprovider", "-v",
                   "--tb", "short", "--override-ini", "junit_logging=system-out", "--durations", 10,
                   "--numprocesses", max(workers, 1), *options)


def unit(stage: Stage) -> None:
    """unit and property tests, named scenarios in the simulator, broken routers, an explorer batch"""
    stage.ctest(BUILD)


def sanitized(stage: Stage) -> None:
    """the same under AddressSanitizer and UndefinedBehaviorSanitizer"""
    # GCC warns falsely about instrumented code, and takes far longer over it at -O2.
    stage.build(BUILD / "sanitized", "-DTIDEMESH_SANITIZE=address,undefined", "-DTIDEMESH_WERROR=OFF",
                "-DCMAKE_BUILD_TYPE=Debug", "-DCMAKE_CXX_FLAGS_DEBUG=-O1 -g1")
    stage.ctest(BUILD / "sanitized")


def fuzz(stage: Stage) -> None:
    """a short libFuzzer run on each parser"""
    stage.build(BUILD / "fuzz", "-DCMAKE_CXX_COMPILER=clang++", "-DTIDEMESH_FUZZ=ON", "-DTIDEMESH_LAB=OFF",
                target="fuzzers")
    stage.ctest(BUILD / "fuzz", "--label-regex", "fuzz")


def cross_build(stage: Stage, name: str, target: str = "all") -> Path:
    folder, triple = BUILD / "cross" / name, TRIPLES[name]
    stage.step("packaging/cross/sysroot", triple, folder / "root")
    stage.build(folder, "--toolchain", SOURCE / "packaging/cross/toolchain.cmake", f"-DCROSS_TRIPLE={triple}",
                f"-DCROSS_ROOT={folder / 'root'}", "-DTIDEMESH_LAB=OFF", target=target)
    return folder


def arm64(stage: Stage) -> None:
    """the daemon built for arm64, and the core's tests under qemu-user"""
    stage.ctest(cross_build(stage, "arm64"))


def mips(stage: Stage) -> None:
    """the same for 32-bit big-endian MIPS"""
    stage.ctest(cross_build(stage, "mips"))


def tools(stage: Stage) -> None:
    """the HTML report in Chromium, the packages, and the demo run from them"""
    stage.pytest(min(CORES // 2, 4), "tests", "--ignore", "tests/system", "-m", "not lab")


def radio(stage: Stage) -> None:
    """802.11s, hostapd and wpa_supplicant on simulated radios, in machines that qemu emulates"""
    stage.step("tests/radio/kernel", BUILD / "radio")
    # An emulated machine keeps time by counting instructions, so other stages may run beside it.
    stage.pytest(min(stage.jobs, 16), "tests/system", "-m", "radio")


def system(stage: Stage) -> None:
    """tidemeshd in network namespaces, with real kernels, DHCP clients, babeld, BIRD and hostapd"""
    stage.step("tests/last-release", BUILD / "last-release")
    stage.pytest(max(CORES // 2, 2), "tests/system", "-m", "not lab and not boot and not radio", root=True)


def procs(stage: Stage) -> None:
    """the lab's engine of real processes, and the named scenarios on it"""
    # A lab wakes thousands of times a second, which takes over two cores if a virtual machine's host is busy.
    stage.pytest(max(CORES * 3 // 8, 2), "tests", "-m", "lab", "--ignore", AUDIT, root=True)


def audit(stage: Stage) -> None:
    """a short run of the audit, which checks the promises from outside"""
    # It needs cores to itself, and the lab's threads have real-time priority over its phones.
    stage.pytest(1, AUDIT, "-m", "lab", root=True)


def boot(stage: Stage) -> None:
    """only if named: the cross-built daemons, and the package under systemd, in machines that qemu emulates"""
    stage.step("scripts/install-packages", "boot")
    for name, triple in TRIPLES.items():
        stage.step("tests/boot/kernel", triple, cross_build(stage, name, "tidemeshd"))
    stage.step(*SUDO, "tests/boot/debian", BUILD / "debian")
    stage.pytest(min(CORES // 3, 5), "tests/system", "-m", "boot", root=True)


def build(stage: Stage) -> None:
    stage.build(BUILD)


Work = Callable[[Stage], None]
BUSY: list[Work] = [sanitized, tools, mips, arm64, radio, fuzz, unit]  # the longest first
REAL_TIME: list[Work] = [system, procs, audit, boot]


def run(work: Work, werror: bool, jobs: int) -> Stage:
    stage = Stage(work.__name__, werror, jobs)
    stage.log.parent.mkdir(parents=True, exist_ok=True)
    stage.log.write_text("")
    print(f"{stage.name}: started, log in {stage.log.relative_to(SOURCE)}", flush=True)
    started = time.monotonic()
    try:
        work(stage)
    except StepFailed as step:
        stage.failures[f"{step} (no test was counted after it)"] = tail(stage.log.read_text(errors="replace"))
    lines = [f"---- {stage.name}: {name}\n{output}" for name, output in stage.failures.items()]
    counts = {"ok": stage.passed, "FAILED": len(stage.failures), "skipped": stage.skipped}
    outcome = ", ".join(f"{count} {word}" for word, count in counts.items() if count) or "done"
    print("\n".join([*lines, f"{stage.name}: {outcome} in {time.monotonic() - started:.0f} s"]), flush=True)
    return stage


def summary(stages: list[Stage]) -> str:
    """Short, for a reader who sees only the end of the output."""
    lines = [line for stage in stages for name, output in stage.failures.items()
             for line in [f"FAILED {stage.name}: {name}", *gist(output)]]
    passed, failed = sum(stage.passed for stage in stages), sum(len(stage.failures) for stage in stages)
    return "\n".join([*lines, f"{passed} passed, {failed} failed\n"])


def main() -> int:
    names = [work.__name__ for work in BUSY + REAL_TIME]
    parser = argparse.ArgumentParser(
        prog="./test", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter,
        epilog="stages:\n" + "\n".join(f"  {work.__name__:10} {work.__doc__}" for work in BUSY + REAL_TIME))
    parser.add_argument("stages", nargs="*", metavar="STAGE", help="run only these")
    parser.add_argument("--werror", action="store_true", help="treat compiler warnings as errors")
    options = parser.parse_args()
    chosen = options.stages or [name for name in names if name != boot.__name__]
    if unknown := [name for name in chosen if name not in names]:
        parser.error(f"no stage is called {unknown[0]}; there are {', '.join(names)}")

    SUMMARY.unlink(missing_ok=True)
    stages = [run(build, options.werror, CORES)]
    if not stages[0].failures:
        busy = [work for work in BUSY if work.__name__ in chosen]
        # A stage often waits on one long job, so together they ask for twice the cores that there are.
        at_once = max(min(CORES // 8, len(busy)), 1)
        jobs = min(2 * CORES // at_once, CORES)
        with ThreadPoolExecutor(at_once) as pool:
            stages += pool.map(lambda work: run(work, options.werror, jobs), busy)
        stages += [run(work, options.werror, CORES) for work in REAL_TIME if work.__name__ in chosen]
    SUMMARY.write_text(summary(stages))
    print(SUMMARY.read_text(), end="")
    return 1 if any(stage.failures for stage in stages) else 0


if __name__ == "__main__":
    sys.exit(main())
