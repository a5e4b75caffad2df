# The daemon's fixed memory

A router may use 16 MB, counted as peak RSS plus kernel tables. In the first run with 60,000 leases the daemon's RSS was
19.3 MB, and 6.0 MB of that was code. The guess had been that libbpf and libelf would be the cost. They were not:

| Part | kB |
|---|---|
| libc | 1,528 |
| libstdc++ | 1,272 |
| tidemeshd | 1,216 |
| libbpf and libelf | 428 |
| libm | 320 |
| libgomp, which Debian's libb2 brings | 280 |
| The loader and seven more libraries | 960 |

The kernel maps pages round each one that is touched, so a library costs most of its size however little of it runs.

| Linking | Idle daemon's peak RSS, kB |
|---|---|
| Shared libraries (`7cba112`) | 6,148 |
| Static, but for libc, libm and libmnl | 4,480 |
| All static, unused sections dropped | 3,484 |
| And JSON and TOML built for size (`e48826e`) | 3,252 |

Debian ships no static libmnl. The daemon used it only to append and walk attributes, so the kernel's own macros took
its place. The price of static linking is that a fix to a library needs a rebuild; `-DTIDEMESH_STATIC=OFF` undoes it.

On a real router other programs share libc, so the true saving is smaller than RSS suggests. Unmapping the start-up code
with `madvise` would lower the figure further and free nothing, so it was not done.

## Small districts

babeld takes 3.4 MB at 15 routers, and the daemon took 5.2. Of that, 3.2 MB was its own file: the kernel maps 64 kB round
each page that is touched, so all of the code is resident, whether or not it runs. Only a smaller file helps.

| Taken out (`c185221`) | How | kB |
|---|---|---|
| libbpf, libelf, most of zlib, libcap, and what they pulled from libc | 150 lines load the programs, `tc` filters go by our own netlink, and `capset` is called directly | about 570 |
| `std::locale` and its facets | fmt and toml++ each have a switch | about 380 |
| Relocations | `-z pack-relative-relocs` | 110 |
| The BPF object's debugging sections | No longer needed, since maps are plain structures | 55 |

A loader of our own is a cost. It was accepted because the programs use only maps, one variable and helpers, so there is
one kind of relocation. bpftool's light skeleton would do the same, but was not tried: it is one more tool to have at a
cross build. The same change made the lab's figure stricter. The daemon used to close its two arrays once it had mapped
them, so the lab counted only the pages that had been touched, and missed 0.3 MB.

With the table's packed records too, `ferry --seed 101` now takes at most 4.0, 4.3 and 4.4 MB at 15, 30 and 60 routers,
against babeld's 3.4, 4.7 and 7.4. Half of babeld's is missed at all three. What is left at 15 routers is 2.2 MB of code,
a third of it glibc; 0.65 MB of BPF arrays, which are sized for the /14 pool; and about 1 MB of heap and stacks.

Compiler settings were compared on three districts of 150 routers and 15,000 phones, run at once on one machine:

| Flags | File, kB | Mean memory, MB | Mean CPU |
|---|---|---|---|
| `-O2` | 2,380 | 4.89 | 0.54% |
| `-O2 -flto` | 2,170 | 4.79 | 0.53% (a void run) |
| `-Os -flto` | 1,860 | 4.45 | 0.60% |

The guess was that with such cold caches, smaller code would run no slower. It ran 12% slower, and CPU is what limits a
district, so `-O2` stayed. Link-time optimisation gains too little for a second build of the core.

## Back to libbpf and libmnl

The loader and the netlink encoding were 250 lines that had to be right on every kernel and processor, to save 0.6 MB.
OpenWrt ships both libraries, and there its other programs share them. So both came back.

The cost is larger than their size, because Debian has no static libmnl, and one shared library brings the shared C
library along. The idle daemon's peak RSS rose from 2,652 kB to 4,508 kB. Its proportional share (PSS), on a machine
where other programs use the same C library, stayed at 1.5 MB. Building libmnl from source would save the 1 MB of libc,
but every build would then need a download. One thing got simpler: the lab can preload its clock into the daemon
itself, so the second, dynamic program is gone.

## A megabyte of program

The aim was 11 MB for the busiest router. **It is missed.** With 60,000 leases on 60 routers, the largest had these parts, in kB:

| Heap | Program | libc, libm and the loader | BPF maps and programs | Stacks |
|---|---|---|---|---|
| 6,140 | 4,320 | 2,110 | 1,590 | 70 |

By heaptrack, the heap peaked at 5.5 MB. At the end the table had 3.2, the lease file's records 0.6, and the state of stations 0.5. The last two are high, because each router had granted 1,000 leases.
Scaled from 300 simulated routers, knowing 1,200 adds about 1 MB. Hash buckets are 0.65 MB of the maps.

| Change | Program, kB |
|---|---|
| The embedded BPF object loses its DWARF, line tables and labels | 680 less. About 270 [came back](exits-at-full-size.md) after the runs below, since Linux 6.18 needs `.BTF.ext`. |
| `-Os` for all code that runs for no packet and no roam | about 510 less |

On 20 routers, the largest fell from 10.2 to 9.3 MB in each of three pairs of runs. With 60,000 leases, on a very busy machine, it was 15.5, 16.1 and 15.8 MB before, and 17.4, 15.4 and 15.5 after.
The first two of the former and the first of the latter were void. The later build also makes [spare copies](spare-copies.md). Why it gained less there was not traced.

Linking libm statically would save 0.3 MB, but its `ceil` needs a static C library too. That would save about 1 MB more, and is ruled out above.
