"""Builds and runs every kind of test, side by side as far as the machine allows."""

import argparse
import fcntl
import hashlib
import os
import re
import shutil
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Callable
from xml.etree import ElementTree

SOURCE = Path(__file__).resolve().parents[1]
BUILD = SOURCE / "build"
SUMMARY = BUILD / "results/summary.txt"
CACHE = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "tidemesh"
AUDIT = "tests/audit/test_daemons.py"
MEMORY_GB = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGESIZE") >> 30
# A core may have two compilers, a linter and a test in memory at once.
CORES = max(min(len(os.sched_getaffinity(0)), MEMORY_GB // 2), 1)
# While one build links or waits for its longest file, the other has the cores.
BUILDS = threading.Semaphore(2)
# Real time goes first. Compilers lose nothing by waiting, and the linters take what is left after them.
BEFORE_TESTS = ("nice", "--adjustment", "-5")
AFTER_TESTS, WHEN_IDLE = ("nice", "--adjustment", "10"), ("chrt", "--idle", "0")
ENVIRONMENT = {
    **os.environ, "CMAKE_CXX_COMPILER_LAUNCHER": "ccache", "CMAKE_BUILD_PARALLEL_LEVEL": str(CORES),
    # With paths taken from the clone's root, all clones share their objects.
    "CCACHE_BASEDIR": str(SOURCE), "CCACHE_NOHASHDIR": "1", "CCACHE_SLOPPINESS": ""}
VOID = "void: "  # begins the reason of a test that was skipped because the machine was late
SHOWN_LINES = 150  # of a failure's output; the log has it all
GIST_LINES, GIST_WIDTH = 6, 160  # of each failure, in the summary
# The lines that say why: from pytest, the lab and the audit, GoogleTest, the sanitizers, and the build.
TELLING = re.compile(r"^(?:E  .*|\S+\.py:\d+: .*|VOID: .*|tidemesh-lab: .*| *t=[\d.]+ .*|seed \d+.*"
                     r"|.*: Failure\n.*\n.*\n.*|SUMMARY: .*|.*error: .*)", re.MULTILINE)
LAST_WORDS = re.compile(r"^last of .*", re.MULTILINE)  # of a system test's programs, the most telling first
SUDO = ["sudo", "--"] if os.geteuid() != 0 else []
PROCESSORS = ["mips", "mipsel", "aarch64"]

Argument = str | int | Path


class StepFailed(Exception):
    pass


def tail(text: str) -> str:
    return "\n".join(text.splitlines()[-SHOWN_LINES:])


def gist(output: str) -> list[str]:
    telling = [line for line in "\n".join(TELLING.findall(output)).splitlines() if " where " not in line]
    lines = telling[:GIST_LINES] or output.splitlines()[-GIST_LINES:]
    lines += LAST_WORDS.findall(output)[:GIST_LINES]
    return ["  " + " ".join(line.split())[:GIST_WIDTH] for line in lines]


@dataclass
class Stage:
    """One stage's run: its commands, their log, and the tests that they report."""

    name: str
    werror: bool
    jobs: int  # tests at once
    passed: int = 0
    skipped: int = 0
    failures: dict[str, str] = field(default_factory=dict)
    void: dict[str, str] = field(default_factory=dict)
    processor_s: float = 0

    @property
    def log(self) -> Path:
        return BUILD / "results" / f"{self.name}.log"

    def attempt(self, *argv: Argument) -> bool:
        with self.log.open("a") as log:
            print("$", *argv, file=log, flush=True)
            process = subprocess.Popen([str(word) for word in argv], cwd=SOURCE, env=ENVIRONMENT,
                                       stdin=subprocess.DEVNULL, stdout=log, stderr=log)
            _, process.returncode, usage = os.wait4(process.pid, 0)
            self.processor_s += usage.ru_utime + usage.ru_stime
            print(f"[{usage.ru_utime + usage.ru_stime:.0f} s of processor time]", file=log)
            return process.returncode == 0

    def step(self, *argv: Argument) -> None:
        if not self.attempt(*argv):
            raise StepFailed(" ".join(map(str, argv)))

    def build(self, folder: Path, *options: Argument, target: str = "all") -> None:
        # Only build/ is the user's to configure. The others must not keep an earlier compiler or root.
        fresh = ["--fresh"] * (folder != BUILD)
        with BUILDS:
            self.step("cmake", "-G", "Ninja", "-B", folder, *fresh, "-DTIDEMESH_TESTS=ON",
                      "-DCMAKE_CXX_COMPILER_LAUNCHER=ccache", *["-DTIDEMESH_WERROR=ON"] * self.werror, *options)
            self.step(*AFTER_TESTS, "cmake", "--build", folder, "--target", target, "--", "--quiet")

    def cached(self, script: str, *arguments: str, inputs: str) -> Path:
        """The folder that a script fills once for all clones. The command prints what else it rests on."""
        key = (SOURCE / script).read_bytes() + subprocess.run(inputs, shell=True, cwd=SOURCE,
                                                              capture_output=True).stdout
        folder = CACHE / "-".join([Path(script).name, *arguments, hashlib.sha256(key).hexdigest()[:16]])
        CACHE.mkdir(parents=True, exist_ok=True)
        with folder.with_suffix(".lock").open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            self.step(*AFTER_TESTS, script, *arguments, folder)
        return folder

    def count(self, junit: Path) -> None:
        for case in ElementTree.parse(junit).iter("testcase"):
            name, skipped = case.attrib["name"], case.find("skipped")
            if case.find("failure") is not None or case.find("error") is not None:
                evidence = [f"-- {each.get('name')}\n{each.get('value')}" for each in case.iter("property")]
                self.failures[name] = "\n".join([*(tail(part.text) for part in case if part.text), *evidence])
            elif skipped is None and case.get("status") != "disabled":
                self.passed += 1
            elif skipped is not None and skipped.get("message", "").startswith(VOID):
                self.void[name] = skipped.attrib["message"].removeprefix(VOID)
            else:
                self.skipped += 1

    def tests(self, junit_option: str, *argv: Argument) -> None:
        """Runs a test program and counts its cases. One that ran nothing, or failed unexplained, fails."""
        junit = self.log.with_suffix(".xml")
        junit.unlink(missing_ok=True)
        before = self.passed + len(self.void)
        succeeded = self.attempt(*argv, junit_option, junit)
        if junit.exists():
            self.count(junit)
        if not self.failures and not (succeeded and self.passed + len(self.void) > before):
            raise StepFailed(argv[0])

    def ctest(self, folder: Path, *options: Argument) -> None:
        # ctest starts the tests that took longest first, and a new folder has no times of its own.
        times = folder / "Testing/Temporary/CTestCostData.txt"
        if not times.exists():
            times.parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(SOURCE / "tests/longest-tests.txt", times)
        self.tests("--output-junit", "ctest", "--test-dir", folder, "--parallel", self.jobs,
                   "--timeout", 1800, "--output-on-failure", "--test-output-size-failed", 20000, *options)

    def pytest(self, workers: int, *options: Argument, root: bool = False) -> None:
        prefix = [*SUDO, *BEFORE_TESTS] if root else []
        if root:
            self.step(*SUDO, "unshare", "--net", "--mount", "true")
        # With no groups named, loadgroup deals the tests one at a time, so no worker is left with a long queue.
        self.tests("--junitxml", *prefix, sys.executable, "-B", "-m", "pytest", "-p", "no:cacheprovider", "-v",
                   "--tb", "short", "--override-ini", "junit_logging=system-out", "--durations", 10,
                   "--numprocesses", max(workers, 1), "--dist", "loadgroup", *options)


def quick(stage: Stage) -> None:
    """only if named: `unit` without the model, the explorer and the largest scenarios"""
    stage.ctest(BUILD, "--exclude-regex", r"^(model|explore)\.|among-slow-routers|full-size")


def unit(stage: Stage) -> None:
    """unit and property tests, named scenarios in the simulator, broken routers, an explorer batch"""
    stage.ctest(BUILD)


def sanitized(stage: Stage) -> None:
    """the same under AddressSanitizer and UndefinedBehaviorSanitizer"""
    # With clang++ the build takes a quarter less time than with GCC, and the tests a third less.
    stage.build(BUILD / "sanitized", "-DCMAKE_CXX_COMPILER=clang++", "-DTIDEMESH_SANITIZE=address,undefined",
                "-DTIDEMESH_WERROR=OFF", "-DCMAKE_BUILD_TYPE=Debug", "-DCMAKE_CXX_FLAGS_DEBUG=-O1 -g1")
    stage.ctest(BUILD / "sanitized")


def fuzz(stage: Stage) -> None:
    """a short libFuzzer run on each parser"""
    stage.build(BUILD / "fuzz", "-DCMAKE_CXX_COMPILER=clang++", "-DTIDEMESH_FUZZ=ON", "-DTIDEMESH_LAB=OFF",
                target="fuzzers")
    # What earlier runs found would change this one's course.
    shutil.rmtree(BUILD / "fuzz/corpus", ignore_errors=True)
    stage.ctest(BUILD / "fuzz", "--label-regex", "fuzz")


def cross_test(stage: Stage, processor: str) -> None:
    folder = BUILD / "cross" / processor
    stage.step(*AFTER_TESTS, "packaging/cross/configure", processor, *["-DTIDEMESH_WERROR=ON"] * stage.werror)
    with BUILDS:
        stage.step(*AFTER_TESTS, "cmake", "--build", folder, "--target", "all", "openwrt", "--", "--quiet")
    stage.ctest(folder)


def mips(stage: Stage) -> None:
    """OpenWrt's package for 32-bit big-endian MIPS is built, and the unit tests run under qemu-user"""
    cross_test(stage, "mips")


def arm64(stage: Stage) -> None:
    """only if named: the same for arm64"""
    cross_test(stage, "aarch64")


def tools(stage: Stage) -> None:
    """the HTML report in Chromium, the packages, and the demo run from them"""
    stage.pytest(min(CORES // 2, 4), "tests", "--ignore", "tests/system", "-m", "not lab")


def radio(stage: Stage) -> None:
    """802.11s, hostapd and wpa_supplicant on simulated radios, in machines that qemu emulates"""
    kernel = stage.cached("tests/radio/kernel", inputs="apt-cache depends linux-image-amd64")
    shutil.rmtree(BUILD / "radio", ignore_errors=True)
    shutil.copytree(kernel, BUILD / "radio")
    # An emulated machine keeps time by counting instructions, so other stages may run beside it.
    stage.pytest(min(stage.jobs, 16), "tests/system", "-m", "radio")


def system(stage: Stage) -> None:
    """tidemeshd in network namespaces, with real kernels, DHCP clients, babeld, BIRD and hostapd"""
    stage.pytest(max(CORES, 2), "tests/system", "-m", "not (lab or boot or openwrt or radio or alone)",
                 root=True)
    stage.pytest(1, "tests/system", "-m", "alone", root=True)


def procs(stage: Stage) -> None:
    """the lab's engine of real processes, and the named scenarios on it"""
    # A lab wakes thousands of times a second, which takes over two cores if a virtual machine's host is busy.
    stage.pytest(max(CORES * 3 // 8, 2), "tests", "-m", "lab", "--ignore", AUDIT, root=True)


def audit(stage: Stage) -> None:
    """a short run of the audit, which checks the promises from outside"""
    stage.pytest(1, AUDIT, "-m", "lab", root=True)


def timing(stage: Stage) -> None:
    """only if named: `procs` and then `audit`, where a void run fails"""
    procs(stage)
    audit(stage)
    stage.failures |= {name: f"VOID: {reason}" for name, reason in stage.void.items()}
    stage.void.clear()


def boot(stage: Stage) -> None:
    """only if named: the Debian package under systemd, in a machine that qemu emulates"""
    stage.step("scripts/install-packages", "boot")
    stage.step(*SUDO, "tests/boot/debian", BUILD / "debian")
    stage.pytest(min(CORES // 3, 5), "tests/system", "-m", "boot", root=True)


def openwrt(stage: Stage) -> None:
    """only if named: OpenWrt's packages, each in a machine that qemu emulates"""
    stage.step("scripts/install-packages", "boot")
    stage.step("packaging/openwrt/make-packages")
    for processor in PROCESSORS:
        for script, inputs in [("kernel", "tests/boot/kernel.config"), ("userland", "packaging/cross/sysroot")]:
            shutil.copytree(stage.cached(f"tests/boot/{script}", processor, inputs=f"cat {inputs}"),
                            BUILD / "cross" / processor / "boot", dirs_exist_ok=True)
    stage.pytest(CORES // 2, "tests/system", "-m", "openwrt", root=True)


def lint(stage: Stage) -> None:
    """only if named: scripts/lint, on the cores that the other stages leave idle"""
    stage.step("scripts/install-packages", "lint")
    stage.step(*WHEN_IDLE, "scripts/lint")


def build(stage: Stage) -> None:
    stage.build(BUILD)


def last_release(stage: Stage) -> None:
    with BUILDS:
        stage.step(*AFTER_TESTS, "tests/last-release", BUILD / "last-release")
        stage.step(*AFTER_TESTS, "tests/last-release", BUILD / "release-0.6.0", "0.6.0")


Work = Callable[[Stage], None]
# The stages that keep cores busy, in the order in which they start, with their tests' share of the cores.
BUSY: dict[Work, float] = {sanitized: 1 / 2, mips: 3 / 8, arm64: 3 / 8, fuzz: 1 / 8,
                           unit: 1 / 4, quick: 1, radio: 1 / 4, tools: 1 / 8}
OWN_BUILD: list[Work] = [sanitized, mips, arm64, fuzz]
# These run in real time. Beside other work their phones stand still, and their records have the wrong times.
ALONE: list[Work] = [procs, audit, timing, boot, openwrt]
STAGES: list[Work] = [*BUSY, system, *ALONE, lint]
ONLY_IF_NAMED: list[Work] = [quick, arm64, timing, boot, openwrt, lint]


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
    counts = {"ok": stage.passed, "FAILED": len(stage.failures), "VOID": len(stage.void),
              "skipped": stage.skipped}
    outcome = ", ".join(f"{count} {word}" for word, count in counts.items() if count) or "done"
    took = f"{time.monotonic() - started:.0f} s, with {stage.processor_s:.0f} s of processor time"
    print("".join(f"{line}\n" for line in [*lines, f"{stage.name}: {outcome} in {took}"]), end="", flush=True)
    return stage


def run_all(chosen: list[Work], werror: bool) -> list[Stage]:
    """If build/ fails to build, the stages that use it are left out."""
    busy = [work for work in BUSY if work in chosen]
    lanes = max(CORES // 4, 1)
    # Together they ask for more cores than there are, since a stage often waits on one long test.
    fair = min(2 * CORES // max(min(lanes, len(busy)), 1), CORES)

    def run_after_build(work: Work) -> Stage | None:
        if work not in OWN_BUILD and built.result().failures:
            return None
        return run(work, werror, max(int(CORES * BUSY.get(work, 1)), fair))

    with ThreadPoolExecutor(1) as beside, ThreadPoolExecutor(lanes) as pool:
        built = pool.submit(run, build, werror, CORES)
        linting = [beside.submit(run_after_build, lint)] if lint in chosen else []
        early = [pool.submit(run_after_build, work) for work in busy + [last_release] * (system in chosen)]
        stages = [built.result(), *(future.result() for future in early)]
        stages += [run_after_build(system)] if system in chosen else []
        stages += [future.result() for future in linting]
    stages += [run_after_build(work) for work in ALONE if work in chosen]
    return [stage for stage in stages if stage]


def summary(stages: list[Stage]) -> str:
    """Short, for a reader who sees only the end of the output."""
    lines = [f"VOID {stage.name}: {name}: {reason}"[:GIST_WIDTH] for stage in stages
             for name, reason in stage.void.items()]
    void = len(lines)
    lines += [f"{void} void, counted below as skipped: the machine was late, so their deadlines were not judged"
              ] * bool(void)
    lines += [line for stage in stages for name, output in stage.failures.items()
              for line in [f"FAILED {stage.name}: {name}", *gist(output)]]
    passed, failed = sum(stage.passed for stage in stages), sum(len(stage.failures) for stage in stages)
    skipped = void + sum(stage.skipped for stage in stages)
    return "\n".join([*lines, f"{passed} passed, {failed} failed" + f", {skipped} skipped" * bool(skipped), ""])


def main() -> int:
    named = {work.__name__: [work] for work in STAGES}
    named["all"] = [work for work in STAGES if work not in ONLY_IF_NAMED]
    parser = argparse.ArgumentParser(
        prog="./test", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter,
        epilog="stages:\n" + "\n".join(f"  {work.__name__:10} {work.__doc__}" for work in STAGES))
    parser.add_argument("stages", nargs="*", metavar="STAGE", default=["all"],
                        help="run only these; `all` stands for those that run by default")
    parser.add_argument("--werror", action="store_true", help="treat compiler warnings as errors")
    options = parser.parse_args()
    if unknown := [name for name in options.stages if name not in named]:
        parser.error(f"no stage is called {unknown[0]}; there are {', '.join(named)}")

    SUMMARY.unlink(missing_ok=True)
    stages = run_all([work for name in options.stages for work in named[name]], options.werror)
    SUMMARY.write_text(summary(stages))
    print(SUMMARY.read_text(), end="")
    return 1 if any(stage.failures for stage in stages) else 0


if __name__ == "__main__":
    sys.exit(main())
