# Letting releases mix

**The problem.** Each release has changed the wire version, so each upgrade has needed a switch of the whole district. An old router skipped a message's new fields, but a new
router refused an old message for lacking them. 0.5 is to be the last such upgrade.

| Option | Bytes on the wire | Why not |
|---|---|---|
| Tag and length for each field, as in Protocol Buffers | One or two more for each field. A batch's header has six fields, and headers are already a third of control traffic. | The cost is paid always, for a change that comes once a year. |
| A length for each nested record | One for each letter, claim and link | The files of `state_dir` share this encoding, so they would need migrating. A second list at the message's end does the same job. |
| Today's fields are required, and later ones are declared apart | None | Stricter, but whoever forgets the second declaration breaks mixing, and no test of one release shows it. |
| **A message may end between any two of its fields** | None | Chosen |

The rule holds only for the outermost record. If it held inside lists too, a count of four thousand million and no bytes would make as many items.

A message that is cut short between fields now reads as one with defaults. That loses nothing: packets have lengths and MACs, and a sender with the key could always send those values.

A router names its features in its Identity. The field is left out while it is 0, so 0.5 pays no byte for it.

## Bans and 0.3.0

0.4.0 wrote each ban twice, once for 0.3.0, and guessed on the way forward what that release had done with it. Both ways in which a lifted ban could return came from there. The file now has only today's form, which 0.4.0 reads too, so a failed upgrade can fall back.
The readers of both older forms stay. In a file that went back to 0.3.0, that release's record of a phone is simply the last word. Writer and guesses were 215 lines, and the readers are 65.

Bans and keyed notices stayed two structures until admissions gave the sizes. [They are now one](records.md).
