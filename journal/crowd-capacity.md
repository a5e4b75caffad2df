# What a crowd gets, what it could get, and where the next uplink goes

## The problem

`rush` keeps four long downloads behind each uplink, so it is balanced by construction, and it reports by connection. It could show neither an
idle uplink beside a crowd nor one phone taking the share of thirty. `crowd` has both, and is reported by phone beside an optimum
([the manual](../docs/capacity.md)).

## Before any routing by load

`generate crowd --routers 300`, simulated with the router of 5dcfacef. 167 phones download, four of them on 32 connections, and seven upload. Rates are in kbit/s.

| Seed | Total | Optimum | Median | Optimum | p10 | Optimum | Starved | 32 connections against one | Uploads | Optimum | Gap p99, ms | Stall p50, s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 3601 | 4,186 | 26,407 | 7.6 | 54 | 2.3 | 54 | 122 | 27 | 2,119 | 8,618 | 114 | 3.5 |
| 3602 | 6,960 | 19,259 | 29.4 | 115 | 11.3 | 115 | 70 | 17 | 4,005 | 19,761 | 46 | 1.6 |
| 3603 | 7,985 | 35,366 | 22.7 | 138 | 10.4 | 138 | 79 | 22 | 3,252 | 22,712 | 50 | 1.6 |
| 3604 | 4,542 | 10,063 | 9.2 | 52 | 2.7 | 52 | 132 | 22 | 2,705 | 8,478 | 40 | 5.0 |
| 3605 | 10,923 | 25,452 | 42.5 | 152 | 21.7 | 152 | 50 | 17 | 4,490 | 25,589 | 51 | 1.1 |

Every promise held. The crowd gets 16 to 45% of the optimum's total, and its median phone 14 to 28%. At the optimum nearly all phones get the same,
so one cut round the crowd is the limit. The few outside that cut get far more, up to two thirds of the optimum's total. The median is therefore the better guide.
Stalls are sampled by connection, so the four greedy phones give about 40% of them.

This is 0.4.0's own simulator on the same seeds with `--no-nat`, patched only to print each download's deliveries. It knows no uploads, so they were taken out.

| Seed | 3601 | 3602 | 3603 | 3604 | 3605 |
|---|---|---|---|---|---|
| Total | 3,549 | 6,065 | 6,974 | 4,252 | 8,684 |
| Median | 1.5 | 22.1 | 18.4 | 6.2 | 16.3 |
| p10 | 0.4 | 9.3 | 11.9 | 1.5 | 3.5 |
| Starved | 162 | 79 | 60 | 148 | 116 |
| Gap p99, ms | 39 | 34 | 46 | 24 | 52 |

Its gaps are shorter on four seeds. Uploads, NAT and the router all differ between the tables, and they were not taken apart.

On real daemons, `generate crowd --routers 40 --seconds 20 --no-nat` gave a total of 1,047, and 1,340 with 0.4.0's. The simulator gave 1,508.
Those are single runs on an overloaded machine, and show only that the comparison works.

## The optimum

Borders are interchangeable, so all traffic is one commodity, and a set of rates is feasible just if it fits every cut. Offer all phones the
mean rate, by one maximum flow. If it fits, that is the answer. If not, the cut that stops it is full at the optimum too, and the two sides are solved
apart. This is Fujishige's decomposition. The tests compare it with cases worked by hand, and with trying every cut of 500 random districts.

The first version let a link yield 88% of its rate, as an earlier model did. Two uploads over one link then beat the "optimum", with 1,823 kbit/s against 1,760.
It now takes off only headers and lost attempts. So 70% of that earlier model is 64.5% of this one.

## Ranking sites

| Rank by | Why, or why not |
|---|---|
| Total | The phones at a site fill its provider by themselves. At 1,200 routers all ten best sites tied. |
| Median | It moves in steps. At 5,000 routers, three new uplinks left the optimum's median at exactly what it was. |
| **Geometric mean** | Every phone counts, and doubling a slow one is worth as much as doubling a fast one. |

It is taken over both nearest-uplink routing and the optimum. The optimum alone cannot tell apart sites inside one cut: three of seed 3601 had the
same median there, and 134, 66 and 34 kbit/s by the nearest uplink.

Working out one site takes 0.14 s at 5,000 routers, so three rounds over all would take half an hour of CPU. A quick guess picks 40 in each round instead. In five districts of 600 routers
(two ferries, two days of which one was sparse, and a crowd), that gave the same ten best and the same three together as working out all 600. The three are chosen one after another,
and were not compared with every triple. The command takes 2 s of CPU at 1,200 routers and 17 to 22 s at 5,000, which were 1.1 and 6.5 s on a busy machine.

### One prediction, checked

Seed 3601 was simulated with uplinks at the chosen sites, and then 20,000 kbit/s at every provider. Cells are the median phone's kbit/s.

| New uplinks | Gain | Predicted, by nearest uplink | At the optimum | Simulated | Its total | Starved |
|---|---|---|---|---|---|---|
| None | 1 | 8.7 | 54 | 7.6 | 4,186 | 122 |
| 53 | 5.9 | 134 | 169 | 66.5 | 17,689 | 12 |
| 53, 250 and 25 | 14.0 | 220 | 392 | 153 | 53,984 | 0 |

The median grew 8.8 and 20 times, which is more than the gain says. The predicted rates themselves were up to twice too high. They assume fair shares by phone, while this
router shares by connection, and four phones have 128 of the 291.

With router 53 alone, `connection_kept` broke once: five SYNs in a row from a phone at router 250 had no answer. That was not traced.

## Goodput by phone

[The report](../docs/report.md#goodput-by-phone) gives what each phone got, beside the optimum.

To measure 0.4.0 in the same way, put a copy of `tidemesh-lab` in a folder with that release's daemon, named `tidemeshd-0.4.0`, and
`bench/as-0.4.0`, named `tidemeshd`. Run it with `--engine procs` on a scenario made with `--no-nat`.
