# Finding entries after damage

## The problem

Flash tears the last write at a power cut, and can corrupt any byte. A log that stops at the first bad entry loses every
lease after it, including all that were appended after a torn write.

## What was chosen

Each entry is a marker byte, a length byte, the content and a CRC-32. After damage the reader moves on one byte and
tries again, so a flipped bit loses one entry. The test flips every bit of a file in turn.

The marker costs one byte an entry. Without it, the search computes a CRC at every offset. Reading 1 MiB on one x86-64
core, best of five:

| File | Time |
|---|---|
| Intact, in entries of 24 bytes | 2.1 ms |
| Random bytes | 1.3 ms, and no false entry |
| Random bytes, with a CRC at every offset as if there were no marker | 157 ms |
| Nothing but markers, the worst case | 146 ms |

The header has a CRC of its own. Otherwise one flipped bit in the version would pass for a newer format, which the
router must not overwrite, and it could never save a lease again. A damaged header is skipped like any other damage.
