# Why the daemon is linked statically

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
