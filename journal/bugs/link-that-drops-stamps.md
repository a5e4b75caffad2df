# A link that dropped stamped packets looked sound

**Found by** a tester (a model), with a bridge that dropped IPv4 options.

**How it showed.** A phone got 0 of 1,000 packets, beside a sound way round. `trace` said "delivers", and no router had a fault.

**Cause.** Hellos, probes and the padded frames that try a link all lack the option that phones' packets have.

**Fix.** The pairs that try a link with long frames have two more cargoes: a stamp in IPv4, and one in IPv6 if the pool has that. A link that passes the bare frame of ten pairs and none of the laden ones is a last resort, and a fault, until one comes.
Routers have no IPv4 addresses on their links, so that family's frame carries the daemon's IPv6 packet, and `mesh_in` takes it out. It is therefore signed as any other is.

**Not chosen.** To compare what was sent with the neighbour's count would catch any filter, but only phones' packets could then show that the link was mended. To stamp the keepalives would leave it to their absence, which a restart also causes.

**Cost.** Two or four more short frames each 10 s, on a link that carries phones' packets. An idle link is not tried, so the first packets on it are lost. The simulator sends these frames with no option.

**Tests.** `WrappedFrames` and `test_a_switch_that_drops_wrapped_packets_is_named_and_avoided`.
