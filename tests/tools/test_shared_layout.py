"""BPF is a 64-bit machine even on a 32-bit router, and the daemon shares memory with its BPF programs."""

import re
import subprocess

import pytest

from rig import SOURCE

TABLES = '#include "linux/bpf/tables.hpp"\n'
BPF_TARGETS = {"mips": "bpfeb -D__MIPSEB__", "mipsel": "bpfel -D__MIPSEL__", "aarch64": "bpfel"}


def layouts(source: str, processor: str, target: str) -> dict[str, str]:
    """The offsets of the fields, the size and the alignment of each shared type."""
    dump = subprocess.run(
        ["clang++-19", "-target", *target.split(), "-std=c++20", "-nostdinc", f"-I{SOURCE}/src",
         f"-I/usr/{processor}-linux-gnu/include", "-fsyntax-only", "-Xclang", "-fdump-record-layouts-complete",
         "-xc++", "-"], input=source, stdout=subprocess.PIPE, text=True, check=True).stdout
    return dict(re.findall(r"0 \| \w+ tidemesh::bpf::(\S+)\n(.*?)\n\n", dump + "\n", re.DOTALL))


def types_that_differ(source: str, processor: str) -> list[str]:
    daemon = layouts(source, processor, f"{processor}-linux-musl")
    programs = layouts(source, processor, BPF_TARGETS[processor])
    assert "Tables" in daemon
    return [name for name in daemon if daemon[name] != programs[name]]


@pytest.mark.parametrize("processor", BPF_TARGETS)
def test_the_daemon_and_its_bpf_programs_lay_out_their_memory_alike(processor: str) -> None:
    assert types_that_differ(TABLES, processor) == []


def test_a_shared_field_as_wide_as_a_pointer_would_be_noticed() -> None:
    wide = "namespace tidemesh::bpf { struct Wide { long n; }; }"
    assert types_that_differ(TABLES + wide, "mips") == ["Wide"]
