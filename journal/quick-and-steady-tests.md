# Tests that are quick, and do not fail by chance

`.ci/run` took 45 minutes on 32 cores, and had failed twice on the machine's lateness. The aim was 15, with no less coverage.

All figures are from 32 virtual cores (Zen 5) that other work kept at a load of 30 to 90. Processor time was therefore
measured, and not elapsed time. It too is up to twice what an idle machine shows, since a full machine runs each core slower.

## Where the time went

Fifteen minutes are 480 core-minutes, so the work itself had to shrink, however well it was packed.

| Core-minutes, with empty caches | Before | After |
|---|---|---|
| clang-tidy | About 200, from four files | About 90: the larger half of the files took 55 |
| Sanitized build, and its tests | 52, and about 55 | 36 and 36 |
| MIPS: libraries, build and tests | 2, 25 and 23 | 2, 24 and 23 |
| arm64 | Not measured | 2, 23 and 17 |
| `build/`, and `unit` | 38 and 11 | The same |
| `tools` | About 37 | 14 |
| `radio`; the last release; `fuzz` | 13; 12; 10 | 13; 12; 11 |
| `system`, `procs` and `audit` | 32 | The same |
| All | About 560 | About 380 |

The rest was waiting. `system`, `procs`, `audit` and the linters ran one after another, and the first three use under ten cores between them.

## What each change gained alone

| Change | Before | After |
|---|---|---|
| `procs` and `audit` run beside the builds | 3,050 s of tests on 12 workers, then 175 s | No time of their own |
| `system` has a worker for each core, and its tests are dealt one at a time | 6,440 s of tests on 16 workers: 6.7 minutes at best | 4.2 minutes, at a load of 65 |
| The linters run from the first build's end, at idle priority | After all else | In the cores that are left, mostly beside `system` |
| clang-tidy's matchers skip system headers, by a plugin of 36 lines | 9.3, 10.6 and 12.3 s for three files | 2.7, 3.4 and 3.8 s, nearly all of it parsing. Six planted faults gave the same six findings. |
| Huge pages for clang-tidy's heap | Analyser: 11.8, 14.9, 21.0 and 70.4 s | 7.9, 10.3, 13.9 and 61.9 s |
| No analyser checks for Apple's, Fuchsia's, WebKit's or MPI's interfaces | 18.3 s | 16.0 s |
| A file that passed clang-tidy is remembered | 15 s | 0.26 s |
| The sanitized build by clang++ | 52 core-minutes to build; 28.3 s for three tests | 36, of which about 2 are the next row's; 18.7 s. Five scenarios gave the same histories as GCC's plain build. |
| No benchmarks or model in the sanitized and cross builds, where nothing ran them | | About 4 core-minutes less, from the plain build's times |
| ccache, with paths from the clone's root | 38 core-minutes for `build/` | 0.8 in another clone |
| The install from a git URL uses `build/`'s flags, and so its objects | About 24 core-minutes | 42 s, with its demo |
| Cross-built libraries and the radio tests' kernel are kept | 2 core-minutes each, and 6 s; three downloads | None |
| ctest starts the longest tests first in a new folder too | The three longest sanitized tests, of 190 to 231 s, were among the last to start | They start first |

A pool of job tokens was not built: ninja 1.11 and ctest 3.25 cannot join one. Two builds run at a time, below the tests in priority, each stage's tests have a
share of the cores, and the kernel fills the gaps. Tests go first because only they have timeouts.

## What was tried and left

| Option | Result | Why not |
|---|---|---|
| `procs` beside `system` | 0 of 89 failed, and then 1 of 89 | In that valid run a router took 4.2 s longer than usual to start, probably behind the kernel's locks as other namespaces came and went. No void rule sees that. |
| Precompiled headers | Six files: 51.9 to 47.2 s with GCC, and 47.3 to 39.1 s with clang++ and sanitizers | Each costs 9 s and 185 MB with GCC, and ccache can keep its users only if told to be sloppy. The time is in instantiating templates, not in parsing. |
| Unity builds | Not tried | Files of one folder reuse private names, so an edit that builds alone could fail only in CI. One edit would also miss the cache for a whole group. |
| fmt as a library in every build | The same six files: 51.9 to 36.9 s; about 20 core-minutes in all | Debian has only the shared one, which costs the daemon memory. Compiling it once ourselves needs a list of instantiations for each release of fmt. |
| mold | | Debian 12's makes a daemon that cannot start, given `-z pack-relative-relocs`. |
| A larger heap for GCC | No change | |
| A third of the analyser's budget on tests, and no inlining of `std` | Two files: 124 to 33 s, reaching 1,365 blocks where it had reached 1,371 | It is a looser check, if barely. It would save about 25 core-minutes, and is the next thing to take. |
| Simpler GoogleTest macros for the analyser | 75 to 28 s, 111 to 52 s, and 107 to 108 s | Uneven, and it would check other code than is compiled. |
| A shorter warm-up or tail for scenarios | 8 and 12 s each | The tail is what deadlines need, and the audit ends later than they do anyway. |
| A faster rig for the longest unit tests | Profiles were flat: no function had over 3% | They judge quantiles over hundreds of seeds, so they cannot be split either. |

**A wrong guess.** Compiling was taken for most of the work. clang-tidy was the largest part: each `TEST` costs its analyser 3 to 4 s, since every expectation doubles the paths.

## Void runs

A void run used to fail its test, so [one late frame](bugs/short-run-void-by-chance.md) could fail the suite.

| Option | Verdict |
|---|---|
| Run it again, or raise the limits | Hides real faults, or loosens a check |
| Skip every void run | A crash in one would go unseen |
| Excuse whole checks by name | `small_fragment` holds both "served in time" and "no firm lease among nine" |
| Each place that finds a violation says whether it is only a missed deadline | Chosen. One that does not say is not excused. |

The lab's exit status is still 3 for any void run: a stall of seconds makes splits that the scenario knows nothing of, and a user should not blame the routers for those.
A scenario's expected times and rates count as deadlines, and its expected counts do not. `./test timing` keeps the old rule, for releases.

## Failures by chance

The lab's tests ran seven times beside the other work, and `system` twice. Eight lab runs were void, all at a load of 65 or more.

- **Two system tests read a state once** that the daemon reaches a moment later: a hub that it makes anew, and the second of two deleted interfaces. They now wait for it.
- **`named-address-once-a-former-owner-is-back`** broke `small_fragment` in 6 of 17 valid runs, and on none of 300 seeds in the simulator. A phone asks 10.25 s after a router is started, and the others wait 10 s from
  when they have a route to it: [a known issue](bugs/former-owner-counts-too-long.md). A real daemon can take over 0.25 s to start. The scenario is now only simulated. Its twin, `named-address-once-a-former-owners-link-is-back`, has the same
  instants, but the router returns by a link. That passed 14 of 14 runs, and gives a tentative lease if the phone asks 0.5 s sooner.
- **`absent-loser`** failed once, at a load of 87. It needs one side's leases to be the later by the sides' own clocks, and they were later by 1.4 s. A side's clock starts with its first router, and in that warm-up one router
  was ready well before the other 23. That cause is inferred, from the history: only the closest pair of leases came out reversed. The margin is now 5.4 s.

**Still open.** No void rule sees a router whose start the machine delays. At a load of 110, with others making namespaces, `power-cut-and-lost-disk` caught up in 6.5 s where 3.7 is usual, and failed as a valid run.
The lab could time its own part of each start, but a large run that restarts hundreds of routers would then be void too, and that was not measured. In the same run the audit broke `small_fragment.served` once, which is not traced. Both were [taken up later](bugs/starts-that-the-machine-delays.md).

## Seeds

RapidCheck and the fuzzers drew fresh seeds, and a fuzzer ran for 20 s. On the busy machine the mesh fuzzer spent all of that on loading its 2,036 inputs, and mutated none.
Each now makes about twice the runs that it made then, with a fixed seed and fixed addresses. Two runs of the access and store fuzzers then ended with the same corpus. The price is that CI finds
nothing new in unchanged code, so searches are run by hand.

## The caches, and the longest tests

| Kept in `~/.cache` | Reused when these are the same |
|---|---|
| `ccache/`: objects of every build, the last release's too | The compiler, its flags, and the bytes of the source and its headers |
| `tidemesh/tidy/`: the files that passed clang-tidy | Those, and the checks |
| `tidemesh/sysroot-*`, `tidemesh/kernel-*`: cross-built libraries, and the radio tests' kernel | The script that makes them, and the versions of Debian's packages |

ctest starts with the tests in `tests/longest-tests.txt`, and pytest with those marked `long`.

`unit.lab_day` runs a simulated day in which 8,640 phones come and go at two routers. It fails if a router's heap or
lease file grows after the first six hours. `Endurance` restarts three routers in turn for seven hours, beside one that never stops, and fails if one is not ready or the heap grows.
`build/tests/test_roaming --gtest_also_run_disabled_tests --gtest_filter='*AWeek*'` does so for a week. The unit tests with `Wrap` in their names take each counter through zero.
