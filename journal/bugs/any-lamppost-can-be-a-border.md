# With the default settings, whoever opened a lamppost could make it a border

**Found by** a reviewer (a model), by reading. The manual said so, but `--check` passed such a file, and `status` listed nothing.

**Cause.** Only the operator's signed list tells a border from a lamppost that claims to be one. The operator's key was optional, and so was `enrol`.

**Fix.** `--check` and `--stage` refuse a file with no `operator_key`, unless `unsigned_orders` or `authentication = false` waives it. So do systemd's reload and OpenWrt's start, which run `--check`.
Every router lists a fault until the district is enrolled. `show` does not give that fault as the cause of a phone's trouble.

| Option | Why not, or why |
|---|---|
| Refuse to start | A lamppost whose package was upgraded without a hold would leave the mesh, and so its operator's reach. |
| Start, and use no other router as a border | Every phone of such a district would lose the internet. So would those of a district that has a key and was never enrolled. |
| Trust the borders that were seen first | A thief takes a new id, and an honest new border looks the same. |
| Refuse at each check, and list a fault | Chosen |

**Left.** A daemon that is started on such a file, and a district that is not yet enrolled, still believe any border.

**Cost.** A district with neither setting must add one before its switch.

**Tests.** The first two of `test_safe_defaults.py`.
