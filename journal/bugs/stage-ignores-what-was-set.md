# A switch did not fit a value from `set`

**Found by** a tester (a model), on real daemons.

**How it showed.** The pool grew over a resolver that had come by `set`. `--stage` warned and exited 0, the switch passed its trial, and no router served phones. With that resolver in the file, `--stage` refuses.

**Cause.** `read_config` keeps a misfit with the district's settings as a warning, and `stage_change` does not look at it.

**Still open.**

**Test.** `test_stage_refuses_a_change_that_does_not_fit_what_was_set` is expected to fail.
