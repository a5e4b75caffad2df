# `history` lists what was heard

**The problem.** Release 0.4.0 answered with one phone, and tried to prove that no other had the address. That took 17 kinds of doubt, a message to the address's steward, and a vote among the clocks of its boots.
Eight journal entries mend it, and it was still wrongly certain in two tested cases: during a cut of over a day, and when new routers started cut off. No mend can end that, since a router hears the same whether the far ones are dead, unknown
or leasing addresses. It was also of little use: while any router was missing, every answer about the last day was "not certain".

**The rule.** The answer is evidence: each lease that was heard of, the gaps, the routers reached and known, the state of the clock, and how far the search read. It makes no claim that can be wrong for what the router did not hear.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| The files | 0.4.0's format. Rivals' names follow the `?` that it already reads, and the count of routers is a line that it takes for a doubt. So after a fallback it gives the likely phone and is never certain. | A new format, which a fallback could not read. Simply leaving the doubts out: 0.4.0 would then be certain of everything. |
| A lease heard of late | Listed as `perhaps`, from its stamps | Listing it as `then`. Stamps overstate an age after the district's clock has jumped, which would accuse a later holder. |
| Times written before the clock was set | Shown as written, with the step. A lease is `then` if both settings agree, and `perhaps` if one does. | Correcting them. A step after a suspend or long drift says nothing of earlier times. |
| A wrong clock must erase nothing | A file goes once it is too old by the clock *and* later files hold `history_days` of record. Running time cannot be hurried. | 0.4.0's comparison of boots by the district's clock, about 130 lines. Believing a clock that has been synchronised for a day: it was written, and removed, since a wrong time server would erase all. |
| A station with no lease | A route with no name | Asking its router, which was the last use of inquiries |
| An id that was given up | "not heard since", and `forget`, which one router keeps until the id is routed again | Announcing the change. Two routers may have shared the id, and the other may be dead. |

## Speed

Real daemons and `tidemeshctl`, on files in the page cache, while the machine was busy with other work. The large record has 60,000 phones that stay four hours, for 30 days: 1.1 GB. The small one has 100 phones for two days.
Each figure is the daemon's CPU time for a question, as the mean of ten; the range is over three alternating runs. All 360 answers named the right phone.

| Record, and time asked | 0.4.0 | Now, by address | Now, by MAC |
|---|---|---|---|
| Small | 2 ms | 5 ms | 4 to 5 ms |
| Large, the last day | 107 to 126 ms | 61 to 81 ms | 55 to 84 ms |
| Large, 15 days ago | 88 to 116 ms | 260 to 290 ms | 224 to 316 ms |

The slowest answer took 0.55 s of wall time, and one about all 30 days 0.95 s. A day's file is read in about 30 ms, since the checksum runs over blocks and not lines. But an old time now costs nine files and not one: a day back for the last holder,
and a week on for leases from beyond a cut. 0.4.0 read that week only after a cut, which missed the routers that it did not know.

**A wrong guess.** The first version always read the whole week. That is 330 MB, so a card that reads 20 MB/s would have given no answer within 14 s. The search now stops looking ahead after 7 s, and says how far it got. A slow card was not tried.

## Cost

Scripts get a list in place of `phone`, `likely` and `doubt`. Old files stay on the disk longer by the time for which the router was off, though they are not given out. Those of a boot whose clock was ahead, and never put right, stay until their date is past.
