# `history` named an innocent phone, and `set` claimed routers that would not follow

An outside tester (a model) found both, from the manual alone.

**`history`.** A socket of the border's own, such as its resolver's, can take a port in a phone's block. Only translated connections were
recorded, so that phone was named. The border's own ports are now recorded one by one, and put only that port in doubt. Recording their
whole block would leave a busy resolver's border unable to name anybody. Translating them would break programs that need their port.

**`set`.** It counted the routers whose names match, though a narrower pattern held there. It now counts those that will follow, and refuses
a value that would hold nowhere. An order is dated after every known order of its key, whatever the pattern.

**A reload.** A shorter `uplink_interval_ms` waited out the old interval, so a bad setting could pass its trial. The next check is now due by the new one.
