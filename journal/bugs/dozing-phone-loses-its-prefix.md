# A dozing phone with only IPv6 lost its prefix after a roam

**Found by** a model's trials of real daemons with the habits of real phones.

**How it showed.** A phone with only IPv6 roamed while it dozed. Its lease ran out a minute later, and its push channel died, though hostapd listed it.

**Cause.** Such a phone keeps its lease by answering solicitations, which need its link-local address. The new router looked for that by a ping to all nodes and an MLD query. Some dozing phones ignore both.

**Fix.** The old router sends the address, in the message that already carries a phone's peers, unless the phone has shown IPv4. The new one solicits it and still pings, in case it has changed.

**Not chosen.** To renew a lease while hostapd lists its phone would make a claim with no word from the phone, and hostapd lists one that has left for five minutes.

**Still open.** The message is sent once, and the address is not saved. So the prefix is still lost after a restart or the old router's death, unless the phone sends some neighbour discovery before its lease ends.

**Tests.** `Dozing.APhoneKeepsItsPrefixAfterSilentRoams`. `APhoneKeepsItsPrefixThroughItsRoutersRestart` is expected to fail.
