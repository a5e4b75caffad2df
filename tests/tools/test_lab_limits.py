"""What the lab says of a scenario that it cannot run."""

import json
import subprocess
from pathlib import Path

from rig import BUILD


def test_a_scenario_too_large_for_memory_is_refused_at_once(tmp_path: Path) -> None:
    lines = [{"scenario": "huge", "seconds": 1, "pool": "100.64.0.0/12"},
             *({"router": router} for router in range(16000)),
             *({"phone": phone, "at": phone % 16000} for phone in range(1000000))]
    (tmp_path / "huge.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))
    # The limit keeps a lab that does not refuse from taking the machine with it.
    done = subprocess.run(["prlimit", f"--as={4 << 30}", BUILD / "tidemesh-lab", "run", tmp_path / "huge.jsonl",
                           "--engine", "sim"], capture_output=True, text=True)
    assert done.returncode == 2 and "need at least 480 GB of memory" in done.stderr
