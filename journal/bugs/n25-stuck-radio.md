# N25: one radio that could not send silenced the others

**Found by** the outside tester (a model). With one mesh radio's queue stuck, a perfect link on another interface went down after 70 s. With one access band stuck, the other got no DHCP answers.

**Cause.** A queued frame counts against its socket, and all interfaces and bridge ports share the sockets.

**Fix.** Every network datagram socket has its send limit lifted, so each interface's own queue is the bound, as it is for forwarded frames. A socket for each interface would not have helped the ports of one bridge.

**Cost.** A stuck queue fills to its own limit. In a user namespace the kernel would keep the limit at `net.core.wmem_max`. No test can show that: started there, the daemon stops with "cannot load the BPF programs". A delegated BPF token was not tried. Nothing is logged about the stuck radio beyond its neighbours going down.

**Tests.** The first two of `tests/system/test_odd_links.py`.
