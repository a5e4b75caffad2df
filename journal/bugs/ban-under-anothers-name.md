# A hostile router could have a signed ban replace another phone's

**Cause.** The router chose the ban's name, and `tidemeshctl` signed it.

Void names are joined into spans only if they follow each other. A tool with no memory cannot know the next one, since a hostile router hides the last.

| Option | Why not |
|---|---|
| Routers refuse a second phone under one name | Lifting the second would still void the first. |
| A random name, or one for each phone | An old disk could revive a ban after 16,384 liftings, where it takes 16,384 runs. |
| A counter beside the secret | A copy or a backup of it would use names again. |

**Fix.** The tool names the ban, and counts in `/run` or `/dev/shm`, which no backup brings back. If it cannot, it draws a name.

**Cost.** With 8,192 bans in force, a signed `ban` of a phone that has one is refused, where it took the old name.

**Tests.** `test_no_ban_is_signed_under_the_name_of_another_phones`, which failed before, and `test_the_names_of_signed_bans_are_joined_once_they_are_lifted`.
