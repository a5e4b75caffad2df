# A second HMAC key took down a link whose MTU is 1,280 (in part open)

**Found by** a model, by reading. It was reproduced in virtual time, and not on real daemons.

**How it showed.** With two HMAC keys, as in a key change, a path that drops packets over 1,280 bytes went down for good once its long frames were tried. A few lost requests set that off.

**Cause.** The longest message had one size for any keys. With a second MAC of 34 bytes, its packet and the padded one had 1,312.

**Fix.** Messages are shorter by what the MACs need, down to 1,128 bytes. That is enough for two HMAC or three BLAKE2s keys.

**Cost.** Up to 3% less in a full message while there are that many keys. With one key, or two for BLAKE2s, nothing changes.

**Test.** `LongFrames.TheSmallestMtuWorksDuringAChangeOfHmacKey`.

**What failed.** One shorter size for all keys. With 1,060 bytes, which fits four HMAC keys, two tests of the stream fell just under their least share of a link.
With 1,128, a crowded channel recovered too slowly in one test, and [a full queue took a link down](n24-bad-links-hold-up-a-start.md) in another.

**Still open.** Three or four HMAC keys, or four for BLAKE2s, exceed 1,280 bytes. The payloads of the table and of the operator's tools would have to follow the keys too.
`TheSmallestMtuWorksWithThreeHmacKeys` is expected to fail.
Shorter payloads would not do beside 0.5.0, whose messages a router must pass on. A long packet could carry only the MACs that the neighbours need. That was not built: a neighbour that has just dropped or revoked
the chosen key would take the router for a stranger.
