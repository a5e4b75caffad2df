# Switch to copies, keep keys out of it, and restore by command

This replaces the mechanisms of the `bug-*` entries on holds, staging and restores, which describe 0.4.0 (81da8e1).

## The problem

0.4.0 had 11 known issues around its switch and one around restores, after 30 bugs had been fixed there one by one. Reading them together gave three causes.

- **Keys could change in two ways.** A reload and a switch both changed them, so a hold copied them, the terms named them, and a router had to guess which
  of the two an edited key file was meant for. Five issues were wrong guesses, of which one brought a revoked key back from a backup.
- **A check was not of what would run.** `--stage` checked installed files and then watched them, by digests, inodes and links, from inside another mount namespace.
  Each way of changing a file without being seen, or of seeming changed, was a bug.
- **`tar` wrote over the live database.** The daemon had to take in half-written files, keep a second copy in memory, and mark ended holds so that no backup revived them.
  A power cut within 2 s still lost confirmed leases, and the history always lost what it had gained since the backup.

## The options

| Question | Chosen | Rejected |
|---|---|---|
| Upgrades | Keep the switch. Pools and route modes need it even once releases mix. | Rolling upgrades alone: they cannot grow a pool, and 0.4.0 cannot mix with anything. |
| Keys | Reload alone. `--stage` compares the running daemon's checksum with that of the held settings and the present keys, which needs nothing new of 0.4.0. | Refusing only another `key_file`: an edited file that was never reloaded would still take effect at the switch. |
| Files that change after `--stage` | Run the copies. If the installed files are the same at the first start, use those, so the usual case ends just as it did. Otherwise stay held. | Ending the hold regardless: the next power cut would start something that nobody checked. |
| How a backup reaches the daemon | The client syncs its files into `state_dir/restored`. The daemon finds them as it finds a late disk's, and removes each after its next synced write. | A request with a path: the service cannot see `/root` or `/tmp`. The bytes over the socket: a power cut before the merge loses them, and each file's owner needs a second entry point. |
| Reading tar files | The system's `tar`, which made the file | libarchive, which is larger than `tidemeshctl`; a reader of our own, for five dialects and their compressors |
| A damaged backup | Merge what the checksums vouch for, and exit with 1 | Refusing it whole: one bad byte would cost the only copy of a district's leases. |
| A disk later than a minute | Run what is installed, keep the link, and go back when the disk comes | Ending the hold, as 0.4.0 did; waiting for ever, which makes dead flash a dead router |
| Going back to an older program | Always undo the kernel's settings first | Working out what the older one would not recognise, which must be rewritten for each release |

Only the chosen ones were built. The others were rejected by reading.

## What each change gained

| Change | Removed | Known issues that it ends |
|---|---|---|
| Keys by reload alone | Key copies and their marks, passwords for unsigned orders, fingerprints in the terms | 5 |
| Staging copies | `Staging`, with its digests and watched links | 1 |
| `restore` | `Spare`, second names, file leases, marks of ended holds and trials | 2, the loss of history, and the hold that a restore revived |
| A late disk | Nothing | The hold that it ended |

With keys out of the terms, the rule for following an order is small enough to test in virtual time. Eight such tests take 0.3 s, and the trial's take 0.6 s with the time passed in.

On a ring of 12 real routers, the upgrade from 81da8e1 silenced two talking phones for 1.78, 1.87 and 1.73 s, on a machine with three times as much work as cores.
It is not a graceful restart, since the two releases' BPF programs cannot share the kernel.
At first that also lost every phone that only answers, at a router with no hostapd: downloads stood still for a minute. The test of the upgrade had passed once by chance.
The new daemon now takes the list of phones from the old one's restart file, whatever its version, and asks after each. Such a phone was then back in 1.85, 1.59 and 1.72 s.

## Costs

- Turning `authentication` on or off was possible by a switch. Now it takes [a reload at one moment](breaking-the-operators-tools.md#authentication).
- The disk holds two programs between `--stage` and the end of the trial.
- A held router whose disk is lost for good starts a minute late each time, until `--release`.

## Wrong guesses

- The first version always copied the program. A fault test with a small disk then failed, though its change was only of settings. An unchanged program is now a hard link.
- `read_outline` was listed as code for 0.3.0. It is needed by every release that refuses a setting which the last one took, as this one does `forwarding = "netlink"`.
- A hold's folder seemed not to need a new name each time any more. It keeps one, since an operator who unpacks a backup by habit would otherwise replace the present hold.

## Still open

A router that missed a switch and its undoing makes that switch if it first hears a router that missed only the undoing. Trying the other copy while it hears routers that it
cannot join would end that. It is untried: it takes several faults, and loses nothing.

## How the order travels

Each order is a [record](../docs/records.md), and a second one has the **terms** that most routers staged: a checksum of the pools, routes, MAC algorithm and wire format. A router
follows if its label was ordered and it has staged the terms of the latest switch, so it does not make a change that has since been undone.

With [an operator's key](../docs/keys.md), `switch` needs `--operator-key`, and only an enrolled router follows from outside the mesh.

A router that missed the order may get no records. Its neighbours then put the labels' hashes in [their Hellos](../docs/mesh.md), a second each. It believes those once it has caught up and reaches
at most half of the routers that it knows, and gives the order in its own fragment. If it knows of a later switch with other terms, the Hello must name one that it has never heard of.

## The files of a hold

`tidemesh.toml.held`, beside the configuration, is a link to the hold's folder. One release holds and switches, and the next stages and runs the trial, so these names must last:

| In that folder | Means |
|---|---|
| `tidemeshd`, `tidemesh.toml` | The router is held, and runs these. |
| `previous` | The change is on trial. The switch renames `tidemeshd` to this, and going back undoes that. |
| `next/` | What was staged: `tidemeshd`, `tidemesh.toml`, and `change` with the label and terms. The program goes at the first start, if both copies are still what is installed. |
| `starts`, `switched` | The trial's count of starts, and the next list of used labels. They are made beforehand, in case the disk fills. |
| `staged`, `checked`, `next-keys` | What was staged, as a held daemon of 0.4.0 reads it |
