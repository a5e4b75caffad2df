"""Small real networks for the system tests. Start from the `net` fixture, a `Network`."""

from .network import Link, Network
from .node import Node, Process
from .packets import Capture
from .phone import Phone
from .router import BUILD, GATEWAY, GATEWAY_MAC, KEY, POOL, SOURCE, Router
from .transfer import Transfer
from .waiting import holds_for, wait_for

__all__ = [
    "BUILD", "GATEWAY", "GATEWAY_MAC", "KEY", "POOL", "SOURCE",
    "Capture", "Link", "Network", "Node", "Phone", "Process", "Router", "Transfer", "holds_for", "wait_for",
]
