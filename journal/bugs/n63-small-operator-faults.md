# N63: small faults of a stop, `--check`, `--clean` and the key recipe

**Found by** the second operator tester (a model), on real daemons.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A lease that was released just before a switch was firm again after it. | Endings wait up to 5 s for a write, and a clean exit did not make it. | The daemon saves them before it exits, for a second at most. | `test_a_release_just_before_a_stop_is_saved` |
| The recipe glued a new key to a last line with no ending. | It only appended. | It begins with a line's end. | `test_the_recipe_adds_a_key_to_any_file_and_clean_needs_none` |
| With the key wiped, `--clean` removed nothing. | It read the whole configuration. | It reads only `control_socket`. | The same |
| `--check` passed a link-local address to listen at, a folder as a socket, and a `portal` with no scheme. | They were not checked. | They are refused. | The table of bad values in `config_test.cpp` |

The package also depends on `procps` now, since the unit reloads with `kill`. That was found by reading, and has no test.

**Cost.** A `portal` that does not begin with `https://`, `http://` or `urn:` stops the daemon from starting, which `--stage` says beforehand.
