# A network behind only some borders

**Problem.** An exit was chosen with no regard to the destination. So an office, resolver or portal behind one border was out of reach of phones nearer another.
`test_a_network_behind_one_border_works_for_a_phone_beside_another` timed out in both directions.

Only the last of these was built. The others lost on reading the code, so there are no numbers.

| Option | Against |
|---|---|
| Announce the network in Babel, since a longer prefix already beats an exit | Two borders that have it are two origins, which can loop, and a roam would move connections between them. Every lamppost's kernel and every stock router would get the route. An unlisted border could announce it. |
| Make that border the best exit for new flows to the network | A UDP flow is a socket with all its peers, and the overflow shares one exit. |
| Let the wrong border pass the packet on | A longer path, and the connection would depend on two borders. |
| List the networks in the border's standing, and wrap their packets toward one border, the same for every router | One more lookup for each packet that leaves a phone, in a table that is usually empty. Its cost was not measured. |

**Which networks.** The configuration does not tell: `dns` and `portal_prefixes` are the same on every border, and `2000::/3` opens a tunnel to the internet. So a border lists what is both open and routed by it, and needs no new setting.

**When the rule stands aside.** A network that every border has, such as a resolver at one address on each modem, keeps the usual exits. Otherwise one border would get the whole district's questions.

**When its border is lost.** A private network's packets keep going toward it. Its daemon may only be restarting, and another border would reset the connections. A public one's take the usual exit, since the internet may lead there too.

**A wrong guess.** The first build also listed all that is routed by an `inbound_from` interface. But the border's guard drops answers to a network that is not open, so that added nothing.

**Connections were reset when the choice changed** (K54, found by a model, by reading). They were in no set. Now, if several borders with NAT have the network, a TCP connection in IPv4 is recorded like any other,
with the network's exit in place of the best one, and its refusals are caught. So it waits for its handover at a roam, and is ended after 35 s without its border.
The test is `test_a_connection_to_a_network_of_two_borders_keeps_its_exit`.

**What failed.** The first fix recorded every TCP connection to such a network. A tester (a model) then found untranslated ones that hung for good: both releases move such a flow to the best exit, and no refusal corrects
that (`test_an_untranslated_connection_to_a_public_network_outlasts_its_borders_restart`). To keep them, the programs would need to know which borders have each network.

**Left.** If one of two borders loses the network for a moment, the other is its only one. No flow then decides, and that border's refusal reaches the phone (found by the phones tester, a model). Routers would have to remember who had it.

A caller from the internet has no network that a border could list. Its answers still take the phone's best exit.

## A public network

A public network is tried over the internet if its borders are out of reach, or if it lies on a failed uplink or behind a
tunnel beside one.
