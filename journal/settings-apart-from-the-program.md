# Settings for phones travel apart from the program

## The problem

A portal that an update had turned on existed only inside that update's bundle. So a router had no portal:

- while it fetched the program, which took 100 s on an idle link of 2 Mbit/s;
- for good, after a change of the operator's key, since nothing signed a bundle anew;
- for good, after `sysupgrade` had removed the bundle from every other router.

All three failed open, and the manual's answer was to give the bundle again.

## The options

These were weighed by reasoning. Only the last was built.

| Option | Verdict |
|---|---|
| Fetch a bundle's settings first, and serve nobody until then | It mends only the first case. |
| Put all of an update's settings in a record | `mesh` or `link_kbps` can cut a router off, so they need the trial and its way back. |
| Publish the record when the lead has passed its trial | Every router would take it before the waves had tried it. |
| **A record of the keys that reload and cut nobody off, published with wave 3** | Chosen |

`bundle` signs the record, since `update` has no secret. Any router with the bundle publishes it. Records are already
saved by every router, kept by `sysupgrade` and signed anew by `enrol`, so the last two cases need no code of their own.

## Decisions

- **The later of a router's update and the record decides all those keys.** So a trial runs with its own settings, and a key that
  a later bundle leaves out goes back to the router's file. Both carry the bundle's serial.
- **The kind is 0,** since catch-up sends the lower kinds first, and at full size members and keys are some 400 kB.
- **The text is cut into parts** of one subject, each with the serial in front. A list of 64 prefixes fits in no one message. Other
  subjects are free for settings that are given singly, or to some routers only.
- **The record is applied in memory,** to the files as they were last read. A reload would have taken in half-made edits, and a
  typing mistake in a router's own file would have kept the portal off.
- **A start waits for the orders,** until one neighbour's answer has reached the admissions, or every neighbour has said that it has
  nothing more. A router with no neighbour waits for none. With no records a router used to send no digest, which a newcomer could not
  tell from a late one, so a request for one is now always answered. Waiting for every neighbour's pull would have meant waiting for all admissions.
- **A router with no operator's key refuses this kind.** Otherwise a later `enrol` would sign what any lamppost had made up.

## A wrong guess

I took it that a lone router reaches wave 3, and five of my tests waited for that in vain. It opens no wave, since it may be
cut off. But a district's first router is set up alone, and one newcomer in five would then have been in an early wave, with no
record. So a lead that knows of no other router publishes once it has passed its trial.

## What remains

A new router that hears nobody cannot tell a district that is out of reach from being the first. Since 0.7 it
[lets no phone out](bugs/new-border-skips-the-portal.md) until it has met another or is enrolled.
