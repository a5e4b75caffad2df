# Lateness in the timers

A daemon that has waited for a processor finds its timers overdue and the answers unread. Each part had its own allowance for that.

The shell now tells the router how far it has read. `Context::heard()` is that time, and `after_silence()` sets a timer that goes by it. It costs no system call:

- An `epoll` that times out has looked at every socket after its deadline. One that returns input has looked after it was called.
- A socket that was not emptied has been read as far as its last packet's arrival.

The clock after `epoll` returns would be a closer bound, but the process may have been paused in between. The price is one more turn when a deadline falls in the same sleep as a packet.

`Context::stalled` sums the long waits, for the two parts that listen at a start. They need it because a stalled router also says nothing, so no link opens.

## What stays

| Part | Why it is no silence |
|---|---|
| `Readiness::on_paused`, `Leasing::on_late`, `Waits::on_stalled` | After seconds away, others have given this router up and sockets have overflowed. Reading all that is left does not make it informed. |
| `roaming::silent_at` | It reads up to a second past its deadline, so that a phone which came back during the stall is not thrown off. |
