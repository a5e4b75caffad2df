"""A portal as docs/portal.md sets it up, and a web server on the internet."""

import json
from typing import Any

from .border import POOL6, SERVER, SERVER6
from .node import Node
from .phone import Phone
from .router import BUILD, SOURCE, Router
from .waiting import wait_for

PORTAL, PORTAL6 = "10.99.0.1", "fd00:99::1"
PAGE = "https://portal.example/"
SETTINGS: dict[str, Any] = {"ipv6": POOL6, "dns": [PORTAL], "portal": PAGE + "api.cgi", "portal_page": PAGE,
                            "portal_prefixes": [PORTAL, PORTAL6]}
NEWS = "Today's news"
SITES = [f"http://{SERVER}/", f"http://[{SERVER6}]/"]


def steps_of_the_manual() -> str:
    """Its commands for a border, but for those that need a package archive or systemd."""
    section = (SOURCE / "docs/portal.md").read_text().split("## Setting it up")[1].split("\n## ")[0]
    commands = [line[6:] for line in section.splitlines() if line.startswith("    $ ")]
    script = "\n".join(line for line in commands if not line.startswith(("apt", "systemctl")))
    return script.replace("/usr/share/doc/tidemesh/examples", str(SOURCE / "packaging"))


def serve_news(server: Node) -> None:
    """It also makes the portal's certificate."""
    server.write("index.html", f'<link rel="icon" href="data:,"><h1>{NEWS}</h1>')
    server.spawn("httpd", "busybox httpd -f")
    server.run("openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=portal.example"
               " -addext subjectAltName=DNS:portal.example -keyout ../privkey.pem -out ../fullchain.pem")


def serve_portal(border: Router) -> None:
    border.run("mount -t tmpfs tmpfs /usr/local/bin")
    border.run("cp", BUILD / "tidemeshctl", "/usr/local/bin")
    border.run("sh", "-ec", f"echo 127.0.1.1 {border.name} > hosts; mount --bind hosts /etc/hosts")
    border.run("sh", "-ec", "cp ../*.pem .\n" + steps_of_the_manual())
    border.spawn("lighttpd", "lighttpd -D -f /etc/lighttpd/lighttpd.conf")
    border.spawn("dnsmasq", "dnsmasq", "--no-daemon", "--conf-file=", "--no-resolv", "--no-hosts",
                 f"--host-record=portal.example,{PORTAL},{PORTAL6}",
                 f"--host-record=news.example,{SERVER},{SERVER6}")
    wait_for("the web server", lambda: ":443" in border.run("ss -ltn"))


def join(phone: Phone) -> Phone:
    phone.write("resolv.conf", f"nameserver {PORTAL}\noptions timeout:1\n", 0o644)
    phone.run("mount --bind resolv.conf /etc/resolv.conf")
    phone.lease(renew=True)
    phone.address6()
    return phone


def fetch(phone: Phone, *words: str) -> str:
    """The body, or where the answer redirects to. Empty if there is no answer."""
    return phone.attempt("curl", "-s", "--noproxy", "*", "--max-time", 5, "--cacert", "../fullchain.pem",
                         "--write-out", "%{redirect_url}", *words).stdout.strip()


def ask_api(phone: Phone, family: str = "-4") -> Any:
    return json.loads(wait_for("the portal's API", lambda: fetch(phone, family, SETTINGS["portal"])))


def accept(phone: Phone, family: str = "-4") -> None:
    wait_for("the portal to admit",
             lambda: fetch(phone, family, "-d", "", PAGE + "accept.cgi") == PAGE + "welcome.html")


def is_online(phone: Phone) -> bool:
    return all(NEWS in fetch(phone, site) for site in SITES)


def is_captive(phone: Phone) -> bool:
    return all(fetch(phone, site) == PAGE for site in SITES)
