# A loser that came back from across a split was misjudged

**Found by** the explorer, and traced by a model.

| How it showed | Cause | Fix | Scenario |
|---|---|---|---|
| On its third return a loser was not told for 10.5 s. | The gap between deauthentications doubled, though it had been served elsewhere each time. | The gap is waived three times for a phone that has a claim, and is back with no request. | `loser-returns-within-its-eviction-gap` |
| A small fragment refused a lease that had been made firm beyond the cut. | The access point had listed the phone all along, so it seemed to have stayed. | A phone that asks for the gateway over 3 s after its ACK may have been away, and gets no NAK once it is thrown off. | `promoted-phone-returns-unnoticed` |

Each now holds on 30 seeds.

**Cost.** A phone that associates again with no DHCP is thrown off three more times. Real phones also ask for the gateway to refresh it, so in a small fragment of a large district most losers now wait about 8 s for their own DISCOVER.

**What is left, and two histories for each.** The router has the same frames in both.

| Case | One history | The other |
|---|---|---|
| `firm-lease-in-a-fragment-that-never-knew-ten` | The district has two routers, and its loser must get a NAK. | It has ten more, of which no word has come, and they promoted the phone. |
| A return with no frame | The phone slept here, and must get a NAK. | It was promoted elsewhere, and came back asleep. |
| `loser-that-slept-through-its-renewal` | It slept, and must get a NAK. | It renewed beyond the cut, is firm, and must get none. |
| `loser-returns-unnoticed-after-asking` | It was served elsewhere, and must be thrown off. | It keeps its address while it asks, and to throw it off would start its wait for DISCOVER again. |

Without hostapd, a bound client listens for no NAK. Only FORCERENEW could reach one, and that was not tried.

For `rival-gets-a-firm-phones-packets`, a plain route of a tentative lease could be announced as a last resort. That was not built, since the roll call uses that metric to mean a phone in doubt.
The router at the merge now keeps a firm phone's working route for the first 3 s of a new link, unless that phone's location is at the new origin. By then the rival's router has heard the claim and retracted. A merge whose claims take longer still leaks packets.

**A second reader (a model)** accepts the first pair of histories as a limit, since a request shows nothing of its last ACK. The other three need a return that leaves no trace.
But Linux's radios send [a layer 2 update](../returns-rivals-and-strangers.md#a-return-to-a-stopped-daemon) even for a phone that is still listed, so those can be told apart.

**The daemon now reads that update,** and takes it for a connection if the phone is listed. The lab sends them if a scenario asks, as half of the explorer's do.
`promoted-phone-returns-asleep` and `loser-returns-unnoticed-after-asking` hold as `*-with-updates`, and `test_a_listed_sleeper_is_known_to_have_returned_by_its_layer_2_update` has real daemons.
With radios that send none, the histories above stand. So do those of `loser-that-slept-through-its-renewal` with any radio:
the router throws the phone off, and an association follows, whether it slept here or has just come back promoted.

**In 0.6** a small fragment [trusts no stay](../challenges.md#no-nak-in-a-small-fragment-of-a-larger-district), and `promoted-phone-returns-asleep` holds.
