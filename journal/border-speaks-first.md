# The border speaks first

**The problem.** When a phone's old router cannot hand its flows over, only the borders know them. Asking them about every such phone [collapsed the storm](flows.md#the-storm-that-the-questions-broke), so the questions were rationed:
the four nearest borders, three phones at once, and none in a split. Any other phone's quiet UDP flow was taken for new, and changed its public address.
Ten quiet calls that leave one dead router show it in 10 seeds of 10, and so do ten that leave a paused one.

A router cannot know which phones have flows, or where. A border knows both, and hears of every roam.

## Options

Only the last was built. The others were judged on paper.

| Option | Verdict |
|---|---|
| A border speaks at every roam of its phones | Simplest, and needs no failure to be noticed. But real phones all have flows, so each roam would add a set and a receipt to the links beside a border, which are the fullest. |
| The new router asks by a bit in the flooded location | It needs a second location for each such roam, on every link of the district. Without the bit, a repeat cannot be the question, since a later location replaces an earlier one on the way. |
| A border speaks when the old router is out of its reach, and nobody ever asks | A dead link takes up to 840 ms to notice, and the search for another route 793 ms more, while a new connection must work in 2 s. And a border cannot see that a router in reach has forgotten a set, or never had all of it. |
| **The same, but a router asks when the borders cannot know** | Chosen. The common failure costs one message for each border that has something to say. The rare ones cost a question to every border, with no ration. |

So the questions stayed, against the first plan. Their ration, their two scopes and the list of the nearest went. So did the inquiry that each router made about its own flows at a cold start, when it has none.

A router takes silence to mean that no border has the flow: a second from when it finds the old router gone, and half a second from the first packet that waits. With no such packet it listens for 2.5 s.
A lone datagram waits 400 ms before it causes a question, since an old router that has just died is often found dead by then. No packet waits over a second in all.

**This rests on a border hearing every roam of the phones whose flows it has.** A design that keeps roams local must keep that true.

## At full size

Simulated `storm` on seed 5306, whose cut leaves the crowd behind one link. Each row is one run. The first is [the older record](flows.md#the-storm-that-the-questions-broke), and was not run again, so other changes lie between it and the rest.

| Rule | New connections over 2 s | Every roam, p99 | Control, busiest link | Packets sent again |
|---|---|---|---|---|
| Rationed questions | 0 | 1.14 s | 15% | |
| Borders speak first. The second of silence begins with the first packet, or up to 600 ms later. | **179** | 0.81 s | 17.0% | 35,492 |
| **No packet waits over a second, and only a phone's latest try is sent again** | 0 | 0.55 s | 16.3% | 21,179 |

The last run had 41,159 roams and 60 dead routers. Borders spoke 353 times unasked, and 140 inquiries made 1,081 questions.
Seed 8811 then held every promise too, with a p99 of 103 ms and 14.1% control, against 99 ms and 12% in the older record.

**The wrong guess** was that a second's wait is harmless within a promise of two. A storm of 300 routers held. But each waiting phone had tried five times by then, and all five were sent again on the one link, whose queue most likely made the rest of the delay.
The last row's two changes were not measured apart, and it also has a change to flows with no way out.

To save time, the storm was also cut down to its worst nine seconds. That broke `roam_reached` 1,133 times with the code that holds at full size, probably since the lab probes 2,000 roams however short the run is.

## A router that starts in a split

A call that crossed a split to a restarting router waited rightly for 3 s, and then left by the wrong border. The first guess was that borders should speak to a router that has started, but that call's border was out of reach.

The cause was that a new daemon was told only of borders in reach. It knew one, stopped wrapping as a district with one border does, and freed the waiting call. After a start with an empty disk, it did not know of the split at all.
Absent borders had been left out so that routers which restart in turn would not hand a dead one's standing back and forth for ever. A standing now travels with the time for which it has been out of reach, which prevents that as well.
It is kept for a day, which is how long a router that has not restarted remembers a border.

## What cannot be told apart

A quiet flow whose border is beyond a split looks exactly like a new one: the same datagram, at the same time, at a router that can reach nobody who has seen the flow. The first must wait, and the second must work in 2 s. That stays a limit (`silent-call-crosses-a-split`).

A kernel whose daemon is stopped cannot know that a phone has been away, or ask anyone. It must either take an unknown datagram for new, or give none of its phones a new UDP flow. It does the first (`call-returns-to-a-paused-router`).

A quiet flow also looks new if its old router is dead and its border is silent: see [the resets that were left](resets-after-two-faults.md#a-silent-border-is-a-limit).
