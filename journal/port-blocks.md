# Answering an abuse report

## The problem

A report names a public address, a port and a time. `history` refused that, and `conntrack -E` by hand wrote 165 bytes for
each event, with every destination. No packet may wait for a daemon, and the answer must never name the wrong phone.

## What was built

Two parts, which do not trust each other.

- **nftables deals the blocks.** A dynamic map holds each phone's block, and a dynamic set those that are taken. A new phone
  tries random blocks. No daemon takes part, and the BPF programs are unchanged.
- **The record comes from connection tracking,** not from that map. So it stays true when the map is flushed, when two
  processors deal one block at once, or when the operator's own NAT comes first. Those give two users, and then nobody is named.
  That [named innocent phones](bugs/abuse-report-names-the-wrong-phone.md), so since 0.7 the map is read too.

The files are the lease history's, with its seals, its test of the clock and its erasing. The question is an inquiry.

## Options

None of the rejected ones was built, so their figures are arithmetic.

| Option | Why not |
|---|---|
| A block by arithmetic on the address (RFC 7422) | A /14 with 64 ports each needs 260 public addresses at every border. |
| The daemon deals a block with each lease | Any border may get a phone's first packet, so each would need blocks for all phones, and the packet would race the lease. |
| No blocks, and a line for each connection | 750 phones with five connections a minute write 200 MB a day. Linux also gives one port to several phones at once. |
| The maps in the firewall's own table | That is replaced at each reload, and its protected copy takes no maps. |
| A second block for a busy phone | nftables cannot see that a block is full. A rate for each host keeps it from filling, and the rest takes shared ports. |

## What the design must allow for

- An open TCP connection is tracked for days after its phone has left. Every reused block would have two users, so a
  connection that has been idle for a minute is not counted.
- Linux forgets a refused connection at once, between two looks. In a block that costs nothing, since the block is one
  phone's. On a shared port it could blame another, so a shared port names nobody.

## Why it is off, and what is left

It keeps personal data, and serves 496 phones at once for each border. Beyond that a border needs several public addresses, and
the map of ranges outgrows the 128 kB that `nft` can be given as an argument.

It costs each outgoing packet a lookup and two updates, and a walk of the connections every 2 s. Neither was measured, nor was a
question at 1,200 routers, which takes two waves or more.

There is no hairpin. The guards drop a phone's packet for the border's own address before nftables sees it, and a packet that was
turned round would pass `isolate_phones` by.
