# N57: a switch that passed every check leaves every daemon dead

**Found by** the second operator tester (a model), on real daemons with the unit's capabilities.

**How it showed.** The new configuration, or the key, had mode 600 and belonged to the operator's account. `--stage` passed, and after the switch every daemon exited with 2.

**Cause.** `--stage` runs as full root. The unit has no `CAP_DAC_OVERRIDE`, and mounts of its own.

**Fix.** `--stage` looks at the configuration, the key file and the control socket's folder through the running daemon's root, with no more than its capabilities. That also guards a switch
from 0.3.0. A newer daemon reads the files itself before it says that it is ready, and [keeps its copies](bug-n44-hold-strands-a-router.md) until the next has started.

**Cost.** None.

**Test.** `test_files_that_the_confined_daemon_could_not_use_are_not_staged`. It takes capabilities away, and does not run under systemd.
