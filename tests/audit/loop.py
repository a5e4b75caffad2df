"""The one thread in which phones, probes and the internet run."""

import sched
import selectors
from typing import Callable


class EventLoop:
    """Only `after` may be used from other threads."""

    def __init__(self, now: Callable[[], float]) -> None:
        self.now = now
        self._turn = now()  # when this turn began
        self._lag = 0.0
        # A turn runs only the timers that were due as it began. On a busy machine a round of probes may take
        # until the next is due, and the phones must read their answers in between.
        self._timers = sched.scheduler(lambda: self._turn)
        self._selector = selectors.DefaultSelector()

    def watch(self, descriptor: int, action: Callable[[], object]) -> None:
        self._selector.register(descriptor, selectors.EVENT_READ, action)

    def unwatch(self, descriptor: int) -> None:
        self._selector.unregister(descriptor)

    def after(self, delay: float, action: Callable[[], object]) -> None:
        now = self.now()
        self._timers.enterabs(now + delay, 0, self._fire, (now + max(delay, 0), action))

    def _fire(self, due: float, action: Callable[[], object]) -> None:
        self._lag = max(self._lag, self.now() - due)
        action()

    def run_while(self, going: Callable[[], bool]) -> float:
        """Returns the longest that a turn took, or that a timer was late."""
        self._turn = self.now()
        while going():
            rest = self._timers.run(blocking=False)
            overdue = rest is not None and self._turn + rest <= self.now()
            for key, _ in self._selector.select(0 if overdue else 0.005):
                # An earlier action of this turn may have closed it.
                if self._selector.get_map().get(key.fd) is key:
                    key.data()
            began, self._turn = self._turn, self.now()
            self._lag = max(self._lag, self._turn - began)
        return self._lag
