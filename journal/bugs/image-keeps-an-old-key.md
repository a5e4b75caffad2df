# An image keeps an old sent key

**Found by** a tester (a model), on real daemons. **Still open.**

**How it showed.** A router from an image that was made between two revocations stays apart with no fault, though its `key_file` has the sent key.

**Cause,** by reading. The image has `tidemesh.toml.update/keys`, which hides `key_file`. Only members are told of a later key.

**Test.** `test_a_router_from_an_image_joins_with_the_key_of_a_later_revocation` expects the failure.
