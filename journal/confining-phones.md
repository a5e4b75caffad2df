# Keeping phones off a router's own networks

## The problem

In 0.2.0 one routing rule sent phones' packets to a table of their own. OpenWrt's netifd deletes every rule when it
starts. With the rule deleted by hand, a phone's packet reached the router's LAN, and still did 10 s later. At a border
no deletion was needed: the phones' table hands over to the main one, so phones reached the provider's modem and every
LAN, and the manual only advised a firewall.

## Options

Only the last was built. The others fail by argument.

| Option | Why not, or why |
|---|---|
| Put the rule back quickly | Open for a moment at each flush, and for good while the daemon is stopped. |
| `prohibit` routes for private ranges in the phones' table | They go with the rule. They also miss a LAN with public IPv6 addresses, which is the usual kind. |
| An nftables table | A second mechanism beside BPF, and OpenWrt's firewall and `nft flush ruleset` remove it just as easily. |
| A filter on the way out of every other interface | It changes interfaces that the operator never gave us, and a new one is open until the daemon sees it. |
| Drop private destinations at the first router | It misses public LANs and the router's own default route, and every router would need the border's list. |
| Ask the kernel, in the guard, where the packet would go | Chosen. It holds whatever the rules and routes say, with no daemon. |

The price is a second route lookup for each packet at each hop, which was not measured, and a GPL-compatible licence
string in the programs. A rule that is deleted between the guard's lookup and the kernel's lets that one packet by.

A private resolver is open only for DNS and ping, because it is usually the modem, whose port 80 is its settings page.
A portal that is named by a host name is not looked up: the answer could come from the uplink's side, and would then
choose what phones may reach.

## Putting things back

Polling would dump up to 120,000 routes twice a second with the netlink back end. The daemon listens for the kernel's
notices instead, with a socket filter that discards those of its own changes. Any removal reinstalls everything, since
each request replaces what is there: one path, and no bookkeeping of what is missing.

## Traps

- For IPv6, `bpf_fib_lookup` stops at a `throw` route and answers "not forwarded", where the kernel goes on to the next
  rule. The guard asks again in the main table.
- `bpf_tc_hook_create` gives the same error for a `clsact` queue that exists and for an `ingress` queue in its place. The
  queue is therefore still added by netlink.

## Two neighbours of this decision

- **DSCP.** On mac80211 a phone's DSCP 56 crossed the mesh at priority 7, above multicast Hellos, which always go as best
  effort. Setting the packet's priority to 256 would fix mac80211 and keep the mark, but not a radio at the far end of a
  cable, nor a stock router. So the mark is cleared. Calls lose their rank; the pacer already favours light flows.
- **An access radio with no bridge.** Giving it the gateway's MAC address failed while it was up, and gave every router
  one BSSID while it was down. Refusing such an interface needs a way to tell radios from cables. It is simpler never
  to change the address of anything but a bridge: the guard marks frames for the gateway as the host's own.
