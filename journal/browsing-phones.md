# Browsing phones filled their sets

**Found by** a model that wrote none of the code, in a first independent trial of choosing borders by load and of notices after a dead router.
Those two caused no loss. The sets of flows did: every earlier trial on real daemons had given a phone a few connections at a time.

## The trial

`bench/browsing.py` has ten lampposts on links of 4 Mbit/s, and three borders with nftables NAT. Their providers have 20, 1 and 20 Mbit/s, and the last has IPv6.
Twelve phones use the kernel's TCP and UDP, and roam every 8 s. Every 4 s each opens a page of 2 to 20 connections, and leaves one open for 50 s. Each also has calls, and quiet UDP flows that send every 20 s.
Faults come one at a time, and none lasts 30 s. There is no hostapd, and the machine was busy with other work.

Each cell is one run of 120 or 150 s: TCP connections reset / UDP flows moved. A column has one seed, but its faults differ from run to run, since threads share the dice.

| Code | A border is cut off or paused, or loses its provider | A lamppost dies or a daemon restarts, with `--idle 4` | Splits, with no quiet flows |
|---|---|---|---|
| Before | 2 / 23 | 63 / 2 | not run |
| Rules 1 and 2; and 3, but for the first column | 4 / 7 | 21 / 3 | 5 / 1 |
| Those, and seven rows | 0 / 0 | 0 / 0 | 0 / 0 |

Seven rows were not tried without the rules. The last row also stops closed flows in a handover from displacing open ones.

## Causes

1. **A SYN with no place took over an overflow that waited,** so a cut of 10 s reset every connection in it. Now that SYN waits, which costs only time.
2. **A page's burst pushed calls into the overflow,** which waits only a second. It also forgot a silent UDP flow while closed connections kept their places, which moved one with no fault at all. Places now have prices.
3. **After a dead router, a border's word on a handshake was put off** until all had spoken. The phone's next SYN took another exit, and eight connections were reset at once, most likely because they took the first exit's repeated answer. Word of a SYN under 5 s old now counts at once.
4. **One of three rows of 14 is full at about 30 flows.** [More rows only move the bound](flows.md#a-full-set), but this one lay inside ordinary use. A flow now takes 9 bytes on the wire, so seven rows fit one message. A busy phone costs its border 1,024 bytes, for 512.

| Form of the prices | Verifier's steps on Linux 6.1 |
|---|---|
| Three loops, as before | 109,000 |
| One loop, where the place is needed | 125,756 |
| The same with no branches | 122,066, and too much stack |
| **One loop, ahead of the other branches** | 103,898 |

## Ten minutes

With the fixes, seed 11 had 927 roams and 34 faults, of which 8 were splits. **None of 17,930 TCP connections was reset or hung, and none of the 24 lasting calls moved.**
The other 1,110 UDP flows moved 19 times, each after its phone had crossed a split:

- 17 were quiet flows that sent beyond the split, which is a stated limit.
- One was a call of 0.7 s whose phone came back to a router that had no sign of its absence, and sent before its ARP request. No access point reported it. It is not traced further.
- One quiet flow sent nothing until 9 s after the merge, when its phone had walked back. The likely cause is that nothing repeats a handover at a merge. A short test showed it in 10 runs of 10 if the phone roams twice beyond the split, and it showed in one of two with a single roam. The simulator held on 40 runs. Around a split, a silent phone's set is now handed over again after a second, to its latest router. The first form of that followed the address, and so could have given a rival the set.

New IPv4 connections took 1.04 s at p99, and 3.2 s at most.

## What is left

- **With about 130 open connections a phone** (`--idle 12 --burst 40`), 12 faults reset 209 and moved 36. An overflow names no flows, so no larger set ends that. The border's connection tracking knows them all. It was wrongly thought that it can only be listed whole, and borders [now ask it](bugs/wrong-exit-resets-a-connection.md).
- **The slow provider gets waves.** With 20 phones that stood still, it had 111, 47, 0, 62, 45, 7, 30, 0 and 62 new connections in successive 10 s. The fast two were steady, and neither was herded onto.
- **A walker's connection was not ended** when its provider stayed dead for 50 s, since each roam began an idle flow's wait again.

## Why a full set still resets

This is from reading the code. Nothing was built, and the 209 resets are not divided among the causes.

1. **Borders can tell of more than one set holds.** `bind_flows` drops a flow that finds no place, and `steer` then sends it by the overflow's exit as if that were sure.
2. **Two borders can each tell of an overflow,** since one lasts two hours, and the router keeps only the fresher.
3. **An overflow can begin while flows are missing,** as beyond a split. Once the set counts as complete, an idle connection from the other side takes that exit.

| Option | Verdict |
|---|---|
| Give the overflow to the border that carries most | Helps only with 1. The old set proves that some choice fits, but rows fill separately, so each exit must be tried. A border also names flows whose end it never saw. |
| A nearly full set starts no flows at further borders | Misses 3, where the router does not know that the set is full. New connections must also avoid a lost border. |
| An overflow's segment stays a guess until a border knows its flow | A border's set overflows too, and its guesses pass only by name. The router also has no place to note the answer. |
| A border whose connection tracking does not know a segment passes it to the phone's other borders, and only the last resets it | The one that could end all three, since only that table names every flow. It needs a new wrapping, a list of the phone's borders, and no reset while one is out of reach. |

## A wrong guess

Downloads that got nothing for a minute looked like lost routes. The way was open: the phone's next byte was acknowledged, and the server was in its eighth backoff.
Behind the slow provider, captures showed that no retry had reached the border. Elsewhere, the one that was traced sent each retry among 70 to 175 packets in 100 ms, for a link that carries 33.
The rig has no delay, so a page's connections time out together, and the first to get through fills the queue at once. One run had 15 stalls of 30 s with BBR, and one with Reno had 2.
