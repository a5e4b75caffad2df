# N57: a switch that passed every check leaves every daemon dead

**Found by** the second operator tester (a model), on real daemons with the unit's capabilities.

**How it showed.** The new configuration, or the key, had mode 600 and belonged to the operator's account. `--stage` passed, and after the switch every daemon exited with 2.

**Cause.** `--stage` runs as full root. The unit has no `CAP_DAC_OVERRIDE`, and mounts of its own.

**Fix.** `--stage` looks at the configuration, the key file and the control socket's folder through the running daemon's root, with no more than its capabilities. That also guards a switch
from 0.3.0. A newer daemon reads the files itself before it says that it is ready, and [keeps its copies](n44-hold-strands-a-router.md) until the next has started.

**Cost.** None.

**Test.** `test_files_that_the_confined_daemon_could_not_use_are_not_staged`. It takes capabilities away, and does not run under systemd.

**Broken again.** The tester of the border fixes (a model) staged `map_listen` at port 80, which `--stage` tried as full root, and after 0.3.0's switch no daemon started. Ports are now tried with the daemon's rights too.
Those are taken from its bounding set, since a running daemon has dropped the right to low ports even if it started with it. With no daemon running, its rights are not known.
The test is `test_a_port_is_tried_with_the_rights_that_the_daemon_starts_with`.
