# A RELEASE ends no claim

A released lease now [yields](bugs/released-lease-wins.md), and a DECLINE [goes by when requests came](bugs/decline-undoes-a-renewal.md).

**Problem.** A RELEASE had to be ordered against requests at other routers, and nothing can order them. 0.4.0 had five guards, each for one more interleaving: a wait for renewals that were read late,
another for INIT-REBOOTs, a raised generation for a lease from a disk, a limit of 32 records, and a rest of 3 minutes. An earlier release could still end a later lease, and a waiting request could still undo a release.

**Rule.** A RELEASE stops delivery at its router, and writes no record. RFC 2131 §4.4.6 says that DHCP does not depend on releases, and a pool must already hold the phones that just walk away.

**Gain.** Both tests of a lost lease pass. A request that was read late is answered at once, and not after 1 s. The five guards go, and so does asking the steward at each DISCOVER in a tight pool.
The model needs `consultation` only for a renewal in a lease's last seconds, and `fresh_nonce` only for a late DECLINE.

**Cost.** A released address stays taken for up to a lease length, so releases do not relieve a full pool, and `find` names the phone meanwhile.
It also still wins a conflict, as the lease of a phone that walked away does. In 1,651 leases of two recordings under faults, five phones were renumbered at a merge for a lease that had been released on the other side.

| Option | Why it lost |
|---|---|
| Honour a RELEASE only in a tight pool | It passes the same tests. But it keeps every guard, and the bug, in just those pools where the address is soon reused. |
| Nothing supersedes a tentative claim with another nonce | One line, but tables then depend on the order of arrival. Two property tests break. |
| Drop the released records of old files | By reasoning. Another disk would bring the lease back against the address's next holder. They are read as revoked. |

## A DECLINE that crosses a renewal

The guards had also kept a renewal that waited in a stalled router from undoing a later DECLINE. Without them the lease ran on.

| Option | Result |
|---|---|
| A decline also ends its own claim's renewals that are stamped up to 5 s after it | Chosen. After a longer stall a router catches up first, and a new lease has a new nonce. It holds for every stall from 0.2 to 15 s, and with slow news, which 0.4.0 did not. |
| It ends them whatever their stamp | By reasoning, a phone that crosses two cuts could lose a later lease. |
| Stamp the decline with the present time | By reasoning, it would then end a new tentative lease with another nonce from the same tick. |

## An ending that took a later lease

A record superseded one of its phone's with another nonce if its stamp was higher and it lasted 30 s longer. A router that starts alone has a clock that lags, so the lease that it gave after a DECLINE had the lower stamp.
It was also the shorter, so the decline of an hour's lease ended it at the merge.

**Rule.** Lasting longer was meant to show which record is later in real time, and does so only between leases of one length. A claim now carries its length, so its lifetime gives the time of its grant, and that must be 30 s later too.
It covers revocations and live records alike. Without the length, the model loses an acknowledged lease (`without_dated_grant`).

The model then found a second way. The phone takes its new lease to another lone router, which renews the declined claim from its own disk, under the name that the decline ends. So a recalled claim is renewed with a fresh nonce, as at a DISCOVER.
What is left takes three routers within seconds, and is [a limit](limits-of-leases.md).

**Cost.** The first renewal after a blackout floods as a new claim, and a second blackout brings both back. Two bytes in a disk entry, and 21 bits in a message at each change of length. A firm lease of the usual length takes no more memory, and any other record 12 bytes.

| Option | Why it lost, by reasoning |
|---|---|
| An ending ends only its own nonce | The claims that its lease had superseded would stand at a router that hears the ending first. |
| Only its own renewals and endings supersede a tentative record | Three lines, but a later firm lease is still lost if `lease_s` was lowered (`SparesALaterFirmLeaseThatIsShorter`). |
| A raised generation for a lease from a disk, as in 0.4.0 | It misses a lone router that has renewed that lease since. |
| A nonce drawn in a small fragment is never superseded | Ten routers can lag together, and each DISCOVER there would leave a record for an hour. |

## A fuller pool shows an old waste

With no releases, the audit's /24 is full for longer. In one run, four phones asked at a cut-off router and left. Their exchanges went on, got the first free addresses at the merge, and kept them until 16 s after they had asked, while three other phones waited over 6 s.

Keeping an offer for only 2 s in a tight pool was tried. The model then no longer reached the fault that `without_dated_answer` must find, so it was dropped.

**Rule.** A steward that has run out already recalls its loans. A borrower now gives one up if its offer has been open for 2 s. So an offer lasts for as long as nobody needs the address, and a phone that comes late may still take it up.

A smaller pool's broadcast address could still be drawn as an unused one. Ending that takes two addresses from a /26, which showed how slow [the search for the last ones](bugs/k25-last-addresses.md) was.
