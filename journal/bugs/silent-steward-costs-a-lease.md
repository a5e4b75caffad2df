# A silent steward cost a phone its lease

**Found by** a tester (a model). It had been called a limit. A phone reconnected at a router that lacked its lease, while the address's steward was in reach and silent. It gave up after 5 s, and got another address.

**Cause.** The router waited for that steward without end, though it passes over an absent one.

**Fix.** After 3 s, or 4 for a renewal, the phone gets its address tentatively and with no generation. That needs a ready router with no record or rest of the address. A steward that answers "later" is still waited for, since it may be collecting a stand-in's loans.

**Cost.** A phone that names a stale address can share it with one to which that steward has just lent it, until the news comes. It then loses an ordinary conflict. The model finds no beaten firm lease (`model.silent_steward_of_an_unknown_lease`), and 800 seeds of `--delays` met no such duplicate.

**Tests.** `SilentSteward.*`, of which the first was an expected failure.
