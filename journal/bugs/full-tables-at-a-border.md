# A border's full tables gave wrong answers

**Found by** two testers (models), on real daemons.

| How it showed | Cause | Fix |
|---|---|---|
| Beyond 32,768 phones, 20 of 20 new calls changed their address. | A phone that found no place among the clients still got its flow, and the border then said that it had none. | There is a place for every owner that can have a binding. A flow whose owner cannot be recorded is refused. |
| After 20 slow seconds, every new flow was dropped for two minutes, and the border was `working`. | A sweep rested for 30 times the last one's elapsed time, and dead bindings filled the table. | A rest lasts at most 20 s, and ends when half of the free places have gone. |
| One phone's scan did the same. | A phone's budget limited its rate, and not its count. Only the kernel's own table was watched. | A phone may open a flow while it has fewer than an eighth of the free places. A border is `doubtful`, with a fault, past 90% of either table or after a failed insertion. |

The bindings are now sized by the memory, as the kernel's table is, and 512 MB has room for 300,000 flows.

| A phone's share | Outcome |
|---|---|
| A fixed 64th | Rejected. It refuses a busy phone beside an empty table, and 64 phones still fill it. |
| The daemon deletes what is over a share, as in the kernel's table | Rejected. It ends working connections, and needs a daemon. |
| An eighth of what is free | Chosen. One phone gets a ninth, eight get half together, and it takes 72 to make the border doubtful. |

**Cost.** A border's two hash tables have up to 24 MB of buckets, where they had 4.5, and 12 MB with 512 MB of memory. A new flow takes one more atomic addition.

**Tests.** `BorderTables`.
