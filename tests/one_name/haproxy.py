"""HAProxy, with the settings that the project ships."""
import re
import subprocess
from contextlib import ExitStack
from pathlib import Path

from takeover.processes import start

_SETTINGS = Path(__file__).parents[2] / "packaging/haproxy.cfg"


def shipped_settings(bind: str, pem: Path | None = None) -> str:
    """With only their addresses and paths changed. Without a certificate they are for plain HTTP."""
    settings = _SETTINGS.read_text()
    return (
        (settings if pem else re.sub(" ssl crt .*", "", settings))
        .replace(":443", bind)
        .replace("/etc/haproxy/live.pem", str(pem))
        .replace("/usr/share/touchline", f"'{_SETTINGS.parent}'")
        .replace("unix@/run/haproxy/touchline.sock", f"abns@touchline-{bind.rsplit(':', 1)[1]}")
    )


def start_haproxy(stack: ExitStack, program: Path, cluster: Path, bind: str) -> Path:
    """Returns its log, which has a line for each request. That has `{1}` if the edge asked for a move."""
    servers = subprocess.check_output([program, "haproxy", "--cluster", cluster], text=True)
    return start_haproxy_with(stack, servers, cluster, bind)


def start_haproxy_with(
    stack: ExitStack, servers: str, cluster: Path, bind: str, pem: Path | None = None
) -> Path:
    settings = shipped_settings(bind, pem)
    settings = settings.replace("\nglobal\n", "\nglobal\n  log stdout format raw local0\n  nbthread 2\n")
    settings = settings.replace("\ndefaults\n", "\ndefaults\n  log global\n  option httplog\n")
    settings = settings.replace("\nbackend ", "  capture response header Touchline-Move len 1\n\nbackend ")
    (cluster / "haproxy.cfg").write_text(settings + servers)
    log = cluster / "logs/haproxy.log"
    output = stack.enter_context(log.open("wb"))
    start(
        stack, ["/usr/sbin/haproxy", "-db", "-f", str(cluster / "haproxy.cfg")], stdout=output, stderr=output
    )
    return log
