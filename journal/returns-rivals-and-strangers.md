# Returns, rivals and strangers

Four known bugs reset a connection or threw a phone off, and the explorer found more. Figures are failures in 20 simulated seeds. Options that lost were judged on paper.

## A return to a stopped daemon

A phone left a paused router, began a call elsewhere, and came back. The kernel took the call for new.

| Option | Verdict |
|---|---|
| Hold every unknown datagram while the daemon is away | No phone could open a UDP flow during a restart. |
| Hold those of a phone that has been silent | An idle phone is silent before nearly every new flow. |
| Hold those of a phone that has asked for its gateway | One that stays put asks twice a minute. |
| **After that request, hold them while they behave like a call** | Chosen. It is the daemon's test across a split, in 24 bytes of the set. A new flow in that half second loses its first try. |
| **Hold them all after a layer 2 update** | Chosen too. mac80211 sends one at each association, before any packet, so quiet calls are safe as well. |

A radio test shows that the update comes even where hostapd still lists the phone, in all six security modes. The lab's access points send none, so only real daemons test that rule.
The kernel needs no heartbeat: a daemon that reads the request ends the test. One that resumes may have missed the roam, so it asks the borders about a flow that was held.

`call-returns-to-a-paused-router` and `call-returns-just-before-its-router-resumes` each went from 20 to 0.

## A rival's flow

| Option | Verdict |
|---|---|
| The border's daemon labels flows by the address's location | A first packet outruns the flood, so a phone's own flow would be disowned. |
| The phone is part of the fingerprint | A border could not rebuild its sets from conntrack. |
| **12 bits of the MAC address, in the wrapping's two spare bytes** | Chosen. The border keeps them where a flow's exit would be, so nothing grows. |

`quiet-call-beside-a-rival-on-the-same-port` went from 20 to 0. A flow still names nobody if it came unwrapped, or has been silent since its border's daemon started. One rival in 4,096 has the same bits.

## TCP that never pauses

A border allowed a reset only for a segment that came two beats after the last. It now dates a busy connection only every second beat, so one segment in 2 s always qualifies.
A stray that lasts under a second is still never reset, but one that keeps coming for longer now is. The simulator's border resets at once, and never had the bug.

## A sleeper and a rival that has left

A location that outbids a rival's takes that one's version, and so passed for a later sighting. [The plan](locations-name-their-phone.md#a-rival-that-has-left) was a second time in every location.
But only one that names its phone can be misdated, and only the router that loses to it cares. So that router asks, and no table grows. The price is two messages at each roam of a phone with no undisputed firm lease.

The first version still failed `found-revocation-makes-a-roam-look-like-a-rivals` on 4 seeds of 150. A lost answer was the wrong guess: word of the loss had come before the winning location, so nobody was asked.

## What the explorer found

Of 3,000 fresh seeds with `--exits` and up to 24 routers, 11 broke `connection_kept`. The first two rows had been called limits.

| Cause | Rule | Before | After |
|---|---|---|---|
| A call walked into a fragment that had never heard of its border | A phone whose lease and location are both unknown is itself evidence of a split | 20 | 0 |
| A visit to the border's side hid between TCP's repeats | A phone whose TCP waits is probed every second | 20 | 0 |
| A waiting call returned to an earlier router, which counted afresh | The old router's count replaces its own | 20 | 0 |
| A router that rebooted in a split let a new flow follow the default route at the merge | It is wrapped toward an absent border until one is in reach | 13 | 0 |
| So did one whose borders were both restarting, and so in reach but down | It is wrapped toward the last best | 5 | 0 |

On real daemons, an idle connection whose provider had died also counted afresh at every roam. A flow with a known exit now does so only while the district is divided.

These stay, since each looks like a history in which the opposite is right:

| What fails | The other history |
|---|---|
| A quiet flow crosses a split, or its old router is over a second away | A new flow, which must work in 2 s |
| A call returns to a side that knows its phone and only one border | A phone that never left checks its gateway, and begins a stream |
| A waiting phone is off the air for some seconds in a split, and its flow is ended late | It spent them in reach of its border |

The explorer's rate did not fall. With these rules, 13 of another 3,000 seeds broke `connection_kept`: seven resets and six late endings. Ten of them failed before too. Most were not traced.

## A border that is gone

Removal looks like a split, so only the operator or the border can tell. A border that is struck off the signed list no longer divides the district, nor does one whose router has run on for ten minutes with no uplink.
