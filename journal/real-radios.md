# What Linux's Wi-Fi stack showed

## The problem

Until 0.2.0 a phone was a veth pair or a model, and hostapd ran with no radio. Both did what we believed that phones and
access points do: the phone asked for its gateway after each roam, and a roam changed no carrier. On `mac80211_hwsim`,
with the real mac80211, hostapd and wpa_supplicant, the main job failed in two ways that no test could have seen.

| On 0.2.0, from connection to first answer | |
|---|---|
| A Linux phone on an open network, 12 roams | 0.5 to 1.0 s in 8 of them |
| A quiet WPA3 phone, back at an access point that still listed it | 22.7 s |

## A test that asserts 100 ms on a busy machine

The module cannot be loaded in a container, so the tests need qemu, and KVM is often not there. The target is a time,
and the stage has to run beside the builds to fit into ten minutes.

| Option | Why not, or why |
|---|---|
| Emulation in real time, with several processors | The first trial rig did this, and took 3 minutes. Its times are the host's load as much as the router's work, so it needs the machine to itself and loose limits. |
| The host's files shared into the guest | Nothing to copy, but a guest that waits for the host is idle, so with a counted clock its time would leap. |
| `-icount shift=0,sleep=off`, with everything in memory | Chosen. The clock counts instructions and skips idle time. |

Counting allows one processor for each machine, so each test gets its own machine, and they run side by side: 30 to 57 s
each, for 5 to 23 s of the guest's time. The guest runs pytest itself, on copies of the host's own programs, so the
tests use the same rig as all other system tests, and only the kernel is downloaded. The price is that the guest
is one processor of 1,000 million instructions a second, shared by every router, with no cache misses.

## The second after a roam

Linux empties its ARP cache when the carrier drops. A packet that it wants to send just then starts a request, which is
lost, and the next comes a second later. The router cannot hear that request, but it knows what it was for.

- **An ARP reply, unasked,** is what was built. It completes the phone's waiting entry, and draws no answer. A request from the
  gateway would do as well, but each would draw an answer, and answers are evidence about where a phone is and what it uses.
- **It goes only to a phone that holds its address.** An answer from the gateway makes an iPhone resume its old address, even one that it has lost.
- **The same for IPv6** is a neighbour advertisement. It was built, removed and put back. 0.2.0 answered IPv6 pings within 15 ms in
  12 roams of 12, which seemed to show that there was nothing to mend. But a counted clock repeats itself, and those pings had
  only missed the moment in which a request is lost. After an unrelated change they met it, and 3 roams of 6 took 0.3 s.

The same 12 roams now take 3 to 19 ms. With only the replies taken out, the test fails with 0.5 to 1.0 s.

**Another phone's address needed more.** The mask makes the whole pool look local, so the phone has an entry for each
peer too. With only the gateway's reply, a phone that another phone was pinging still stalled for a second in 8 roams of 12.

| Option | Why not, or why |
|---|---|
| DHCP's option 121, with routes that send the pool through the gateway | Android does not ask for it. |
| A /32 mask | What iPhones make of one is unknown. |
| Watch which phones' packets are delivered just after a roam | It puts the daemon on the data path, and misses a phone that only sends. |
| The old router sends the addresses that it was asked for | Chosen. One small message, and only for phones that talk to other phones. Six roams took 2 to 19 ms. |

The message is not repeated. Losing it costs the second that every such roam cost before.

## The stale entry

hostapd keeps a phone that has roamed away for five minutes. If the phone comes back meanwhile, WPA3 and OWE make it
wait 1.06 s while the access point checks the old association, and then report only the handshake. 802.11r has no
handshake to report. So the handshake counts as an arrival, and the old router also clears the entry.

| How to clear it | Why not, or why |
|---|---|
| `POLL_STA` first, and clear if unanswered | A radio acknowledges any frame for its MAC address, so a phone at the next access point on that channel would answer. Not tried. |
| `DEAUTHENTICATE tx=0`, which sends nothing | If the router is wrong, a quiet phone believes that it is connected, and nothing ever tells it otherwise. |
| A plain `DEAUTHENTICATE` | Chosen. A phone that has gone ignores it, and a mistake costs one reconnection. |

The first version cleared an entry only if the other router's sighting was 750 ms later than the last one here, since
two clocks cannot order anything closer. The first run on radios showed that a phone which stays for a second, and
answers a probe meanwhile, then keeps its entry. Now such a case only waits longer, 2 s, by when a phone that is really
here has its route back.

## A stall that is not the router's

One OWE roam of six took 1.042 s, for IPv4 and IPv6 alike, although the route had moved at once. A capture showed the cause.
hostapd reported the handshake 10 ms before the phone had installed its key. The first frame made the access point ask to
aggregate frames (802.11n's ADDBA), the phone could not decrypt that, and mac80211 held every frame until its 1 s timeout.
It happened in 4 of 42 quick returns with 802.11n, and in 0 of 14 without.

Any frame can set it off, the phone's own download included, so the router cannot prevent it short of delaying every roam. It
can avoid being the cause: the first ARP reply was moved from 5 ms to 20 ms. The tests' access radios run without
802.11n, since they would otherwise fail by chance on a race in the kernel.

## A hostapd that is not root

OpenWrt's socket belongs to the user `network`, with mode 0770, and the daemon had given up root's right to ignore that.
Joining the socket's group needs the group's number before the socket exists, or `CAP_SETGID` for good, which is worth
more to an attacker. So the daemon keeps `CAP_DAC_OVERRIDE`. As user 0 it owns nearly every file on a router already. The systemd
unit still withholds it, since Debian's hostapd is root.

## A conflict that did not arise

A trial made its duplicate by having two phones wish for one address in their DISCOVERs, on the two sides of a new split. Now and then one of them got another
address, and there was no conflict to settle. We first blamed the split's first seconds, in which an address has no steward. That was wrong: with IPv6 off, both
wishes were granted even with no wait after the cut, and one only took 3.7 s.

The cause is IPv6. A phone that solicits a router, and starts no DHCP for a second, is given a lease as an IPv6-only phone. Its later DISCOVER is offered that one,
whatever it wishes for. With 3 s between joining and DHCP, neither phone got its wish, though the split was 6 s old. A phone that sends DISCOVER has no lease to lose, so
the router is left as it is. The radio test makes its conflict from addresses that the phones say they have.
