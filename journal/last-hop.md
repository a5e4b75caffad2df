# Finding what is wrong at a lamppost

**Problem.** In a model's trial of 0.5.1, a phone lost 32% of its packets on the last hop and had a clean `trace`. No command
took a lamppost's name, a dead mesh interface was no fault, and alerts named IPv6 addresses.

| Question | Choice | What lost |
|---|---|---|
| Where do signal and retries come from? | nl80211, read by a thread every 15 s while hostapd lists stations | hostapd was the plan, since its listing is read anyway. Debian's 2.10 gives `signal=` but no retries or losses, and those are what the trial's phone had. |
| How does `show` reach one router? | A survey's wave with a query, which only that router answers, with its whole `status` | A routed request would load fewer links, but needs its own retries and pages, and the name must be resolved first. The wave has all three, and also serves `report`. |
| Whose view of the links? | The survey of `topology`, run meanwhile | A router knows the load only of what it sends, and downloads come the other way. |
| How do faults' texts travel? | In rows of their own, up to four | In the router's row they could push it over 900 bytes, and lose it whole. |
| Where are the streets kept? | In the operator's browser | A key in `tidemesh.toml` would put megabytes on a router's flash and through its event loop. |

Among 1,200 simulated routers (`bench_survey 1200`), `show` takes 1.1 to 1.9 s and 54 kB of the busiest link, nearly all for the survey.

The limits for a poor signal and a crowded channel are rules of thumb. The only radios that have been read are
`mac80211_hwsim`'s, which have a fixed signal and no contention, so retries and a busy channel are tested only on made-up readings.
