"""Runs several seeds side by side, each in a process of its own."""

import shutil
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

HELD, BROKEN, VOID = 0, 1, 3
CLOSING_LINES = 5  # of a run's output, which say why it failed


def _run(seed: int, folder: Path, words: list[str]) -> tuple[str, str]:
    """The verdict, and its line. A run that held is removed, since its record is large."""
    folder.mkdir()
    with (folder / "verdict.txt").open("w") as output:
        status = subprocess.run([sys.executable, "-B", "-m", "audit", *words, "--seed", str(seed),
                                 "--seeds", "1", "--out", folder], stdout=output, stderr=output).returncode
    last = (folder / "verdict.txt").read_text().splitlines()[-1]
    verdict = last.partition(":")[0]
    if (verdict, status) == ("held", HELD):
        shutil.rmtree(folder)
        return verdict, f"seed {seed} {last}"
    return verdict if verdict in ("broken", "void") else "failed", f"seed {seed} {last} ({folder})"


def run_seeds(seeds: range, jobs: int, folder: Path, words: list[str]) -> int:
    verdicts: Counter[str] = Counter()
    with ThreadPoolExecutor(jobs) as threads:
        for run in as_completed([threads.submit(_run, seed, folder / str(seed), words) for seed in seeds]):
            verdict, line = run.result()
            verdicts[verdict] += 1
            print(line, flush=True)
    print(", ".join(f"{count} {verdict}" for verdict, count in verdicts.most_common()))
    if verdicts.keys() - {"held", "void"}:
        return BROKEN
    return VOID if verdicts["void"] else HELD
