# Checking an uplink by a phone's path

## The problem

A border pinged its gateway from its own address. That passed neither its rules for phones, nor its forward hook, nor its NAT. So it stayed `working` with no NAT, with a firewall that forwarded nothing, and with an IPv6 prefix
that the provider routed elsewhere. It also called an uplink `down` or `doubtful` that only a rule or a mark led to.

## Getting a packet onto that path

| Way | Why not, or why |
|---|---|
| A tun device | Rules and firewalls would see another interface than phones', and the systemd unit allows no devices. |
| From the gateway's address, by an ordinary socket | It takes the output and input hooks, and not the forward hook. |
| **Through the hub's program** | Chosen. The daemon sends a ping from the pool's first address to `tidemesh0`, and `hub_out` turns it round. The answer gets an EtherType of its own, so the daemon's socket sees none of phones' packets. |

Each ping has a new identifier. With one for all, the kernel would keep the first one's NAT after the rule had gone.

## Whom to ask

No outside host may be pinged unless the operator names it, which leaves the gateway.

| Way | Why not, or why |
|---|---|
| Ping the gateway's address | That takes the route to its subnet, and not the default route. It cannot be forwarded at all if it is link-local, as most are in IPv6, or lies in the pool. |
| A far address with a TTL that ends at the gateway | It would serve PPP too. But routers ration such errors, Linux to one a second, and the wire would show an outside host's address. |
| **Route it to a far address, then hand it to the gateway** | Chosen. After the NAT, the table sets the destination to `rt nexthop`, and it sets the answer's source back before connections are tracked. |

Only the last was built. Its TTL still ends at the gateway, for the moment in which the table is missing. With several next hops the kernel would choose by a hash, so each is pinged by its own address, and has its own verdict.

## What went, and what it costs

The count of "no route" errors that judged a marked route is gone, since the checks get the mark or do not. So is the count of an interface's packets, which called an idle PPP link `working`.

- A route with no gateway is now `doubtful` when idle, until the operator names a host.
- A family no longer borrows the other's verdict.
- A standby's IPv6 is `doubtful` while the prefix is routed to the active border. That is true, but no fault, so a standby's state goes by IPv4.
- The checks keep about 200 entries for each family in the kernel's table of connections.

**A wrong test.** `test_a_check_takes_the_route_that_phones_take` was expected to fail, and did, but because its border had no mesh interface and never started.

## Unusual gateways

- A gateway that rations its answers is given twice its usual gap, up to 32 checks.
- Of several next hops, each must answer for itself. Link-local ones cannot, so name a host.
- A route with no gateway, as on PPP, is `working` only for 32 checks after a reply to a phone. Name a host.
- If only packets with a firewall mark have a route by the uplink, it is `working` only if the checks get that mark too.
- For the first 32 checks of a new route, the interval is 150 ms at most.

## The exact rules in 0.6

Eight checks with no run of four silent ones end a doubt. Replies to phones count as answers too.

A modem or a provider may answer when the line is dead or closed. So a border looks further while phones' packets draw no reply, or
half of their SYNs or more are not accepted. It is then `doubtful` in these cases, until a far host answers or most SYNs are accepted:

| Sign | For at most |
|---|---|
| Its *far hosts* miss six checks. Those are up to four hosts that phones have called and that have answered a check, and up to 16 servers of its TCP connections, which get a SYN, and 16 peers of its calls. A reset proves nothing, nor does a server on port 53 or 80. Nor does an echo, while SYNs fail and several servers accept none. With `uplink_check`, they are only the hosts named there. | 5 minutes |
| The SYNs come from several phones for several hosts, or the gateway has stopped answering too. The border repeats the last four. | 30 s after the last, or until that gateway is back |

A doubt ends no connection. But while another uplink works, one counts as lost if it used to answer and is silent for 12
checks. So does one whose far hosts miss 32 while phones hear nothing, if those servers are several and have all its
open connections, or are 16 that four or more phones are connected to, and if one of the silent hosts used to answer checks. Its connections wait 35 s, and are then ended.

A private address, such as a modem leases while its line is down, takes a public one's place only once a far host has answered by it.
