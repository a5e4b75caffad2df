# Shutting out a stolen lamppost

## The problem

Every router had the one key, and the key was all the authority that there was. In a trial with a lamppost's ordinary commands, its holder banned a phone everywhere, and took the
district's traffic as a border in 0.2 s. Changing the key took two passes over every router, which is 2,400 logins, and stranded any that was off. [The manual](../docs/keys.md) has the result.

## Choices

The options that lost were reasoned about, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| Whom is a key sealed to? | Routers whose keys the operator signed beforehand | Whoever has published a key, which was my first plan and needs no `enrol`. But a thief can publish one under a new id, or over another router's. Trusting the first key seen stops only the second trick. |
| Where do public keys come from? | The survey, until the router is enrolled | An unsigned record, which a thief could block for good by giving it the highest version |
| Who writes an order's records? | The daemon drafts them, so the rules for bans and switches stay in one place. `tidemeshctl` checks and signs them. It makes keys' records itself. | Sending the secret to the daemon. Signing drafts unread, which would let one router choose the district's key. |
| How does a router that was off get the key? | Signed records in a neighbour's Hello | Accepting the old key from members, which anyone who has that key can claim to be |
| When does a key take effect? | At a last record, which sorts after the sealed ones on every link | At each router's own sealed record. An interrupted command would then split the district. |
| Which of two keys wins after a split? | The later by the operator's clock, and then the higher hash, with which every value starts | A counter. Equal versions would be settled record by record, and routers would end with different keys. |
| Are a disk's records checked? | No, but for the router's own sealed key | Checking 2,400 at each start. That would also drop every ban from before the key, which `enrol` signs instead. |
| Where is a sent key kept? | In `state_dir`, with its version | In `key_file`, which the service may not write. In the records alone, where one damaged file would bring back the stolen key, or let a replay do so. |

Nettle has HPKE's parts but not HPKE, so `src/base/hpke.cpp` joins them. A test compares its output with the RFC's.

## What I got wrong

- I meant to filter default routes by their origin. All uplinks announce as one origin, so only a border's neighbours can tell whose a route is, by its metric. A thief with other software can lie about that.
- With only that filter, an honest border that was not yet listed would have left the routers behind it with no default route. It now offers none of its own, and passes on another's.
- The first `enrol` puts the list in force, so it could have taken away a border that lacked `operator_key`. It now refuses.
- I took a fixed 10 s of both keys to be ample. With 1,200 sealed keys, the first router's neighbour was 4.7 s behind it, so a link of half the rate would have used it all. The overlap now lasts while records are being copied, up to a minute.
- Versions came from the highest in any record. One unsigned admission with the highest version would have made the next order's wrap to 0.

## Measurements

| What | Where | Result |
|---|---|---|
| From `revoke` until the thief has no link | Twelve real daemons on 2 Mbit/s links, under a download, on a busy server; four runs | 10.8 to 11.0 s |
| Until one router that was off, and three that were split away, are back | The same | 3.9 to 4.0 s |
| Datagrams lost between phones on either side of the split, through all of that | The same | 0 of 16,781 |
| 1,200 sealed keys cross three links that lose 20% | Virtual time, one seed | 4.75 s |
| Checking one signature | An x86-64 server, three runs | 0.11 to 0.12 ms. A router's processor was not timed, and must check one for each router at each `revoke`. |

## Left open

Admissions and the records' clock are unsigned, since any router's portal must grant them. Routes and leases are unsigned too. A returning router uses both keys for 10 s so that its fragment loses no packet,
and a thief in range of it is a member again for that long. A key for each link, agreed from the routers' own key pairs, would close that, but RFC 8967's multicast needs a shared one.

## How it works

A router takes a lasting [record](../docs/records.md) from another only with the operator's Ed25519 signature. It trusts its own disk.
For `ban`, `unban` and `switch`, the daemon drafts the records, and `tidemeshctl` checks and signs them.

Each router makes an X25519 key pair, keeps the secret in `state_dir/keys`, and offers the public key in surveys until it is enrolled.
Once any router is enrolled, an unlisted border is left out of every choice of exit, and its neighbours ignore its default route.

`revoke` seals a random key to each enrolled router, with HPKE (RFC 9180: base mode, X25519, HKDF-SHA256, ChaCha20-Poly1305). A last record puts it into effect.
Each router then uses both keys for 10 s, or for up to a minute while it is still copying records, and after that only the new one.

A router that hears a member with another key puts that member's sealed key in [its Hellos](../docs/mesh.md), twice a second. The signature makes up for the MAC.
The member then pulls the other records, and passes them to its own fragment. The order for a switch reaches a member that missed it in the same way.
A router answers eight such routers a second, and checks eight such signatures.
