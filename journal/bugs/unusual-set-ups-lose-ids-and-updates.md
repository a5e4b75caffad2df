# Three unusual set-ups lost an id, an update or a history

**Found by** the desk tester (a model), on real daemons.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A virtual border took a new id when its `mesh` moved to another port. | A locally administered address counted only on a present mesh interface. | A recorded one counts on any. | `OutlastsAMoveOfAVirtualMachinesMeshToAnotherPort` |
| An update restarted a router for ever. | Its program lay in `state_dir`, and was taken for a copy. | Only those in `update/` and `held/` are. | `test_a_program_that_is_installed_in_the_state_folder_is_updated` |
| `restore` exited 0, but the history was not back. | The backup had been on a disk that allows no colon in a name. | The colons are put back, and any other name is damage. | `test_history_files_get_their_colons_back` |

**Cost.** None.
