# Packages for OpenWrt

**The problem.** Lampposts run OpenWrt, and 0.4.0 had nothing to install there. Its recipe had never been built, and needed three packages that the feeds lack.
Its static MIPS build used glibc and a floating-point unit, which those routers do not have.

## Which compiler

| Option | What we found |
|---|---|
| OpenWrt's SDK | Not tried: it is in no package source that we use, so nothing could test it. It takes one SDK for each target and release. |
| Debian's cross GCC | Its libraries are for glibc and hard float. |
| `zig c++` 0.15, from conda-forge | It installs, as 617 MB, and brings musl and libc++. But Debian 12 has no client for conda-forge, so the command would not work on a fresh machine. Nothing was built with it. |
| **Debian's clang 19, with musl, compiler-rt and libc++ from Debian's source packages** | 30 more lines in the script that already built the other libraries. All of them take 5 core-minutes for each processor, once, where glibc's took 2. |

The glibc build is gone, so the unit tests under qemu-user now run on the compiler and libraries that ship. CI does that for big-endian MIPS, which differs from x86-64 in the
most ways. arm64 moved to the run before a release, which saves CI about 40 core-minutes.

## Size

The aim was 1.5 MB, and was narrowly missed: 1.54 MB for arm64 and 1.61 MB for MIPS. For MIPS, compressed by gzip:

| Change | Gain alone |
|---|---|
| `-Os` for `-O2` | 14%, on a sample of three files |
| No sections in the file. MIPS objects have a `.pdr` of 988 kB that an ordinary strip keeps. | 76 kB |
| No DWARF in the BPF object. libbpf reads only its BTF. | 60 kB |
| Not taken: `-Oz` for `-Os` | 5% on the sample, but 7% more before compression, and so in memory |

Both programs are one file from the start, so that gain was not measured. Nor were MIPS16, or what `-Os` and musl's allocator cost in speed on a router.

By the end of 0.5 the MIPS program had grown to 4.49 MB, or 1,899 kB compressed, of which code is 1,461. **No option brings that near the aim,** so none of these was taken:

| Change | Compressed, kB | Its cost |
|---|---|---|
| `--icf=all` for `safe` | 1,897 | Functions' addresses may be equal. |
| Link-time optimisation, with whole-program vtables | 1,842 | 44 s on one core for each program, and the linker must be told of soft floats by hand. It does save 9% before compression. |
| That, with little inlining, `--icf=all` and no check for division by zero | 1,806 | Speed, not measured |
| zopfli for gzip | 1,817 | A dependency, and nothing is smaller on the router. |
| The last two together | 1,737 | |
| No `tidemeshctl` | 1,763 | A router could not be asked. |

The tables for exceptions are 206 kB of it, and errors need them. The BPF object is 121 kB. xz would give 1,258 kB, but OpenWrt's opkg reads only gzip.

## What the port found

- **A daemon on MIPS could not restart**: "Out of memory", on a board of 128 MB that ran nothing else. Since 6.1, Linux takes a BPF hash map's new entries from a stock that starts at four (one, if they are large), and
  refills it by `irq_work`. x86 and arm64 run that at once; MIPS waits for the clock's next tick. A restart adds all the router's own addresses within one tick, and bans, routers and flows come in bursts too.
  `put_entry` now waits for the tick, which brings 48 more small entries. Preallocating would cost over 1.5 MB for routers and bans alone, by arithmetic.
  A BPF program cannot wait, so on MIPS its own insertion may fail until the next tick, as if the map were full.
- **The wrong hour.** `history` takes a time with no offset as local. OpenWrt keeps its zone in `/etc/TZ`, which only its own patched musl reads. So noon in Hamburg was
  looked up as noon UTC, and could name another phone. The package's `main` now reads that file.
- OpenWrt's usual package scripts stop and start a service at every upgrade, even one that is held for a switch. Ours do as Debian's do.
- The recipe wrote `state_dir` into the example configuration. An operator who copied the district's one file over that would have had leases in RAM. The service now links the default path to flash.
- libc++ 19 has no `from_chars` for fractions, which toml++ had been told to use.
- musl gives a thread 128 kB of stack. No overflow was seen; the link asks for glibc's size, on which everything else was tested.

**A wrong guess:** we expected faults in the memory that is shared with BPF, and from musl's 64-bit `time_t` on a 32-bit processor. There were none. MIPS aligns 64-bit numbers as BPF does, and
the shared types have no pointer or `long`. `tests/tools/test_shared_layout.py` keeps that so.

## Caches with aliases

This was read in Linux 6.1, and not seen, since qemu has no cache.

Atheros boards (ath79) have a data cache of four 8 kB ways, indexed by virtual address. Two mappings of one page share their cache lines only if their addresses agree in bit 12.
Linux aligns a mappable BPF array to `SHMLBA`, but puts one page of header before its values (`array_map_alloc`). It aligns the daemon's mapping to the values themselves (`arch/mips/mm/mmap.c`).
So the two always differ in that bit, and each side may read a stale line, or write one back over the other's change. The daemon cannot choose the other alignment: `MAP_FIXED` refuses it.

The mends would be a kernel that aligns the values, or a daemon that uses a system call for every access. Either needs a board to test on. By their published boot logs, MediaTek's MIPS processors have no aliases.
