# Cities in the lab

**The problem.** A strip of 5,000 routers is no city, and runs of it on 16 machines were void: frames between them came 7 to 19 ms late, over links of 1 to 4 ms.

**The design.** `--shape city` draws districts as before, and joins neighbours by two trunks. These choices were reasoned, not compared.

| Choice | Why |
|---|---|
| Trunks take 20 to 24 ms | That covers the lateness that was seen. From 25 ms the checks would lengthen every deadline. |
| Districts of about 300 routers | A machine then takes whole districts. `--districts` sets the number. |
| A trunk is known by its delay | The file needs no new key, and a hand-written city divides too. |
| Probes and receipts between districts are written 20 ms ahead | They were written 1 ms ahead, and their lateness voids a run as frames' does. |

So is [every other letter](city-on-many-machines.md#what-voids-a-run) since.

**First runs,** in the simulator, one each. Every promise held.

| City | Every roam, p99; p99.9 | Reroute, p99 | Control share |
|---|---|---|---|
| `storm --routers 900 --phones 3000 --seconds 32 --seed 11` | 49; 486 ms | 330 ms | 7.0% |
| `day --routers 600 --districts 4 --phones 2000 --seconds 30 --seed 12` | 143; 286 ms, of 319 roams | 100 ms | 3.1% |
| `split --routers 600 --phones 2000 --cut-seconds 10 --seconds 35 --seed 13` | 21; 228 ms, of 368 | 480 ms | 5.4% |

A city of 30 real daemons ran as three labs on loopback. [Larger ones](city-on-many-machines.md) have since run on up to 60 machines.
