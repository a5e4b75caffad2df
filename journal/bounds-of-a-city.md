# Every bound, read against a city

**The problem.** The bounds were chosen for 1,200 routers and 60,000 phones. We read each constant in `src/` against 5,000 routers, 100 borders and 250,000 phones, and against twice that.
These were found by reading. Only the surveys were measured at that size.

| Was | Would have | Now |
|---|---|---|
| 16,384 anchors | Overflowed when 10,000 routers restart | 32,768, for 32 kB of the kernel's memory. No entry on the wire is longer. |
| Three routers' logs swept each half second | Taken 55 minutes a round with 20,000 anchors. A dead run needs up to three rounds. | A round takes 200 s at most. |
| 16,384 records of members and keys | Refused some copies of a new key beyond about 7,500 routers | 32,768 |
| 524,288 unwritten lines of history | Recorded nothing, ever, beyond about 260,000 leases, since a file begins with two lines for each | That many beyond a file's beginning |
| 300,000 admissions | Refused some of 500,000 phones | 750,000 |
| Each lost or regained route walked and moved the whole ring | Taken 12 million steps at a split of 5,000 | The seat changes in place. |

**Left alone.** A generated city of 5,000 is about 91 hops across, and packets and messages may make 254. A search stops at 127, and a request for a seqno then takes over.
Routers that share 24 bits of id, 0.7 pairs or 3, settle that themselves. Tables of phones in the kernel, loans and the lease file are of one router or border, and do not grow with the city.
The 256 borders hold 200. We tried 512, which made the test of that bound take 147 s.

**The next limit is the pool,** of 1,048,576 addresses. With a `day`'s turnover and leases of an hour, there are about 2.3 leases for each phone. That is 580,000 for 250,000 phones, but 500,000 need leases of half an hour.
Another bit would widen every entry of every log. Plain routes stop at 262,144 prefixes.

## Surveys

One parcel at a time crosses a trunk at 20 kB a second, and a city's `topology` has 200 kB. Surveys were also cut off after 4.5 s.
A link now has as many parcels under way as its round trip needs, up to 8, and a survey gets 2.5 ms for each router, up to 14 s. A short link still has one. In a test with 70 kB behind a trunk, one parcel at a time heard 51 routers of 100.

`bench_survey 5000 7`, from two routers, in virtual time:

| | Rows | Time | Busiest link |
|---|---|---|---|
| `routers` | All | 1.9, 1.5 s | 56, 31 kB |
| `topology` | All | 3.6, 2.7 s | 203, 103 kB |

A result is reused until it has cost 1% of a link, so a city's map can be 80 s old. Given made-up answers for that city, `tidemeshctl` printed `routers` in 0.08 s and `topology` in 0.3 s, and Chromium showed the map in 0.6 s and redrew it in 45 ms.
That answer is 6 MB, so the map now asks every 20 s at that size. A router that was found stayed out of sight when the map was zoomed, and is now brought into view.

Sixty surveys at once over 64 kbit/s still lose rows. By our estimate they need over 30 s of that link, so only rows that are shared between surveys would mend it.
