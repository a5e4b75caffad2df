# An old key opens no link, and says nothing

## The problem

After `revoke`, a thief still got in by three ways, each shown by a test that was expected to fail.

- A router accepted the outgoing key from any sender that named a member's id. Ids are not secret.
- It accepted a second key from `key_file` in the same way, unless `revoke` had seen that key in use.
- The sent key was saved only in `state_dir`. With a late or lost disk, the router used the stolen key from `key_file`.

Five mechanisms guessed who might still use which key: `members_only_keys`, `added_keys`, `exposed_key`, `age_of` and
`shut_out`.

## The options

| Rule | A thief with a member's id | A fragment that missed the order |
|---|---|---|
| Open links keep the overlap in full | Is heard for 10 to 60 s, each time that a neighbour of its returns to the district | Loses no packet |
| The same, but no overlap if the key came late | Is heard for 10 to 60 s at the revocation itself | Breaks at each link as the key crosses it |
| **Open links to members stay alive, but are muted** | Is never heard by a router that has the key | Loses no packet |

The second was the plan. I dropped it by reasoning, without building it. The first router of such a fragment gets only
its own copy in a Hello. It must open a link and pull the others' before it can hand them on, and would be without its own
neighbours for that long. `test_revoke_shuts_out_one_router_of_twelve_while_one_is_off_and_three_are_split_away` demands that no
datagram is lost there. It would also have needed a test of lateness, which is what `age_of` was, and that failed with unset clocks.

What a member needs from the old key is only that its link does not time out, since forwarding needs no key. So a packet
that has only the outgoing key feeds the link's liveness, and none of its routes or messages is read. Streams send again
once the member signs with the new key. That needs no clock, and is the same for a late key as for a timely one.

## What follows from it

- Muting stalls the stream that carries the records, so the muted member is handed its copy in a Hello, as an outsider is.
- The overlap runs from the last copy's arrival, so `Replicator::copying` is gone.
- No key in `key_file` is used beside a sent one, so nothing need list retired or exposed keys. The price is that only `revoke` can
  change the key after a theft.
- The sent key is also saved beside the configuration. So a recovered router whose `state_dir` was emptied still has an earlier sent
  key, and would ignore the one that it is given by hand. It is therefore handed the signed change, which names the key by a hash.
  I first meant to hand that to any sender. But a neighbouring district with the same operator's key would then have stopped serving.
- A router that has the change and all its copies, but not the key, cannot keep a thief out. It raises the portal's wall for every
  phone. Waiting for all the copies, and not for a timer, keeps that from blinking while its own is on the way.

## A wrong step

I first ended the overlap after a minute in any case, and saved no outgoing key. That brought back an old bug: a router
that hears a few Hellos across a split takes the key alone, and then loses its own side. The script that had found that bug
still passed, since it looks after 15 s, and I saw the fault only by reading it. It now has a test in the project.

I then had such a router heed members again after 10 s with no new record. That was [a hole](bugs/old-key-heeded-again.md), and it now hands its side the key.

## What remains

A router that the order has not reached in full believes the thief, and brings along what it was told. It cannot tell that history from one
with no theft. Routes that a muted thief announced earlier stand until the overlap ends.
