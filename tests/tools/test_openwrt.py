"""What OpenWrt's SDK has that Debian has not: musl, a newer fmt, and libraries with no CMake package.

The SDK itself is no Debian package, so each condition is set up here from what Debian has.
"""

import json
import re
import shlex
import subprocess
import sysconfig
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import SOURCE

INCLUDE = Path("/usr/include")
TRIPLE = str(sysconfig.get_config_var("MULTIARCH"))

# Debian's C++ library was configured for glibc, and names these of its private parts.
GLIBC_PARTS = """
#define __GLIBC_PREREQ(major, minor) 0
#include <bits/c++config.h>
#undef _GLIBCXX_USE_PTHREAD_COND_CLOCKWAIT
#undef _GLIBCXX_USE_PTHREAD_MUTEX_CLOCKLOCK
typedef struct __locale_struct* __locale_t;
enum { _ISupper = 1, _ISlower = 2, _ISalpha = 4, _ISdigit = 8, _ISxdigit = 16, _ISspace = 32, _ISprint = 64,
       _ISgraph = 128, _ISblank = 256, _IScntrl = 512, _ISpunct = 1024, _ISalnum = 2048 };
"""

# Since fmt 11, join() is in ranges.h alone. Since fmt 12, core.h has no format().
NEW_FMT = {
    "core.h": "#error include fmt/format.h\n",
    "format.h": "#define join join_of_ranges_h\n#include_next <fmt/format.h>\n#undef join\n",
    "ranges.h": """#pragma once
#define join join_of_ranges_h
#include_next <fmt/ranges.h>
#undef join
namespace fmt {
template <typename... T> auto join(T&&... all) { return join_of_ranges_h(std::forward<T>(all)...); }
}
""",
}


def output_of(*argv: str | Path) -> str:
    done = subprocess.run(argv, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def configure_as_the_recipe_does(build: Path) -> list[list[str]]:
    """Returns the compiler's commands."""
    options = re.findall(r"-DTIDEMESH_\w+=\w+", (SOURCE / "packaging/openwrt/Makefile").read_text())
    absent = [f"-DCMAKE_DISABLE_FIND_PACKAGE_{name}=ON" for name in ["nlohmann_json", "CLI11", "tomlplusplus"]]
    output_of("cmake", "-G", "Ninja", "-S", SOURCE, "-B", build, *options, *absent)
    output_of("cmake", "--build", build, "--target", "src/generated/counters.inc")
    return [shlex.split(each["command"]) for each in json.loads((build / "compile_commands.json").read_text())]


def openwrt_headers(folder: Path) -> list[str]:
    """The compiler's options for finding these, and none of glibc's."""
    (folder / "new/fmt").mkdir(parents=True)
    for name, text in NEW_FMT.items():
        (folder / "new/fmt" / name).write_text(text)
    (folder / "glibc_parts.h").write_text(GLIBC_PARTS)
    (folder / "others").mkdir()
    glibc = set(output_of("dpkg-query", "--listfiles", "libc6-dev").splitlines())
    for entry in [*INCLUDE.iterdir(), INCLUDE / TRIPLE / "asm"]:
        if str(entry) not in glibc:
            (folder / "others" / entry.name).symlink_to(entry)
    version = output_of("c++", "-dumpversion").strip()
    folders = [folder / "new", INCLUDE / "c++" / version, INCLUDE / TRIPLE / "c++" / version,
               INCLUDE / TRIPLE.replace("gnu", "musl"), output_of("c++", "-print-file-name=include").strip(),
               folder / "others"]
    return ["-nostdinc", f"-include{folder / 'glibc_parts.h'}", *(f"-isystem{each}" for each in folders)]


def test_the_recipes_sources_compile_against_what_openwrt_has(tmp_path: Path) -> None:
    commands = configure_as_the_recipe_does(tmp_path / "build")
    assert any(command[-1].endswith("daemon/main.cpp") for command in commands)
    options = [*openwrt_headers(tmp_path / "include"), "-fsyntax-only"]

    def errors_of(command: list[str]) -> str:
        done = subprocess.run([*command, *options], cwd=tmp_path / "build", capture_output=True, text=True)
        return done.stderr if done.returncode != 0 else ""

    with ThreadPoolExecutor(8) as pool:
        errors = "".join(pool.map(errors_of, commands))
    assert not errors, "\n".join(sorted(set(re.findall(".*error.*", errors))))
