"""The one thread in which phones, probes and the internet run."""

import sched
import selectors
from typing import Callable

from .record import Clock


class EventLoop:
    """Only `after` may be used from other threads."""

    def __init__(self, now: Clock) -> None:
        self.now = now
        self._timers = sched.scheduler(now)
        self._selector = selectors.DefaultSelector()

    def watch(self, descriptor: int, action: Callable[[], object]) -> None:
        self._selector.register(descriptor, selectors.EVENT_READ, action)

    def unwatch(self, descriptor: int) -> None:
        self._selector.unregister(descriptor)

    def after(self, delay: float, action: Callable[[], object]) -> None:
        self._timers.enter(delay, 0, action)

    def run_while(self, going: Callable[[], bool]) -> float:
        """Returns the longest that a turn took."""
        lag, last = 0.0, self.now()
        while going():
            self._timers.run(blocking=False)
            for key, _ in self._selector.select(0.005):
                # An earlier action of this turn may have closed it.
                if self._selector.get_map().get(key.fd) is key:
                    key.data()
            lag, last = max(lag, self.now() - last), self.now()
        return lag
