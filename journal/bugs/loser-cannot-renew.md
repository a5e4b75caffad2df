# A duplicate's loser could not send the renewal that would tell it

**Found by** the phones tester (a model).

**How it showed.** With no hostapd, udhcpc and dhclient kept a lost lease of 120 s for 95 and 111 s, and not 60.

**Cause.** The gateway ignores a loser's ARP, since an answer makes an iPhone resume its address. The phone's entry for the gateway failed, so its unicast request never left.

**Fix.** The gateway meets that ARP with a request of its own, from which the phone learns its MAC address (RFC 826).

**What remains.** dhcpcd took 105 s even with the entry pinned. That is not traced.

**Test.** `Probed.ALoserThatAsksForTheGatewayIsAskedInReturn`.
