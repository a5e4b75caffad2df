# The way from 0.5.1

**Problem.** 0.5.1 kept fields, files and cases for 0.5.0 and 0.4.0, and eleven known issues arose only beside them. 0.6 changes
the wire, so it must stay apart from 0.5.1, and a district must still get there with nothing lost.

**Decision.** The wire version is 6, and the upgrade is one `switch`. With three borders that translate, six downloads, twelve idle
connections and seven calls, no connection was lost, and the longest silence of a call was 0.13 s on a loaded machine.

Feature bits went, since no release ever set one. A release that needs them can add a field to the Identity. The marks by which a router
says that its table is whole stay: their values came from 0.5.0, but no code did.

## Refusing the bundle

An operator who is used to updates will give 0.6's bundle to 0.5.1. That daemon cannot be changed, so the new program has to refuse.

| Where it refuses | Result |
|---|---|
| Nowhere | The lead restarts into a release that hears no neighbour, and serves nobody beyond itself until its trial fails, after 3 minutes by default. By reading. |
| At its first start | One restart of the lead, and a reason. Not built. |
| At `--version`, which every release asks before a trial | No restart. 0.5.0 and 0.5.1 both show the reason. **Chosen.** |

The program knows that it is being asked by its place, `update/next`. A daemon of 0.6 names its release in the environment, and an earlier one does
not. The other direction needs no such trick, since the daemon reads the version.

## Old data without old daemons

Some formats had been tested only by building their release, which took three builds in each run. Now a whole `state_dir` of each release is
test data, with what that release's own daemon reads from it. The folders were written with no synchronised clock and under a boot id of
their own, so no reader can date them, and the test does not age.

A wrong guess: that a router's history is certain up to a crash. It is certain up to its last seal, so the test of a crash asks only that the lease is on record.
