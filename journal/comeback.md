# The second that WPA3 makes a returning phone wait

## The problem

Since [roams deauthenticate nobody](roams-deauthenticate-nobody.md), hostapd lists a phone for five minutes after it has left. With protected management frames it puts such a phone off for a second if it returns.
Could the daemon make hostapd forget the phone, with no frame sent, and never throw one off?

## What was tried

On simulated radios, with hostapd 2.10, a quiet phone left and came back. The command was given by `hostapd_cli`. Each cell is the gap in pings, in one run.

| The command comes | `DEAUTHENTICATE tx=0` | `DISASSOCIATE tx=0` |
|---|---|---|
| Never | 1.12 s | 1.14 s |
| Before the return | 0.064 s | 0.064 s |
| While the phone is put off | 1.26 s, and it is disconnected | 1.12 s |
| Just after it is back | No answer in the 2 s that were left, and it believes that it is connected | The same |

So `DISASSOCIATE` wins the second back, and is harmless until the phone has associated again. After that it is worse than a deauthentication, since a quiet phone is never told.

## Why it is not built

hostapd has no command that forgets a station only if it has not associated since. The daemon can only decide first and send afterwards.

- It would be safe for a second after the phone was at the other router, since a return takes that long. But an age in a message leaves out the message's delay, so that needs a round trip at every roam.
- A daemon that is paused between its decision and the command still hits the new association. It could see that from the order of hostapd's events, and mend it only by a real deauthentication.
- A sleeping clone would be cut off in silence whenever its twin roamed.

That would make mistakes far rarer than 0.5.1's, but not impossible. `assoc_sa_query_max_timeout` [shortens the wait](../docs/phones.md#wpa3-and-owe-a-quick-return) with no such race, at a price in security.
If a rare reconnection is ever judged better than a second at every return, `DISASSOCIATE tx=0` is the command, and only for stations whose flags have `[MFP]`.
