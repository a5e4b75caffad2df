# `--clean` left the gateway's address after a switch that moved `control_socket`

**Found by** the operator tester (a model), on real daemons.

**Cause.** The undo and restart files are named after the socket, and the new daemon did not find the old ones.

**Fix.** The first start after a switch moves them, and going back to the held copy moves them back. A plain restart with a new `control_socket` cannot know the old one, so run `--clean` before that edit.

**Test.** `test_clean_undoes_what_was_set_up_before_the_control_socket_moved`.
