"""What the forwarding programs cost to load, on Debian's kernel. The newest take far fewer steps."""

import re
from pathlib import Path

import pytest

from rig import Network

pytestmark = pytest.mark.radio

# The kernel's limit is a million, but Linux 6.18 has needed almost six times the steps of 6.1.
MOST_STEPS = 120_000


def test_the_kernel_verifies_each_program_in_few_steps(net: Network) -> None:
    router = net.router("router", mesh=["mesh0"], uplink="wan0")  # a lamppost loads less
    net.wire(router, "mesh0", net.node("peer"), "eth0")
    net.start(router)
    files = "".join(path.read_text() for path in Path(f"/proc/{router.daemon.pid}/fdinfo").iterdir()
                    if (path.parents[1] / "fd" / path.name).resolve().name == "anon_inode:bpf-prog")
    steps = [int(count) for count in re.findall(r"verified_insns:\s*(\d+)", files)]
    assert steps and max(steps) < MOST_STEPS, steps
