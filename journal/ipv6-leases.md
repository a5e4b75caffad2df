# One lease for both address families

## The problem

SLAAC has no request, renewal or NAK. A phone believes a prefix for its valid lifetime, and ignores any attempt to cut
that below two hours (RFC 4862 section 5.5.3). Yet a /64 must never be two phones' unnoticed, and an IPv6-only phone
must keep its prefix as it roams.

The options below were weighed by argument. The chosen ones are tested against Linux's SLAAC.

## Lifetimes

The /64 is a function of the IPv4 lease, so the table, the conflict rule and the host routes need nothing new.

| Valid lifetime | Result |
|---|---|
| A fixed hour, as RFC 8273 suggests | Outlives a 120 s tentative lease. The prefix would need an hour's quarantine that every router agrees on. |
| At least 180 s, the least that Android accepts | The same, for up to 180 s. |
| What is left of the lease | Chosen. The prefix lapses with the lease. The cost: Android has no IPv6 on a tentative lease. |

A release or revocation ends a lease early, and the phone's prefix stays valid. The router deprecates it and stops
forwarding it. If the phone sends from it anyway, that is a sighting at the lease's address, and so an ordinary conflict.

## Who renews

A router cannot know whether a phone that roams in speaks DHCP. A flag in the lease would cost bytes in every record, and
be wrong when a phone changes its mind. Instead the router waits: a DHCP client renews with half of its lease left, so
a lease that gets down to 2/5 has no client. Only then does the router ask the phone, and renew if it answers over IPv6.
This also carries a dual-stack phone whose DHCP client oversleeps.

The router may know no address to ask at, since an idle phone that roams in shows none. Phones' interface identifiers
are random, so one cannot be derived from the MAC address. It sends an echo request to all nodes in a frame to that one
phone, and solicits the link-local address from then on.

## One lease, not two

A dual-stack phone solicits and starts DHCP together. If the solicitation were served first, an INIT-REBOOT for an
older address would make a second lease. So a solicitation waits 1 s, and then for any open DHCP exchange. An IPv6-only
phone pays that second once, when it first joins.

That was not enough. A system test showed that a phone with two addresses makes its router switch between them, and
there were two ways left to get there:

- A phone crosses a split and solicits. Its own address is adopted only after 2.5 s, so the solicitation won a new lease
  first. A solicitation now waits while the router is hosting the phone at any address.
- DHCP starts more than 1 s late, and asks for an old address. If the phone got its lease here by soliciting, that
  request now gets a NAK, and the DISCOVER that follows is offered the lease that it has.

## Which prefixes are withdrawn

At first a router withdrew whatever it had advertised and no longer saw in its table. The independent check found that
wrong both ways. A router whose table lagged withdrew a good prefix, and one that had never advertised the old prefix
said nothing of it, in about a third of renumberings. Each advertisement now withdraws what the table says that the
phone has lost, and an expiry withdraws nothing.

A prefix was also withdrawn as soon as its phone was losing a conflict. At a merge a rival's claim can arrive a moment before its
release, so about one audit run in 40 withdrew a good prefix for 0.1 s. Waiting a fixed time would only have made that rarer. Now only
the end of a lease withdraws it, as only a NAK ends an IPv4 address. A firm loser in a small fragment keeps a prefix with no route until there are ten routers.

## Which prefixes are advertised

| Fault | Choice |
|---|---|
| The table's lifetime leaves out the 2 s margin and the time that saving took, so a sleeper lost IPv6 up to 3 s before IPv4. | The granter advertises the length of its ACK. |
| A phone that arrived asleep was told the prefix of a lease that it had walked away from. | A guess waits until the phone is awake. |
| A phone that had missed an ACK came back asleep, unnoticed, and got that lease's periodic advertisement. | After the first, the phone must have been heard. |

One case is left, and harms no real phone: a router that has no sign that a phone ever left advertises its old lease's prefix. The phone
then has both addresses. The lab's phone kept only the newer one, and now keeps both while it sleeps.

## A wrong guess

The first version deprecated a conflict loser's prefix and waited for it to solicit. Linux does not: it still has a
router, so it sat with no usable address for the whole of a 30 s test. The router now probes the loser, and takes its
answer as a request for a lease.
