# Confining a phone until it accepts the terms

**The problem.** `portal` only advertised an address, and a phone that had accepted nothing browsed freely. An nftables set on each border held through roams, but asked again under another border.

No option but the chosen ones was built, so there are no figures to compare.

## Where the wall stands

At the phone's own router. A wall at the border would need all 250,000 admissions in the kernel, and would let captive phones load the radios and reach each other.
The router's programs already find the phone's place to check its source address, so its admission is one more number there: 32 kB for all places. It is a time of the kernel's clock, so it ends with no timer, and with no daemon.

## Redirecting plain HTTP

| Option | Against |
|---|---|
| NAT to the portal's server | Needs state for each connection, which a roam loses |
| Hand the connection to a socket of the daemon's | Puts a server that every stranger can reach into the routing process, and its answers need a transparent socket and rules |
| **Answer in BPF, with no state** | It does not read the request, so the portal never learns which page was wanted |

The sequence numbers follow from the phone's port, and the redirect has a fixed length, so any router can finish the connection.

**What failed.** It passed every test with curl, and then Chromium hung for five minutes *after* accepting. The browser had opened a spare connection while captive, and used it once it was admitted.
No server had heard of that connection, and a border drops what it does not know. The wall now knows such a request by its acknowledgement number and resets it, and the browser tries again at once.

Only a SYN is refused. Resetting other segments would end a call or download whose visitor is just accepting again.

## The portal's rights

The control socket can ban anyone, so a web server must not have it. A second socket for portals would need an owner and a group, which the daemon has no capability to set. One line of sudoers allows just two commands, with no new code.
